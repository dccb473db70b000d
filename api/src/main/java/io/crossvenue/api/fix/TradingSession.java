package io.crossvenue.api.fix;

import io.crossvenue.api.StreamBacklog;
import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.BadField;
import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.api.fix.session.Logon;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.fix.Tag;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session that has logged on: it follows its trader's orders, and takes requests while it has room for them. An auditor's follows everyone's, and takes none. */
final class TradingSession implements Front.StreamListener {
    static final int REQUESTS_MAX = 2_000;
    /** An engine replays a whole gap at once. It is read on regardless, since a cancel may be at its end. */
    static final int REPLAYED_MAX = 10_000;
    /** Cancels have their own room, so that a trader who has been told to wait can still cancel. */
    static final int CANCELS_MAX = 10_000;
    /** More orders than a connection can send. */
    private static final long TOKENS = 1L << 40;
    /** Finished orders whose reported states one logon keeps in memory until its replay ends. */
    static final int OPENING_ORDERS_MAX = 20_000;
    /** Far longer than any call takes. */
    private static final long LONG_AGO_MICROS = TimeUnit.MINUTES.toMicros(1);

    static final long WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SessionTasks tasks;
    private final StreamTurns turns;
    private final SessionRequests requests;
    private final LeftCancels leftCancels;
    private final SessionBudget budget;
    private final FollowedOrders.Share followed;
    private final @Nullable SessionLease lease;

    private final MassCancels massCancels;
    private final String senderCompId;
    private final boolean dropCopy;
    private final SessionContext sessionContext;
    /** The cursor in the Logon, if it had one. */
    private final Cursor claimed;

    private final Front.Subscription subscription;

    private boolean inputHeld;
    private boolean live;
    private int openingOrders;
    private int unansweredMassCancels;
    private long firstDropped = Long.MAX_VALUE;

    /** Throws a {@link Refusal} for a cursor that does not fit this cluster. */
    TradingSession(
            SessionTasks tasks,
            Front front,
            Trader trader,
            Checkpoints checkpoints,
            Logon logon,
            long connection,
            SessionEpoch epoch,
            FixConnections connections,
            @Nullable SessionLease lease,
            BooleanSupplier keyValid) {
        this.lease = lease;
        leftCancels = connections.leftCancels;
        budget = connections.budget;
        this.tasks = tasks;
        massCancels = connections.massCancels;
        senderCompId = logon.senderCompId();
        claimed = logon.cursor();

        Cursor from = checkpoints.from();

        Answers answers = new Answers(tasks.session(), Long.toUnsignedString(connection, Character.MAX_RADIX));
        ReportedOrders reportedOrders = new ReportedOrders(order -> front.readsOwnReplica(front.shardOf(order)));
        dropCopy = trader.role() == Role.AUDITOR;
        Reporter reporter = new Reporter(tasks.session(), answers, reportedOrders, from, front::shardOf, dropCopy);
        turns = new StreamTurns(tasks, reporter.unsent(), new StreamBacklog(connections.unreadOrders, trader.name()));
        Trader viewer = trader.with(Role.TRADER).withKeyHashes(List.of());
        FirstSentOrders own = new FirstSentOrders(connection >>> 2, (connection >>> 2) + TOKENS);
        Consumer<String> superseded = why -> {
            if (tasks.session().active()) {
                front.recallEpochs(epoch.session());
            }
            tasks.session().end(why);
        };
        sessionContext = new SessionContext(
                viewer,
                tasks.host(),
                front,
                new ClusterRequests(tasks, reportedOrders, reporter),
                tasks.session(),
                answers,
                reportedOrders,
                reporter,
                checkpoints,
                new ResentReplacements(tasks.session().traderClock(), front.clockMicros()),
                new ReplayRefusals(checkpoints),
                new OrderFinder(front, viewer, new LogonEpoch(epoch, superseded, keyValid), own),
                new RequestDates(
                        connections.apiThread.readClock().line(),
                        tasks.session().traderClock(),
                        tasks.session().clockProbe()),
                logon.lease() == null ? "" : senderCompId,
                keyValid);
        requests = new SessionRequests(tasks, sessionContext);
        subscription = front.stream(dropCopy ? "" : trader.name(), from, this);
        followed = connections.followed.open(
                trader.name(), () -> connections.apiThread.loop().execute(this::leaveForMemory));
    }

