package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.venuekalshi.wire.HttpLink;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** One request, and the way back for its one answer. */
final class RestCall {
    final String method;
    final String path;
    final JsonNode body;

    /** The child that the caller says a read is for, or empty. */
    final String subject;

    private final Map<String, List<String>> query;
    private final BiConsumer<Integer, JsonNode> respond;
    private boolean answered;

    RestCall(FullHttpRequest request, BiConsumer<Integer, JsonNode> respond) {
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        this.respond = respond;
        method = request.method().name();
        path = uri.path().startsWith(KalshiJson.REST_ROOT) ? uri.path().substring(KalshiJson.REST_ROOT.length()) : "";
        query = uri.parameters();
        String named = request.headers().get(HttpLink.SUBJECT_HEADER, "");
        subject = named.matches("[\\w-]{1,64}") ? named : "";
        body = KalshiJson.parse(request.content().toString(StandardCharsets.UTF_8));
    }

    /** Empty if it was not given. */
    String text(String parameter) {
        return query.getOrDefault(parameter, List.of("")).get(0);
    }

    /** Whether the parameter is that value, or was not given. */
    boolean allows(String parameter, String value) {
        return text(parameter).isEmpty() || text(parameter).equals(value);
    }

    long number(String parameter, long absent) {
        String text = text(parameter);
        if (!text.matches("(-?[0-9]{1,12})?")) {
            throw new ApiError(400, "invalid_parameters", parameter);
        }
        return text.isEmpty() ? absent : Long.parseLong(text);
    }

    int limit() {
        long limit = number("limit", 100);
        if (limit < 1 || limit > 1_000) {
            throw new ApiError(400, "invalid_parameters", "limit");
        }
        return (int) limit;
    }

    void answer(int status, JsonNode json) {
        if (!answered) {
            answered = true;
            respond.accept(status, json);
        }
    }

    void refuse(ApiError error) {
        answer(error.status, error.body());
    }
}
