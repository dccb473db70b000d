package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.Refusal;
import io.crossvenue.router.front.PartlySaved;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that failed, told as RFC 9457 has it. */
final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Logger LOG = LoggerFactory.getLogger(Problem.class);

    private final int status;
    private final @Nullable Refusal refusal;

    Problem(int status, String detail) {
        this(status, detail, null);
    }

    private Problem(int status, String detail, @Nullable Refusal refusal) {
        super(detail, null, false, false);
        this.refusal = refusal;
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
            return new Problem(status(refusal.kind()), refusal.detail(), refusal);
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
            case OUTCOME_UNKNOWN, FORGOTTEN, MAY_BE_LOST -> 504;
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
        if (refusal != null
                && (refusal.kind() == Refusal.Kind.FORGOTTEN || refusal.kind() == Refusal.Kind.MAY_BE_LOST)) {
            out.flag("lost", true);
        } else if (refusal instanceof PartlySaved partly) {
            out.numbers("shardsWithIt", partly.shardsWithIt()).numbers("shardsWithoutIt", partly.shardsWithoutIt());
        }
    }
}