    private void leaveForMemory() {
        tasks.host().count(FixEvent.TOO_MANY_REQUESTS);
        tasks.session().end(FollowedOrders.WHY);
        tasks.session().close(FollowedOrders.WHY);
    }

    @Override
    public boolean pastUnknown() {
        return sessionContext.checkpoints().pastUnknown();
    }

    @Override
    public void opened(Cursor at) {
        sessionContext.checkpoints().opened(at);
        if (sessionContext.checkpoints().goesOnFromNothing()) {
            // Sent in this turn, the News would precede the Logon's answer, or be skipped by its gap fill.
            tasks.soon(() -> IntStream.range(0, at.positions().size()).forEach(this::gap));
        }
    }

    @Override
    public void changed(Order order, Cursor after) {
        turns.take(order, () -> {
            if (!live
                    && order.isFinal()
                    && ++openingOrders > OPENING_ORDERS_MAX
                    && order.updatedAtMicros() < sessionContext.front().clockMicros() - LONG_AGO_MICROS) {
                sessionContext.reporter().streamedLongAfterItsEnd(order, after);
            } else {
                sessionContext.reporter().streamed(order, after);
            }
            followed.resize(sessionContext.reportedOrders().bytes());
        });
        turns.take(() -> {
            if (live) {
                sessionContext.checkpoints().reached(after);
            }
        });
    }

    @Override
    public void gap(int shard) {
        turns.take(() -> sessionContext.reporter().gap(shard));
    }

    @Override
    public void whenReady(Runnable nextPage) {
        if (turns.full()) {
            tasks.later(WAIT_NS, () -> whenReady(nextPage));
        } else {
            nextPage.run();
        }
    }

    @Override
    public void live(Cursor at) {
        // A cursor from the future has made us hold back reports that the trader never had.
        if (IntStream.range(0, claimed.positions().size())
                .allMatch(shard -> at.covers(shard, claimed.positions().get(shard)))) {
            turns.take(() -> {
                live = true;
                sessionContext.reporter().live(at);
                followed.resize(sessionContext.reportedOrders().bytes());
                sessionContext.checkpoints().reached(at);
            });
        } else {
            tasks.session().end("the cursor in RawData(96) is not from this cluster");
        }
    }

    /** Whether every request has been answered. */
    boolean idle() {
        return unanswered() == 0;
    }

    int unanswered() {
        return requests.unfinished() + unansweredMassCancels;
    }

    void close() {
        subscription.close();
        turns.close();
        followed.release();
        requests.handCancelsTo(leftCancels);
    }

    void handle(ApplicationRequest request) {
        if (dropCopy) {
            if (!request.origin().type().equals("j")) {
                sessionContext
                        .answers()
                        .rejectMessage(
                                request.origin(),
                                Answers.UNSUPPORTED_TYPE,
                                "an auditor's session is a drop copy, and takes no request");
            }
            return;
        }
        if (request.origin().replayed()) {
            sessionContext.checkpoints().replayed(request.origin().sequence());
            if (!inputHeld) {
                holdInputWhileBusy();
            }
        }

        try {
            if (request instanceof ApplicationRequest.CancelAll cancel) {
                cancelAll(cancel);
            } else if (hasRoomFor(request)) {
                requests.start(request);
            } else {
                refuseAsTooMany(request);
            }
        } catch (Refusal impossibleName) {
            refuse(request, impossibleName);
        }
        if (!inputHeld && fullOfCancels()) {
            holdInputWhileBusy();
        }
    }

    /** It waits for no earlier request, since its date keeps out the orders that are still on their way. */
    private void cancelAll(ApplicationRequest.CancelAll request) {
        Runnable answered = sessionContext.checkpoints().began(request.origin().sequence());
        unansweredMassCancels++;
        massCancels.take(sessionContext, senderCompId, request, requests.ordersToCome(), () -> {
            unansweredMassCancels--;
            answered.run();
        });
    }

    /** A cancel or replacement has got a Reject. Its ClOrdID is noted, and so is its order's name, as far as they can be read. */
    void rejected(Inbound change) {
        if (dropCopy) {
            return;
        }
        try {
            String clOrdId = change.text(Tag.CL_ORD_ID);
            requests.passOver(clOrdId);
            OrderTarget target = OrderTarget.read(change, Tag.ORIG_CL_ORD_ID);
            requests.passOver(sessionContext.ownKey(clOrdId, target), target, change.sequence())
                    .run();
        } catch (BadField | Refusal unreadable) {
            // The Reject says all that there is to say.
        }
    }

