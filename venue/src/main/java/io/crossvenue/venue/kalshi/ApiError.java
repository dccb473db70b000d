package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venuekalshi.wire.KalshiJson;

/** A request that Kalshi would refuse. */
final class ApiError extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;
    private final String code;

    ApiError(int status, String code) {
        this(status, code, "");
    }

    ApiError(int status, String code, String details) {
        super(details, null, false, false);
        this.status = status;
        this.code = code;
    }

    static ApiError tooManyRequests() {
        return new ApiError(429, "too_many_requests");
    }

    JsonNode body() {
        ObjectNode body = KalshiJson.object();
        ObjectNode error = body.putObject("error").put("code", code).put("message", code.replace('_', ' '));
        if (!"".equals(getMessage())) {
            error.put("details", getMessage());
        }
        return body;
    }
}
