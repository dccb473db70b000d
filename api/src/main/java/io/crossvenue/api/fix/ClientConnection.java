package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import io.crossvenue.api.ReadClock;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.api.fix.session.Logon;
import io.crossvenue.api.fix.session.SessionApplication;
import io.crossvenue.api.fix.session.SessionClock;
import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Host;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, and whose key it showed. Nothing that the other end wrote is logged, so no key can be. */
final class ClientConnection implements SessionApplication {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private final Host host;
    private final Front front;
    private final ConnectionCounts counts;
    private final FixConnections connections;
    private final long id;
    private final String address;
    private final Consumer<ClientConnection> left;
    private final AcceptorSession session;
    private final SessionTasks tasks;
    private final Runnable evict;
    private String trader = "";
    private String keyHash = "";
    private boolean auditor;
    private List<Integer> toldAway = List.of();
    /** Starts trading, given the first of our numbers that the trader has not read. */
    private LongUnaryOperator start = nextExpected -> 0;

    private @Nullable Checkpoints checkpoints;
    private @Nullable TradingSession trading;
    private @Nullable SessionLease lease;
    private @Nullable SessionAudit audit;

    ClientConnection(
            Host host,
            FixConnections connections,
            ConnectionCounts counts,
            long id,
            String address,
            Consumer<ClientConnection> left) {
        this.address = address;
        ApiThread apiThread = connections.apiThread;
        this.connections = connections;
        this.host = host;
        this.front = apiThread.front();
        this.counts = counts;
        this.id = id;
        this.left = left;
        ReadClock.Line line = apiThread.readClock().line();
        session = new AcceptorSession(
                apiThread.loop(),
                new SessionClock(
                        front::clockMicros,
                        front::latestClockMicros,
                        () -> line.read().micros()),
                this);
        tasks = new SessionTasks(host, apiThread.loop(), session);
        evict = () -> apiThread.loop().execute(() -> session.close("it had not logged on, and its place was needed"));
    }

    /** Closes the connection. Any thread may run it. */
    Runnable evict() {
        return evict;
    }

    long heldBytes() {
        return session.heldBytes() + (trading == null ? 0 : (long) trading.unanswered() * SessionBudget.REQUEST_BYTES);
    }

