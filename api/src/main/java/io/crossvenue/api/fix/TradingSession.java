package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A session that has logged on: it follows its trader's orders, and starts each request in its turn. */
final class TradingSession implements Front.StreamListener {
    static final int REQUESTS_MAX = 2_000;
    /** Higher, so that a trader who has been told to wait can still cancel. */
    private static final int REQUESTS_AND_CANCELS_MAX = 10_000;
    /** Finished orders whose reported states one logon keeps in memory until its replay ends. */
    static final int OPENING_ORDERS_MAX = 20_000;
    /** Far longer than any call takes. */
    private static final long LONG_AGO_MICROS = TimeUnit.MINUTES.toMicros(1);

    static final long WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** The name under which long answers take turns. */
    private static final String LISTING = "listing";

    private final SessionTasks tasks;
    private final StreamTurns turns;
    private final RequestSequencer sequencer;
    private final SessionContext sessionContext;
    /** The cursor in the Logon, if it had one. */
    private final Cursor claimed;

    private final Front.Subscription subscription;
    private long lastToken;
    private boolean readingPaused;
    private boolean live;
    private int openingOrders;

    /** Throws a {@link Refusal} for a cursor that does not fit this cluster. */
    TradingSession(
            SessionTasks tasks, Front front, Trader trader, Checkpoints checkpoints, Cursor claimed, long connection) {
        this.tasks = tasks;
        this.claimed = claimed;
        lastToken = connection;
        Cursor from = checkpoints.from();
        sequencer = new RequestSequencer(tasks::soon);
        Answers answers = new Answers(tasks.session(), Long.toUnsignedString(connection, Character.MAX_RADIX));
        ReportedOrders reportedOrders = new ReportedOrders();
        Reporter reporter = new Reporter(tasks.session(), answers, reportedOrders, from, front::shardOf);
        turns = new StreamTurns(tasks, reporter);
        sessionContext = new SessionContext(
                new Trader(trader.name(), false, List.of(), trader.limits()),
                tasks.host(),
                front,
                new ClusterRequests(tasks, reportedOrders, reporter),
                tasks.session(),
                answers,
                reportedOrders,
                reporter,
                checkpoints);
        subscription = front.stream(trader.name(), from, this);
    }

    @Override
    public void changed(Order order, Cursor after) {
        turns.take(() -> {
            if (!live
                    && order.isFinal()
                    && ++openingOrders > OPENING_ORDERS_MAX
                    && order.updatedAtMicros() < sessionContext.front().clockMicros() - LONG_AGO_MICROS) {
                sessionContext.reporter().streamedLongAfterItsEnd(order, after);
            } else {
                sessionContext.reporter().streamed(order, after);
            }
        });
        turns.take(() -> {
            if (live) {
                sessionContext.checkpoints().reached(after);
            }
        });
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
                sessionContext.checkpoints().reached(at);
            });
        } else {
            tasks.session().end("the cursor in RawData(96) is not from this cluster");
        }
    }

    /** Whether every request has been answered. */
    boolean idle() {
        return sequencer.unfinished() == 0;
    }

    void close() {
        subscription.close();
    }

    void handle(ApplicationRequest request) {
        if (request.origin().replayed()) {
            // An engine replays a whole gap at once, and its trader could do nothing about a refusal.
            if (!readingPaused) {
                pauseInputWhileBusy();
            }
        } else if (sequencer.unfinished()
                >= (request instanceof ApplicationRequest.Cancel ? REQUESTS_AND_CANCELS_MAX : REQUESTS_MAX)) {
            refuseAsTooMany(request.origin());
            return;
        }
        try {
            start(request);
        } catch (Refusal impossibleName) {
            refuse(request, impossibleName);
        }
    }

    private void start(ApplicationRequest request) {
        String trader = sessionContext.trader().name();
        if (request instanceof ApplicationRequest.NewOrder order) {
            OrderKey key = order.target().key(trader);
            take(request, List.of(key), done -> new OrderEntry(sessionContext, order, key, ++lastToken, done).start());
        } else if (request instanceof ApplicationRequest.Cancel cancel) {
            OrderRef ref = cancel.target().ref(trader);
            OrderKey own = new OrderKey(
                    trader, cancel.target().symbol(), cancel.origin().id());
            take(
                    request,
                    List.of(cancel.target().key(trader), own),
                    done -> new CancelReplace(sessionContext, ref, done).cancel(cancel));
        } else if (request instanceof ApplicationRequest.Replace replace) {
            OrderRef ref = replace.target().ref(trader);
            OrderTarget renamed =
                    new OrderTarget(replace.target().symbol(), replace.origin().id(), null);
            take(
                    request,
                    namesOf(replace.target(), renamed),
                    done -> new CancelReplace(sessionContext, ref, done).replace(replace));
        } else if (request instanceof ApplicationRequest.Status status) {
            OrderRef ref = status.target().ref(trader);
            take(
                    request,
                    namesOf(status.target()),
                    done -> new StatusRequest(sessionContext, done).status(status, ref));
        } else if (request instanceof ApplicationRequest.MassStatus mass) {
            take(request, List.of(LISTING), done -> new StatusRequest(sessionContext, done).massStatus(mass));
        } else if (request instanceof ApplicationRequest.Trades trades) {
            take(request, List.of(LISTING), done -> new StatusRequest(sessionContext, done).trades(trades));
        } else if (!request.origin().type().equals("j")) {
            sessionContext
                    .answers()
                    .rejectMessage(
                            request.origin(), Answers.UNSUPPORTED_TYPE, "MsgType(35) must be D, F, G, H, AF or AD");
        }
    }

    private void take(ApplicationRequest request, List<?> names, Consumer<Runnable> work) {
        Runnable answered = sessionContext.checkpoints().began(request.origin().sequence());
        sequencer.take(
                names,
                done -> work.accept(() -> {
                    answered.run();
                    done.run();
                }));
    }

    private void pauseInputWhileBusy() {
        boolean busy = sequencer.unfinished() >= REQUESTS_MAX / 2
                || sessionContext.sink().crowded();
        if (busy != readingPaused) {
            readingPaused = busy;
            tasks.session().pauseInput(busy);
        }
        if (busy) {
            tasks.later(WAIT_NS, this::pauseInputWhileBusy);
        }
    }

    private void refuseAsTooMany(Origin origin) {
        sessionContext.host().count(FixEvent.TOO_MANY_REQUESTS);
        String why = sequencer.unfinished() + " requests of this session await an answer";
        Runnable answered = sessionContext.checkpoints().began(origin.sequence());
        sessionContext
                .checkpoints()
                .refuse(
                        origin.sequence(),
                        () -> {
                            sessionContext
                                    .answers()
                                    .rejectMessage(origin, Answers.NOT_AVAILABLE, why + "; send this one later");
                            answered.run();
                        },
                        () -> tasks.session().end(why + "; connect to another router"));
    }

    private List<OrderKey> namesOf(OrderTarget... targets) {
        return Stream.of(targets)
                .map(target -> target.key(sessionContext.trader().name()))
                .toList();
    }

    private void refuse(ApplicationRequest request, Refusal refusal) {
        if (request instanceof ApplicationRequest.NewOrder order) {
            OrderEntry.reject(sessionContext, order, refusal);
        } else {
            sessionContext.answers().rejectMessage(request.origin(), Answers.NOT_ACCEPTED, refusal.detail());
        }
    }
}
