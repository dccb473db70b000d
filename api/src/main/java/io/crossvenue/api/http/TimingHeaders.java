package io.crossvenue.api.http;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.router.call.Timing;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The headers by which a client says when its user decided on a change, and what they were looking at. */
public final class TimingHeaders {
    public static final String DECIDED = "Crossvenue-Decided";
    /** Only {@code false} says that a submit's id was first used at its date. With no such word, any submit may be a repeat. */
    public static final String MAY_REPEAT = "Crossvenue-May-Repeat";

    /** A client's own number for itself, a dot, and the place of this decision among its others. */
    public static final String SEQUENCE = "Crossvenue-Sequence";

    public static final String SEEN = "Crossvenue-Seen";
    public static final String REVISION = "Crossvenue-Revision";

    /** Where a stream or an export can be taken up again. */
    public static final String CURSOR = "Crossvenue-Cursor";

    private static final Pattern CLIENT_AND_NUMBER = Pattern.compile("([0-9]{1,16})\\.([0-9]{1,16})");

    private TimingHeaders() {}

    /** Throws a {@link Refusal} if a header is malformed. */
    static Timing read(Function<String, List<String>> headers, Timing arrived) {
        String decided = single(headers, DECIDED);
        String seen = single(headers, SEEN);
        Timing timing = decided == null ? arrived : arrived.decidedAt(Words.micros(DECIDED, decided));
        String sequence = single(headers, SEQUENCE);
        if (sequence != null) {
            Matcher parts = CLIENT_AND_NUMBER.matcher(sequence);
            Refusal.require(
                    parts.matches(), SEQUENCE + " must be two numbers of up to 16 digits, with a dot between them");
            Refusal.require(decided != null, SEQUENCE + " needs " + DECIDED);
            timing = timing.numbered(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
        }
        String mayRepeat = single(headers, MAY_REPEAT);
        if (!"false".equals(mayRepeat)) {
            Refusal.require(mayRepeat == null || mayRepeat.equals("true"), MAY_REPEAT + " must be true or false");
            timing = timing.perhapsRepeated();
        }
        if (seen == null) {
            return timing;
        }
        Refusal.require(seen.matches("[1-9][0-9]{0,8}"), SEEN + " must be a number from a " + REVISION + " header");
        return timing.seeing(Integer.parseInt(seen));
    }

    static void tell(HttpServerResponse response, Desk desk) {
        if (desk.revision() > 0 && !response.headWritten()) {
            response.putHeader(REVISION, Integer.toString(desk.revision()));
        }
    }

    private static @Nullable String single(Function<String, List<String>> headers, String name) {
        List<String> values = headers.apply(name);
        if (values.isEmpty()) {
            return null;
        }
        Refusal.require(values.size() == 1, name + " is given more than once");
        return values.get(0);
    }
}
