package io.crossvenue.api.http;

import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.audit.Scrubber;
import io.crossvenue.api.json.JsonGist;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.Words;
import io.crossvenue.config.Times;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * An HTTP request and its answer, for the audit trail.
 *
 * @param terms the body, or nothing if it is not to be kept
 * @param keepsDetail whether the words of a refusal are kept, which may quote the body
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes the bytes.
record AuditedRequest(String method, String uri, byte[] terms, HttpAnswer answer, boolean keepsDetail)
        implements AuditEntry.Details {
    private static final int SHORT_ANSWER_BYTES = 4 << 10;

    private static final List<String> TIME_FIELDS = List.of("\"enterBy\":", "\"expireAt\":");

    /** No other field of an answer is kept. The rest would be long, and one holds a new key. */
    private static final List<String> KEPT = List.of(
            "status",
            "code",
            "orderId",
            "version",
            "keyId",
            "barredUntil",
            "shardsWithoutIt",
            "cancel",
            "amend",
            "submit",
            "order");

    private static final List<String> KEPT_WITH_DETAIL =
            Stream.concat(KEPT.stream(), Stream.of("detail")).toList();

    @Override
    public AuditEntry shorten(AuditEntry whole) {
        HttpAnswer kept = answer.body().length() <= SHORT_ANSWER_BYTES ? answer : HttpAnswer.empty(answer.status());
        AuditedRequest brief = new AuditedRequest(method, uri, new byte[0], kept, false);
        return whole.with(brief.bytes(), (out, scrub) -> brief.write(out.flag("shortened", true), scrub));
    }

    int bytes() {
        return uri.length() + terms.length + answer.body().length();
    }

    @Override
    public void write(JsonOut out, Scrubber scrub) {
        String body = new String(terms, StandardCharsets.UTF_8);
        String keptUri = scrub.apply(uri);
        String keptBody = scrub.apply(body, withoutTimes(body));
        // A refusal may quote only the start of a key, which no hash can find.
        boolean withDetail = keepsDetail && keptUri.equals(uri) && keptBody.equals(body);
        String gist = answer.contentType().endsWith("json") ? gistOfAnswer(withDetail) : "";
        // It may also quote a header, which is not searched.
        gist = Words.quotesAPart(gist) ? gistOfAnswer(false) : gist;
        out.text("request", method + " " + keptUri)
                .textIfAny("terms", keptBody)
                .number("status", answer.status())
                // Only a detail can quote what the client sent.
                .textIfAny("answer", gist.contains("detail") ? scrub.apply(gist) : gist);
    }

    /** See {@link Scrubber#apply(String, String)}. */
    private static String withoutTimes(String body) {
        String pasted = body;
        for (String field : TIME_FIELDS) {
            int at = pasted.indexOf(field);
            int from = at < 0 ? 0 : pasted.indexOf('"', at + field.length()) + 1;
            int to = from == 0 ? -1 : pasted.indexOf('"', from);
            if (to > 0 && Times.isUsual(pasted.substring(from, to))) {
                pasted = pasted.substring(0, from) + "\1".repeat(to - from) + pasted.substring(to);
            }
        }
        return pasted;
    }

    private String gistOfAnswer(boolean withDetail) {
        return JsonGist.of(answer.body(), withDetail ? KEPT_WITH_DETAIL : KEPT);
    }
}
