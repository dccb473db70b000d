package io.crossvenue.venuekalshi.link;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;

/** What came of one request. */
public record RestAnswer(int status, JsonNode body) {
    /** No byte of the request left, and none will. */
    public static final RestAnswer UNSENT = new RestAnswer(-1, MissingNode.getInstance());

    /** The request left, and its connection closed or its time ran out. */
    static final RestAnswer UNANSWERED = new RestAnswer(0, MissingNode.getInstance());

    /** The request was not written, since the answer to the last like it had asked for a wait. */
    static final RestAnswer TOO_SOON = new RestAnswer(429, MissingNode.getInstance());

    public boolean ok() {
        return status / 100 == 2;
    }

    public boolean unsent() {
        return status == UNSENT.status;
    }

    public boolean rateLimited() {
        return status == 429;
    }

    /** The error's code, or empty. */
    public String code() {
        return error().path("code").asText("");
    }

    public String details() {
        return error().path("details").asText("");
    }

    public String describe() {
        return unsent() ? "no connection" : status == UNANSWERED.status ? "no answer" : (status + " " + code()).strip();
    }

    /** A body that Kalshi could not parse gets its error at the top level. */
    private JsonNode error() {
        return body.has("error") ? body.path("error") : body;
    }
}
