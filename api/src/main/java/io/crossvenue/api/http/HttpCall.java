package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonFields;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.call.Timing;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.http.HttpServerRequestInternal;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request that has passed the {@link RequestGate}. */
final class HttpCall {
    private final HttpServerRequest request;
    /** Null for a request that took the short way, whose path is fixed and has no query. */
    private final @Nullable RoutingContext context;

    private final String keyHash;
    private final @Nullable Trader admitted;
    private final Supplier<@Nullable Trader> authorize;
    private final Buffer body;
    private final Timing timing;

    HttpCall(
            HttpServerRequest request,
            @Nullable RoutingContext context,
            String keyHash,
            @Nullable Trader admitted,
            Supplier<@Nullable Trader> authorize,
            Buffer body,
            Timing timing) {
        this.timing = timing;
        this.request = request;
        this.context = context;
        this.keyHash = keyHash;
        this.admitted = admitted;
        this.authorize = authorize;
        this.body = body;
    }

    HttpServerRequest request() {
        return request;
    }

    Timing timing() {
        return timing;
    }

    /** For a job that no leader checks the age of, or that may take long. Throws a {@link Refusal} if it is too old to begin. */
    HttpCall begunAt(long nowMicros) {
        timing.requireInTime(nowMicros);
        return new HttpCall(request, context, keyHash, admitted, authorize, body, timing.ageless());
    }

    /**
     * Throws a {@link Problem} if the key or the role has been lost since the call came. Ask anew for each call to the cluster: a
     * leader looks only for changes that this router had not heard of by then.
     */
    Trader trader() {
        return Objects.requireNonNull(authorize.get(), "a public call has no trader");
    }

    /** For a call that goes on for long: whether the key that it came with is still its trader's. */
    boolean keyValidIn(Desk desk) {
        Trader was = Objects.requireNonNull(admitted, "a public call has no key");
        Trader owner = desk.traderWithKeyHash(keyHash);
        return owner != null
                && owner.name().equals(was.name())
                && (owner.operator() || !was.operator())
                && (owner.seesAll() || !was.seesAll());
    }

    /** Throws a {@link Problem} unless {@link #keyValidIn}. A key whose trader has only lost a role is still good for other calls. */
    void requireKeyValidIn(Desk desk) {
        if (!keyValidIn(desk)) {
            throw desk.traderWithKeyHash(keyHash) == null
                    ? new Problem(Problem.HttpCode.BAD_KEY, "the key has been revoked")
                    : new Problem(Problem.HttpCode.FORBIDDEN, "your role changed during this call");
        }
    }

    String path(String name) {
        return Objects.requireNonNull(routed().pathParam(name));
    }

    String normalizedPath() {
        return routed().normalizedPath();
    }

    byte[] bytes() {
        return body.getBytes();
    }

    JsonFields body(List<String> known) {
        return JsonFields.parse(bytes(), known);
    }

    JsonFields body(String... known) {
        return body(List.of(known));
    }

    boolean saysNothing() {
        return body.toString().replaceAll("\\s", "").matches("|\\{}|null");
    }

    /** Throws a {@link Refusal} if the body says anything. */
    HttpCall withoutBody() {
        Refusal.require(saysNothing(), "this call takes no body, and would ignore the one that it has");
        return this;
    }

    Query query(String... known) {
        // The decoder would drop it with all that follows, and a cancel would then select more.
        Refusal.require(!request.uri().contains("#"), "a # in a query must be written %23");
        try {
            Query query = new Query(routed().queryParams(), List.of(known));
            Query.requireUtf8(request.query());
            return query;
        } catch (HttpException e) {
            throw new Problem(RefusalCode.INVALID, "the query has a % that is not an escape");
        }
    }

    <T> CompletableFuture<T> offLoop(Callable<T> work) {
        return workers().run(work);
    }

    Workers workers() {
        return new Workers(((HttpServerRequestInternal) request).context());
    }

    private RoutingContext routed() {
        return Objects.requireNonNull(context, "this call has no parameters");
    }
}