    AcceptorSession session() {
        return session;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void logon(Logon logon) {
        String hash = Keys.hashOfPresented(logon.key());
        Trader known = front.desk().traderWithKeyHash(hash);
        if (known == null && !front.ready()) {
            connections.logonFailedForTheCluster();
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "this router is not ready; try another");
        }
        if (known == null || !known.name().equals(logon.trader())) {
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED,
                    "Password(554) is not a key of the trader named in Username(553), or else in SenderCompID(49)");
        }
        Refusal.require(
                known.role() != Role.AUDITOR || logon.lease() == null, "an auditor has no orders, and so no lease");
        counts.addSession(known, evict);
        trader = known.name();
        keyHash = hash;
        audit = new SessionAudit(connections.apiThread, address, logon.key(), hash);
        auditor = known.role() == Role.AUDITOR;
        Lease asked = logon.lease();
        lease = asked == null
                ? null
                : new SessionLease(
                        tasks, front, connections.apiThread.readClock().line(), asked, this::leaveCutOffRouter);
        alive(); // An engine that cannot log on yet is alive all the same.
        front.openSession(new FixSession.Id(trader, logon.senderCompId()), id, logon.restarts(), connections.timing())
                .whenComplete((opened, failure) -> tasks.run(() -> {
                    if (failure == null) {
                        if (lease != null) {
                            lease.opened(opened.epoch());
                        }
                        start = nextExpected -> startTrading(known, logon, opened, nextExpected);

                        session.accept(logon);
                    } else {
                        connections.logonFailedForTheCluster();
                        session.end("this router cannot open the session; try another: "
                                + ClusterRequests.refusalIn(failure).detail());
                    }
                }));
    }

    /** Sends a News whenever that has changed. */
    void tellOfShardsAway(List<Integer> shards) {
        if (trading == null || shards.equals(toldAway)) {
            return;
        }
        toldAway = shards;
        String text = shards.isEmpty()
                ? "the shards are in reach again, and their reports follow"
                : "this router cannot reach shards " + shards + ", so their orders may be filling unreported";
        tasks.run(() -> session.send(
                "B",
                out -> out.text(Tag.HEADLINE, shards.isEmpty() ? "back" : "away")
                        .number(Tag.LINES_OF_TEXT, 1)
                        .text(Tag.TEXT, text)));
    }

    private void leaveCutOffRouter() {
        List<Integer> lost = front.shardsOutOfReach();
        if (front.anyLeaderInReach() && !lost.isEmpty()) {
            connections.turnAway();
            session.end(CutOff.why(lost));
        } else {
            connections.logonFailedForTheCluster();
            session.end(CutOff.WHY);
        }
    }

    @Override
    public long resume(long nextExpected) {
        return start.applyAsLong(nextExpected);
    }

    private long startTrading(Trader known, Logon logon, Front.OpenedSession opened, long nextExpected) {
        Checkpoints resumed = new Checkpoints(tasks, connections.saver, opened.was(), id, logon, nextExpected);
        trading = new TradingSession(
                tasks, front, known, resumed, logon, id, opened.epoch(), connections, lease, this::keyValid);
        checkpoints = resumed;
        resumed.saveFirst();
        LOG.debug("{} logged on over FIX", trader);
        return resumed.firstWanted();
    }

    @Override
    public void reported(String type, byte[] fields) {
        Objects.requireNonNull(audit).sent(type, fields);
        Objects.requireNonNull(checkpoints).changed();
    }

    @Override
    public void read() {
        Objects.requireNonNull(checkpoints).read();
    }

    @Override
    public void renumbered() {
        Objects.requireNonNull(checkpoints).renumbered();
    }

    @Override
    public void finish(Runnable then) {
        if (Objects.requireNonNull(trading).idle()) {
            Objects.requireNonNull(checkpoints).finish(then);
        } else {
            tasks.later(TradingSession.WAIT_NS, () -> finish(then));
        }
    }

    @Override
    public void logonRefused(String why) {
        host.count(FixEvent.LOGON_REFUSED);
        LOG.debug("A FIX logon was refused: {}", why);
    }

    @Override
    public void heard(Inbound message) {
        if (audit != null) {
            audit.received(message.fields());
        }
    }

    @Override
    public void alive() {
        if (lease != null) {
            lease.heard();
        }
    }

    @Override
    public void message(Inbound message) {
        ApplicationRequest request = ApplicationRequest.read(message);
        TradingSession loggedOn = trading;
        if (loggedOn != null) {
            tasks.run(() -> loggedOn.handle(request));
        }
    }

    @Override
    public void rejected(Inbound message) {
        TradingSession loggedOn = trading;
        if (loggedOn != null && (message.type().equals("F") || message.type().equals("G"))) {
            tasks.run(() -> loggedOn.rejected(message));
        }
    }

    void checkKey() {
        if (trader.isEmpty() || !session.active()) {
            return;
        }
        if (keyHolder() == null) {
            host.count(FixEvent.KEY_REVOKED);
            session.end("the key has been revoked");
        } else if (!keyValid()) {
            session.end("the key's role has changed; log on again");
        }
    }

    private boolean keyValid() {
        Trader holder = keyHolder();
        return holder != null && auditor == (holder.role() == Role.AUDITOR);
    }

    /** Null once the key is no longer this trader's. */
    private @Nullable Trader keyHolder() {
        Trader holder = front.desk().traderWithKeyHash(keyHash);
        return holder != null && holder.name().equals(trader) ? holder : null;
    }

    @Override
    public void closed(String why) {
        if (trading != null) {
            trading.close();
        }
        if (checkpoints != null) {
            connections.saver.saveNow(checkpoints, saved -> {});
        }
        if (!trader.isEmpty()) {
            counts.removeSession(trader);
            LOG.debug("A FIX session of {} ended: {}", trader, why);
        }
        left.accept(this);
    }
}
