package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;

/** Reads a time as users write it, in a request or in a sheet. */
public final class Times {
    private static final Pattern SPACE_FOR_T = Pattern.compile("(?<=^.{10}) ");
    private static final Pattern OFFSET_WITHOUT_COLON = Pattern.compile("(?<=[+-]\\d\\d)(?=\\d\\d$)");

    private static final String USUAL = "0000-00-00T00:00:00.000000000";
    private static final int POINT = USUAL.indexOf('.');

    private Times() {}

    /**
     * Reads RFC 3339, to microseconds since the epoch. The result is above 0, which stands for no time.
     *
     * @param quoted the time as a refusal should show it
     */
    public static long micros(String field, String time, String quoted) {
        OffsetDateTime parsed;
        try {
            parsed = isUsual(time) ? usual(time) : OffsetDateTime.parse(standard(time));
        } catch (DateTimeException e) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    field + " must be an RFC 3339 time, such as 2030-01-31T16:00:00Z, not " + quoted);
        }
        Refusal.require(parsed.toEpochSecond() > 0, field + " is too far in the past");
        Refusal.require(parsed.getYear() < 9999, field + " is too far in the future");
        return parsed.toEpochSecond() * 1_000_000 + parsed.getNano() / 1_000;
    }

    /** Whether it has the form in which programs write a time in UTC. They date each order, and the general parser is slow. */
    public static boolean isUsual(String time) {
        int end = time.length() - 1;
        boolean fits = (end == POINT || (end > POINT + 1 && end <= USUAL.length())) && time.charAt(end) == 'Z';
        for (int at = 0; fits && at < end; at++) {
            char next = time.charAt(at);
            fits = (next >= '0' && next <= '9' ? '0' : next) == USUAL.charAt(at);
        }
        return fits;
    }

    private static OffsetDateTime usual(String time) {
        int nanos = 0;
        for (int at = POINT + 1; at < USUAL.length(); at++) {
            nanos = 10 * nanos + (at < time.length() - 1 ? time.charAt(at) - '0' : 0);
        }
        return OffsetDateTime.of(
                100 * pair(time, 0) + pair(time, 2),
                pair(time, 5),
                pair(time, 8),
                pair(time, 11),
                pair(time, 14),
                pair(time, 17),
                nanos,
                ZoneOffset.UTC);
    }

    private static int pair(String time, int at) {
        return 10 * (time.charAt(at) - '0') + time.charAt(at + 1) - '0';
    }

    /** Databases and scripts write a space for the T, and an offset without its colon. Programs seldom do either. */
    private static String standard(String time) {
        return time.endsWith("Z") && time.indexOf(' ') < 0
                ? time
                : OFFSET_WITHOUT_COLON
                        .matcher(SPACE_FOR_T.matcher(time).replaceFirst("T"))
                        .replaceFirst(":");
    }
}