    /** Requests for shard 0 pile up while it is away, since not even their refusals can be saved. They leave room for the others. */
    private boolean hasRoomFor(ApplicationRequest request) {
        int unfinished = requests.unfinished();
        if (request instanceof ApplicationRequest.Cancel) {
            return true;
        } else if (unfinished < (request.origin().resent() ? REPLAYED_MAX : REQUESTS_MAX)
                && budget.hasRoomBeside(unfinished)) {
            return true;
        }
        OrderTarget target = request instanceof ApplicationRequest.NewOrder order
                ? order.target()
                : request instanceof ApplicationRequest.Replace replace ? replace.target() : null;
        return unfinished < 2 * REQUESTS_MAX
                && target != null
                && sessionContext.front().shardOf(target.symbol()) != 0
                && sessionContext.front().lacksShard0();
    }

    private boolean fullOfCancels() {
        return requests.unfinishedCancels() >= CANCELS_MAX || unansweredMassCancels >= MassCancels.OF_SESSION_MAX;
    }

    /** A cancel is never refused for want of room, so the input waits while the session is full of cancels. */
    private void holdInputWhileBusy() {
        boolean busy = fullOfCancels() || sessionContext.sink().crowded();
        if (busy && lease != null && tasks.session().heldInputFull()) {
            lease.cannotHear();
        }
        if (busy != inputHeld) {
            inputHeld = busy;
            tasks.session().holdInput(busy);
        }
        if (busy) {
            tasks.later(WAIT_NS, this::holdInputWhileBusy);
        }
    }

    private void refuseAsTooMany(ApplicationRequest request) {
        Origin origin = request.origin();
        String why = requests.unfinished() + " requests of this session await an answer";
        Checkpoints checkpoints = sessionContext.checkpoints();
        // Reason 4 would say that no earlier copy has been saved either.
        int reason = origin.resent() && !(request instanceof ApplicationRequest.Cancel)
                ? Answers.NOT_ACCEPTED
                : Answers.NOT_AVAILABLE;
        Runnable tell = () -> sessionContext.answers().rejectMessage(origin, reason, why + "; send this one later");
        sessionContext.host().count(FixEvent.TOO_MANY_REQUESTS);
        if (request instanceof ApplicationRequest.Cancel cancel) {
            Runnable told = requests.passOver(sessionContext.ownKey(cancel), cancel.target(), origin.sequence());
            tell.run(); // Its replay can do no harm, so nothing need be saved first.
            told.run();
            return;
        }
        // An impossible OrigClOrdID throws here, and must leave the checkpoint free to move on.
        Runnable told = request instanceof ApplicationRequest.Replace replace
                ? requests.passOver(sessionContext.ownKey(replace), replace.target(), origin.sequence())
                : () -> {};
        Runnable answered = checkpoints.began(origin.sequence());
        checkpoints.refuse(
                origin.sequence(),
                () -> {
                    tell.run();
                    told.run();
                    answered.run();
                },
                () -> leaveToAReplay(origin.sequence(), answered, why));
    }

    /** A request can be neither kept nor refused, so the session must end. The checkpoint stays behind the first such one. */
    private void leaveToAReplay(long sequence, Runnable answered, String why) {
        sessionContext.checkpoints().leftToAReplay();
        boolean first = firstDropped == Long.MAX_VALUE;
        if (sequence > firstDropped) {
            answered.run();
        }
        firstDropped = Math.min(firstDropped, sequence);
        if (first) {
            endOnceAnotherCanOpen(why + "; connect to another router");
        }
    }

    /** Without shard 0 this session is its engine's only way to cancel. */
    private void endOnceAnotherCanOpen(String why) {
        if (sessionContext.front().lacksShard0()) {
            tasks.later(ClusterRequests.RETRY_NS, () -> endOnceAnotherCanOpen(why));
        } else {
            tasks.session().end(why);
        }
    }

    private void refuse(ApplicationRequest request, Refusal refusal) {
        if (request instanceof ApplicationRequest.NewOrder order) {
            OrderEntry.reject(sessionContext, order, refusal);
        } else {
            if (request instanceof ApplicationRequest.Change) {
                requests.passOver(request.origin().id());
            }
            sessionContext.answers().rejectMessage(request.origin(), Answers.NOT_ACCEPTED, refusal.detail());
        }
    }
}
