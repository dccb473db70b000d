package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.http.Problem.HttpCode;
import io.crossvenue.api.json.Words;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every request passes, in order: its key, its role, the size of its body, and the router's capacity. */
final class RequestGate implements Handler<RoutingContext> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestGate.class);

    private static final int MIB = 1 << 20;
    /** A full batch of cancels is smaller, so it is never turned away. */
    private static final int UNCHARGED_BODY_BYTES = 8 << 10;

    private static final String WRONG_KEY =
            "the key is unknown, or has been revoked, or has under " + Keys.LENGTH_MIN + " characters";
    private static final String KEY_NOT_HEARD_OF =
            "this router does not know the key, but may be behind the others; try another";

    private final Operation operation;
    private final ApiThread apiThread;
    private final LocalRouter local;
    private final RequestTimes times;
    private final RequestRecords records;

    RequestGate(Operation operation, ApiThread apiThread, LocalRouter local, Metrics metrics) {
        this.local = local;
        this.operation = operation;
        this.apiThread = apiThread;
        times = new RequestTimes(metrics, operation.id());
        records = new RequestRecords(apiThread, operation.id(), !operation.takesSheet());
    }

    @Override
    public void handle(RoutingContext context) {
        pass(context.request(), context);
    }

    /** Without a context, the operation must need nothing of the path or the query. */
    void pass(HttpServerRequest request, @Nullable RoutingContext context) {
        Passage passage = new Passage(request, context);
        try {
            passage.begin();
        } catch (RuntimeException e) {
            passage.fail(e);
        }
    }

    private String useRescueKey() {
        String trouble = local.rescueKeyTrouble();
        return "use the key in " + LocalRouter.RESCUE_KEY_FILE + " in this router's data folder"
                + (trouble.isEmpty()
                        ? ""
                        : ". That file cannot be written, so first make room on the disk or repair it: " + trouble);
    }

    /** One request on its way through. */
    private final class Passage {
        private final HttpServerRequest request;
        private final @Nullable RoutingContext context;
        private final ConnectionWatch watch;
        private final long startNs = apiThread.loop().nowNs();
        private final Buffer body = Buffer.buffer(0);
        private final Desk deskOnArrival = apiThread.front().desk();
        private String keyHash = "";
        private Runnable giveBack = () -> {};
        private Timing timing = Timing.NONE;
        private RequestRecords.@Nullable Open record;

        /** Its answer, while its body is read only for the audit trail. */
        private @Nullable RuntimeException refusal;

        private boolean byRescuer;
        private boolean working;
        private boolean answered;

        Passage(HttpServerRequest request, @Nullable RoutingContext context) {
            this.request = request;
            this.context = context;
            watch = ConnectionWatch.of(request);
        }

        void begin() {
            if (operation.access() != Operation.Access.ANYONE) {
                keyHash = watch.keyHash(request);
                Front front = apiThread.front();
                if (operation.access() != Operation.Access.RESCUER
                        && front.desk().revision() > 0
                        && front.desk().traderWithKeyHash(keyHash) == null
                        && !front.desk().revoked(keyHash)
                        && !usesRescueKey()) {
                    refuseUnknownKey();
                    return;
                }
                try {
                    admit(Objects.requireNonNull(authorize()));
                } catch (Problem refused) {
                    if (!changes() || operation.takesSheet()) {
                        throw refused;
                    }
                    refusal = refused;
                    request.exceptionHandler(cutOff -> work());
                }
            }
            // A WebSocket's upgrade needs a request that has not been read yet, and no GET has a use for a body.
            if (isRead()) {
                work();
            } else {
                watch.reading();
                request.handler(this::read).endHandler(unused -> work());
            }
        }

        /** A router that is cut off can still count as ready, so only a leader can say that a key is wrong. Asking outlasts an election. */
        @SuppressWarnings("FutureReturnValueIgnored")
        private void refuseUnknownKey() {
            apiThread
                    .front()
                    .confirmDesk()
                    .whenComplete((desk, failure) -> fail(
                            failure == null && apiThread.front().ready() && desk.traderWithKeyHash(keyHash) == null
                                    ? wrongKey()
                                    : new Problem(RefusalCode.UNAVAILABLE, KEY_NOT_HEARD_OF)));
        }

        /** A call that is never turned away is served while its connection is still pending. Any other is refused, and its connection closed. */
        @SuppressWarnings("FutureReturnValueIgnored")
        private void admit(Trader trader) {
            try {
                watch.admit(trader, operation.displacesSpare());
            } catch (Refusal full) {
                if (operation.pool() != null && !trader.operator()) {
                    request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
                    // The header alone closes nothing. Closing before the body has been read could lose the answer.
                    request.endHandler(unused -> request.connection().close());
                    throw full;
                }
            }
        }

        private @Nullable Trader authorize() {
            if (operation.access() == Operation.Access.ANYONE) {
                return null;
            }
            Desk desk = apiThread.front().desk();
            Trader trader = desk.traderWithKeyHash(keyHash);
            // A desk from a backup may not have the operator's key, and no leader can be asked.
            boolean cannotJudge = desk.revision() == 0
                    || (trader == null && (!apiThread.front().ready() || followsRescue()));
            if (cannotJudge && operation.access() == Operation.Access.RESCUER) {
                return rescuer();
            } else if (desk.revision() == 0) {
                throw new Problem(
                        RefusalCode.NO_LEADER,
                        "this router has not reached a leader yet, so it cannot check keys; GET /v1/status says what it waits for");
            } else if (trader == null && usesRescueKey()) {
                return rescuer();
            } else if (trader == null
                    && !desk.revoked(keyHash)
                    && !apiThread.front().ready()) {
                throw new Problem(RefusalCode.UNAVAILABLE, KEY_NOT_HEARD_OF);
            } else if (trader == null) {
                throw wrongKey();
            } else if (trader.role() == Role.AUDITOR && changes()) {
                throw new Problem(HttpCode.FORBIDDEN, "an auditor's key can only read");
            } else if (operation.access() != Operation.Access.TRADER && !trader.seesAll()) {
                throw new Problem(HttpCode.FORBIDDEN, "this call needs an operator's key");
            }
            return trader;
        }

        /** A pull's report can still be read once the leaders are back. */
        private boolean followsRescue() {
            return operation.access() == Operation.Access.RESCUER && isRead();
        }

        private boolean usesRescueKey() {
            return (operation.access() == Operation.Access.KEY_ISSUER || stops()) && local.isRescueKey(keyHash);
        }

        private boolean stops() {
            return operation.access() == Operation.Access.STOPPER;
        }

        private Problem wrongKey() {
            if (operation.access() == Operation.Access.RESCUER && local.isRescueKey(keyHash)) {
                return new Problem(
                        HttpCode.BAD_KEY,
                        "this router can check keys, so use an operator's key in place of "
                                + LocalRouter.RESCUE_KEY_FILE);
            }
            boolean rescuable = operation.access() == Operation.Access.KEY_ISSUER;
            return new Problem(
                    HttpCode.BAD_KEY, WRONG_KEY + (rescuable ? "; if no operator has a key, " + useRescueKey() : ""));
        }

        private Problem unconfirmed() {
            return new Problem(HttpCode.BAD_KEY, "no leader has confirmed this key, so " + useRescueKey());
        }

        private Trader rescuer() {
            if (!local.isRescueKey(keyHash)) {
                throw unconfirmed();
            }
            byRescuer = true;
            return new Trader(
                    stops() ? DeskStop.RESCUER : LocalRouter.RESCUE_KEY_FILE,
                    Role.OPERATOR,
                    List.of(keyHash),
                    Limits.UNSET);
        }

        /** The rest of a body that is too large is read and dropped: closing now could lose the client our answer. */
        private void read(Buffer chunk) {
            if (answered) {
                return;
            }
            if (body.length() + chunk.length() > operation.bodyBytesMax()) {
                fail(new Problem(
                        HttpCode.BODY_TOO_LARGE,
                        "the body is too large: the limit is " + operation.bodyBytesMax() + " bytes"));
            } else if (body.length() + chunk.length() > UNCHARGED_BODY_BYTES && !watch.holdBody(expectedBytes())) {
                fail(new Problem(
                        RefusalCode.NO_CAPACITY,
                        "this router holds all the large requests that it may; send fewer at once"));
            } else {
                if (body.length() / MIB != (body.length() + chunk.length()) / MIB) {
                    watch.reading();
                }
                body.appendBuffer(chunk);
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        private void work() {
            if (answered) {
                return;
            }
            if (refusal != null) {
                fail(refusal);
                return;
            }
            working = true;
            watch.working(operation.isSubmit());
            try {
                requireClient();
                if (!isRead()) {
                    requireNoQuery();
                    timing = TimingHeaders.read(request.headers()::getAll, watch.timing());
                }
                // Again, since the key may have been revoked while a slow body arrived.
                Trader trader = authorize();
                if (changes()) {
                    record = openRecord();
                }
                Capacity.Pool pool = operation.pool();
                if (pool != null) {
                    giveBack = trader == null ? pool.take("") : pool.take(trader);
                }
                (confirmsKey(trader) ? confirmThenAnswer() : answer(trader)).whenComplete((answer, failure) -> {
                    if (failure == null) {
                        finish(answer, trader);
                    } else {
                        finish(answerTo(failure), trader);
                    }
                });
            } catch (RuntimeException e) {
                fail(e);
            }
        }

        private boolean confirmsKey(@Nullable Trader trader) {
            boolean rescuing = operation.access() == Operation.Access.RESCUER
                    && trader != null
                    && apiThread.front().desk().traderWithKeyHash(keyHash) == null;
            // Such a call would be refused at once, though the first election may be a moment away.
            boolean early = operation.access() == Operation.Access.TRADER
                    && operation.pool() != null
                    && !apiThread.front().knowsKeys();
            return early || (operation.confirmsKey() && !rescuing);
        }

        private CompletableFuture<HttpAnswer> confirmThenAnswer() {
            boolean upgrade = request.canUpgradeToWebSocket();
            if (upgrade) {
                request.pause(); // Or it would have been read by the time of its upgrade.
            }
            return apiThread
                    .front()
                    .confirmDesk()
                    .exceptionally(failure -> {
                        if (operation.access() != Operation.Access.RESCUER) {
                            throw Problem.of(failure);
                        }
                        throw unconfirmed();
                    })
                    .thenCompose(desk -> {
                        requireClient();
                        return answer(authorize());
                    })
                    .whenComplete((answer, failure) -> {
                        if (upgrade && (failure != null || answer.status() != WebSockets.UPGRADED)) {
                            request.resume();
                        }
                    });
        }

        /** A cancel, a batch that may hold one, and an operator's change go on without their client. */
        private void requireClient() {
            if (watch.clientGone() && (operation.pool() != null || isRead())) {
                throw Problem.clientGone();
            }
        }

        /** Ignoring a change's parameter could do what its caller did not mean. */
        private void requireNoQuery() {
            String query = request.query();
            if (query != null && !query.isEmpty() && !operation.changeTakesQuery()) {
                throw new Problem(
                        RefusalCode.INVALID,
                        "this call takes no parameters in its URL, but has " + Words.quoted(query));
            }
        }

        /** The decoder has checked that a length is a number. */
        private long expectedBytes() {
            String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
            return length == null
                    ? operation.bodyBytesMax()
                    : Math.min(operation.bodyBytesMax(), Long.parseLong(length.strip()));
        }

        private boolean changes() {
            return !isRead() && !operation.onlyAsks();
        }

        private boolean isRead() {
            return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        }

        /** A read notes the revision before it looks at the desk, and a change after, so neither claims to show more than it does. */
        private void tellRevision(@Nullable Trader trader) {
            if (trader != null && trader.seesAll()) {
                TimingHeaders.tell(request.response(), apiThread.front().desk());
            }
        }

        private CompletableFuture<HttpAnswer> answer(@Nullable Trader trader) {
            tellRevision(trader);
            CompletableFuture<HttpAnswer> answer = operation
                    .work()
                    .answer(new HttpCall(request, context, keyHash, trader, this::authorize, body, timing));
            if (operation.pool() != null) {
                watch.abandonIfClosed(answer);
            }
            return answer;
        }

        private RequestRecords.Open openRecord() {
            // Any cell of a sheet may hold a key that no desk knows yet, and a body that broke off may end in half of
            // one.
            byte[] terms = operation.takesSheet() || !request.isEnded() ? new byte[0] : body.getBytes();
            String sender = byRescuer ? AuditEntry.RESCUE_KEY : keyHash;
            return records
            .new Open(request.method().name(), request.uri(), terms, startNs, deskOnArrival, sender, watch);
        }

        void fail(RuntimeException failure) {
            finish(answerTo(refusal == null ? failure : refusal), null);
        }

        private HttpAnswer answerTo(Throwable failure) {
            Problem problem = Problem.of(failure);
            boolean rescuable =
                    stops() && problem.isOutage() && apiThread.front().anyLeaderInReach() && !usesRescueKey();
            return (rescuable ? problem.adding(". To turn a switch on all the same, " + useRescueKey()) : problem)
                    .answer();
        }

        private void finish(HttpAnswer answer, @Nullable Trader trader) {
            answered = true;
            giveBack.run();
            watch.dropBody();
            if (working) {
                watch.answered();
            } else {
                watch.requested();
            }
            // An upgraded connection has no response left, and its length is no latency.
            if (answer.status() == WebSockets.UPGRADED) {
                return;
            }
            if (!isRead()) {
                tellRevision(trader);
            }
            if (watch.isLastAnswer() && !request.response().headWritten()) {
                request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
            }
            answer.send(request.response());
            if (changes()) {
                (record == null ? openRecord() : record).answered(answer);
            }
            if (watch.clientGone()
                    && !request.response().ended()
                    && !request.response().closed()) {
                request.response().end(); // An export that broke off must make way for the requests behind it.
            }
            times.record(answer.status(), apiThread.loop().nowNs() - startNs);
            if (trader != null && operation.access() != Operation.Access.TRADER && !isRead()) {
                LOG.info(
                        "Operator {} called {} from {}: {}",
                        trader.name(),
                        operation.id(),
                        request.remoteAddress(),
                        answer.status());
            }
        }
    }
}
