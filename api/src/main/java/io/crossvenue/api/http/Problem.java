package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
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
    private final Enum<?> code;
    private final @Nullable Refusal refusal;

    /** The failures that only HTTP has. Users' programs depend on these names, as on those of a {@link RefusalCode}. */
    enum HttpCode {
        BAD_KEY(401),
        FORBIDDEN(403),
        WRONG_METHOD(405),
        BODY_TOO_LARGE(413),
        URL_TOO_LONG(414),
        WRONG_ROUTER(LocalRouter.MISDIRECTED),
        HEADERS_TOO_LARGE(431),
        INTERNAL(500);

        private final int status;

        HttpCode(int status) {
            this.status = status;
        }
    }

    Problem(HttpCode code, String detail) {
        this(code.status, code, detail, null);
    }

    Problem(RefusalCode code, String detail) {
        this(new Refusal(code, detail));
    }

    private Problem(Refusal refusal) {
        this(status(refusal.kind()), refusal.code(), refusal.detail(), refusal);
    }

    private Problem(int status, Enum<?> code, String detail, @Nullable Refusal refusal) {
        super(detail, null, false, false);
        this.refusal = refusal;
        this.status = status;
        this.code = code;
    }

    static Problem clientGone() {
        return new Problem(RefusalCode.UNAVAILABLE, "the client has gone");
    }

    static Problem of(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return of(failure.getCause());
        } else if (failure instanceof Problem problem) {
            return problem;
        } else if (failure instanceof Refusal refusal) {
            return new Problem(refusal);
        }
        LOG.error("A request failed", failure);
        return new Problem(
                HttpCode.INTERNAL, "the router failed on this request, and has logged why; the outcome is unknown");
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

    /** Whether the cluster could not serve the request, and no shard is known to have saved it. */
    boolean isOutage() {
        return refusal != null
                && !(refusal instanceof PartlySaved)
                && (refusal.kind() == Refusal.Kind.UNAVAILABLE || refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN);
    }

    Problem adding(String advice) {
        return new Problem(status, code, getMessage() + advice, refusal);
    }

    HttpAnswer answer() {
        return new HttpAnswer(status, "application/problem+json", JsonOut.render(this, (out, problem) -> write(out)));
    }

    void write(JsonOut out) {
        out.text("type", "about:blank")
                .text("title", HttpResponseStatus.valueOf(status).reasonPhrase())
                .number("status", status)
                .word("code", code)
                .text("detail", getMessage());
        if (refusal != null
                && (refusal.kind() == Refusal.Kind.FORGOTTEN || refusal.kind() == Refusal.Kind.MAY_BE_LOST)) {
            out.flag("lost", true);
        } else if (refusal instanceof PartlySaved partly) {
            out.numbers("shardsWithIt", partly.shardsWithIt()).numbers("shardsWithoutIt", partly.shardsWithoutIt());
        }
    }
}
