package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.Refusal;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that failed, told as RFC 9457 has it. */
final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

    private final int status;

    Problem(int status, String detail) {
        super(detail, null, false, false);
        this.status = status;
    }

    static Problem clientGone() {
        return new Problem(503, "the client has gone");
    }

    static Problem of(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return of(failure.getCause());
        } else if (failure instanceof Problem problem) {
            return problem;
        } else if (failure instanceof Refusal refusal) {
            return new Problem(status(refusal.kind()), refusal.detail());
        }
        LOG.error("A request failed", failure);
        return new Problem(500, "the router failed on this request, and has logged why; the outcome is unknown");
    }

    private static int status(Refusal.Kind kind) {
        return switch (kind) {
            case INVALID -> 400;
            case NOT_FOUND -> 404;
            case CONFLICT, OVERTAKEN -> 409;
            case NEVER_ENTERED -> 410;
            case NOT_ALLOWED -> 422;
            case TOO_FAST, FLOODED -> 429;
            case UNAVAILABLE -> 503;
            case OUTCOME_UNKNOWN, FORGOTTEN -> 504;
        };
    }

    HttpAnswer answer() {
        return new HttpAnswer(status, "application/problem+json", JsonOut.render(this, (out, problem) -> write(out)));
    }

    void write(JsonOut out) {
        out.text("type", "about:blank")
                .text("title", HttpResponseStatus.valueOf(status).reasonPhrase())
                .number("status", status)
                .text("detail", getMessage());
    }
}
