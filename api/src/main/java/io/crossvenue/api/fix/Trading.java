package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.report.Stories;
import io.crossvenue.api.fix.request.Request;
import io.crossvenue.api.fix.request.Target;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A session that has logged on: it follows its trader's orders, and starts each request in its turn. */
final class Trading implements Front.StreamListener {
    static final int REQUESTS_MAX = 2_000;
    /** Higher, so that a trader who has been told to wait can still cancel. */
    private static final int REQUESTS_AND_CANCELS_MAX = 10_000;
    /** Finished orders that one logon may replay. Their stories stay in memory until the replay ends. */
    static final int OPENING_ORDERS_MAX = 20_000;
    /** The name under which long answers take turns. */
    private static final String LISTING = "listing";

    private final Tasks tasks;
    private final Turns turns;
    private final Seat seat;
    private final Cursor from;
    private final Front.Subscription subscription;
    private boolean live;
    private int openingOrders;

    /** Throws a {@link Refusal} for a cursor that does not fit this cluster. */
    Trading(Tasks tasks, Front front, Trader trader, Cursor from, String sessionId) {
        this.tasks = tasks;
        this.from = from;
        turns = new Turns(tasks::soon);
        Answers answers = new Answers(tasks.session(), sessionId);
        Stories stories = new Stories();
        Reporter reporter = new Reporter(tasks.session(), answers, stories, from, front::shardOf);
        seat = new Seat(
                new Trader(trader.name(), false, List.of(), trader.limits()),
                tasks.host(),
                front,
                new Calls(tasks, stories, reporter),
                tasks.session(),
                answers,
                stories,
                reporter);
        subscription = front.stream(trader.name(), from, this);
    }

    @Override
    public void changed(Order order, Cursor after) {
        tasks.run(() -> {
            if (!live && order.isFinal() && ++openingOrders > OPENING_ORDERS_MAX) {
                tasks.session()
                        .end("over " + OPENING_ORDERS_MAX + " orders have ended since this cursor; "
                                + "log on without it, and ask for fills with a TradeCaptureReportRequest");
            } else {
                seat.reporter().streamed(order, after);
            }
        });
    }

    @Override
    public void live(Cursor at) {
        live = true;
        // A cursor from the future has made us hold back reports that the trader never had.
        if (IntStream.range(0, from.positions().size())
                .allMatch(shard -> at.covers(shard, from.positions().get(shard)))) {
            tasks.run(() -> seat.reporter().live(at));
        } else {
            tasks.session().end("the cursor in RawData(96) is not from this cluster");
        }
    }

    void close() {
        subscription.close();
    }

    void handle(Request request) {
        if (turns.unfinished() >= (request instanceof Request.Cancel ? REQUESTS_AND_CANCELS_MAX : REQUESTS_MAX)) {
            seat.host().count(FixEvent.TOO_MANY_REQUESTS);
            seat.answers()
                    .rejectMessage(
                            request.origin(),
                            Answers.NOT_AVAILABLE,
                            turns.unfinished() + " requests of this session await an answer; send this one later");
            return;
        }
        try {
            start(request);
        } catch (Refusal impossibleName) {
            refuse(request, impossibleName);
        }
    }

    private void start(Request request) {
        String trader = seat.trader().name();
        if (request instanceof Request.NewOrder order) {
            OrderKey key = order.target().key(trader);
            turns.take(List.of(key), done -> new Entry(seat, order, key, done).start());
        } else if (request instanceof Request.Cancel cancel) {
            OrderRef ref = cancel.target().ref(trader);
            turns.take(namesOf(cancel.target()), done -> new Change(seat, ref, done).cancel(cancel));
        } else if (request instanceof Request.Replace replace) {
            OrderRef ref = replace.target().ref(trader);
            Target renamed =
                    new Target(replace.target().symbol(), replace.origin().id(), null);
            turns.take(namesOf(replace.target(), renamed), done -> new Change(seat, ref, done).replace(replace));
        } else if (request instanceof Request.Status status) {
            OrderRef ref = status.target().ref(trader);
            turns.take(namesOf(status.target()), done -> new Inquiry(seat, done).status(status, ref));
        } else if (request instanceof Request.MassStatus mass) {
            turns.take(List.of(LISTING), done -> new Inquiry(seat, done).massStatus(mass));
        } else if (request instanceof Request.Trades trades) {
            turns.take(List.of(LISTING), done -> new Inquiry(seat, done).trades(trades));
        } else if (!request.origin().type().equals("j")) {
            seat.answers()
                    .rejectMessage(
                            request.origin(), Answers.UNSUPPORTED_TYPE, "MsgType(35) must be D, F, G, H, AF or AD");
        }
    }

    private List<OrderKey> namesOf(Target... targets) {
        return Stream.of(targets)
                .map(target -> target.key(seat.trader().name()))
                .toList();
    }

    private void refuse(Request request, Refusal refusal) {
        if (request instanceof Request.NewOrder order) {
            Entry.reject(seat, order, refusal);
        } else {
            seat.answers().rejectMessage(request.origin(), Answers.NOT_ACCEPTED, refusal.detail());
        }
    }
}
