package io.crossvenue.api.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.desk.Desk;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * An HTTP request and its answer, for the audit trail.
 *
 * @param terms the body, or nothing if it is not to be kept
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes the bytes.
record AuditedRequest(String method, String uri, byte[] terms, HttpAnswer answer) implements AuditEntry.Details {
    private static final JsonFactory JSON = new JsonFactory();

    /** No other field of an answer is kept. The rest would be long, and one holds a new key. */
    private static final Set<String> KEPT = Set.of(
            "status",
            "code",
            "detail",
            "orderId",
            "version",
            "keyId",
            "barredUntil",
            "shardsWithoutIt",
            "cancel",
            "amend",
            "submit",
            "order");

    /** The desk is the one that the request met, which still has a key that the request revoked. */
    void record(ApiThread apiThread, long arrivedNs, Desk desk, String keyHash, ConnectionWatch connection) {
        long arrivedMicros = apiThread.front().clockMicros() - (apiThread.loop().nowNs() - arrivedNs) / 1_000;
        int bytes = uri.length() + terms.length + answer.body().length();
        apiThread
                .audit()
                .add(new AuditEntry(
                        arrivedMicros, "http", desk, keyHash, connection.lastKey(), connection.address(), bytes, this));
    }

    @Override
    public void write(JsonOut out, UnaryOperator<String> scrub) {
        String gist = answer.contentType().endsWith("json") ? gistOfAnswer() : "";
        out.text("request", method + " " + scrub.apply(uri))
                .textIfAny("terms", scrub.apply(new String(terms, StandardCharsets.UTF_8)))
                .number("status", answer.status())
                // Only a detail can quote what the client sent.
                .textIfAny("answer", gist.contains("detail") ? scrub.apply(gist) : gist);
    }

    private String gistOfAnswer() {
        StringWriter gist = new StringWriter();
        try (JsonParser in = JSON.createParser(answer.body().getBytes());
                JsonGenerator out = JSON.createGenerator(gist)) {
            // An order has nothing that is kept after its version. Closing the generator ends the object.
            while (in.nextToken() != null
                    && !("createdAt".equals(in.currentName())
                            && in.getParsingContext().getNestingDepth() == 1)) {
                if (in.currentToken() == JsonToken.FIELD_NAME && !KEPT.contains(in.currentName())) {
                    in.nextToken();
                    in.skipChildren();
                } else {
                    out.copyCurrentEvent(in);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return gist.toString();
    }
}
