package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.EngineTime;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one API thread's OrderMassCancelRequests. Each is repeated until every shard has it, even if its session ends.
 * None is refused for room: while a shard is down they pile up, and only the repeats of some are then given up.
 */
final class MassCancels {
    /** While a shard is down and a trader has more unanswered, one that a later cancel of its session covers is not repeated. */
    static final int COVERED_MAX = 10_000;

    /** A session with this many unanswered is not read for a while. */
    static final int OF_SESSION_MAX = 2 * COVERED_MAX;

    /** While a trader has more, those of closed connections are left to the engine's replay. */
    private static final int OF_TRADER_MAX = 2 * OF_SESSION_MAX;

    // MassCancelRejectReasons.
    private static final int UNKNOWN_SECURITY = 1;
    private static final int NOT_SUPPORTED = 0;

    private final Front front;
    private final Repeats<String> repeats;
    private final Map<String, Integer> byTrader = new HashMap<>();
    private final SessionBudget budget;
    private int ofAll;

    /** The newest unanswered cancel of each series. It stops and bars all that the older ones do. */
    private final Map<Series, Origin> newest = new HashMap<>();

    /** The cancels that one connection sent for the same orders. */
    private record Series(long source, OrderSelection orders) {}

    private record Pending(
            SessionContext session,
            ApplicationRequest.CancelAll request,
            OrderSelection orders,
            RequestName name,
            TokenRange behind,
            long source,
            CompletableFuture<ChangeDate> date,
            Runnable answered) {
        Series series() {
            return new Series(source, orders);
        }
    }

    MassCancels(Front front, Loop loop, SessionBudget budget) {
        this.budget = budget;
        this.front = front;
        repeats = new Repeats<>(loop);
    }

    /** Runs the task once the request has been answered. */
    void take(
            SessionContext session,
            String senderCompId,
            ApplicationRequest.CancelAll request,
            TokenRange behind,
            Runnable answered) {
        Origin origin = request.origin();
        OrderSelection orders;
        try {
            orders = request.fields().orders(session.trader().name());
        } catch (Refusal refusal) {
            session.sink().send("r", out -> report(out, request, refusal));
            answered.run();
            return;
        }
        RequestName name = new RequestName(
                Fingerprint.of(senderCompId
                        + '\1'
                        + origin.id()
                        + '\1'
                        + request.fields().transactMicros()),
                origin.resent(),
                EngineTime.of(
                                senderCompId,
                                origin.decided().latestMicros(),
                                origin.numberIn(session.checkpoints().numbering()))
                        .orFrom(origin.decided().earliestMicros()));
        RequestDates.Sending sending = session.dates().next(origin);
        TokenRange spared = sending.precedesNewRequests()
                ? new TokenRange(session.finder().own().firstToken(), behind.last())
                : behind;
        Pending cancel = new Pending(
                session, request, orders, name, spared, sending.stated().source(), sending.ofMassCancel(), answered);
        ofAll++;
        byTrader.merge(orders.trader(), 1, Integer::sum);
        // One with PossResend may be the copy of an old cancel, and then stops nothing more. A replay keeps their
        // order.
        if (!origin.resent() || origin.replayed()) {
            newest.put(cancel.series(), origin);
        }
        attempt(cancel);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void attempt(Pending cancel) {
        Timing timing = Timing.NONE.in(cancel.session.finder().epoch().first());
        cancel.date
                .thenCompose(date -> cancel.session.keyValid().getAsBoolean()
                        ? front.cancelAll(cancel.orders, cancel.name, cancel.behind, timing.dated(date))
                                .thenApply(saved -> true)
                        : CompletableFuture.<Boolean>failedFuture(LogonEpoch.keyRevoked()))
                .whenComplete((saved, failure) -> {
                    Refusal refusal = failure == null ? null : ClusterRequests.refusalIn(failure);
                    if (refusal != null && ClusterRequests.passing(refusal) && refusal.code() != RefusalCode.HELD_UP) {
                        repeats.later(cancel.orders.trader(), ClusterRequests.RETRY_NS, () -> repeatOrGiveUp(cancel));
                    } else {
                        finish(
                                cancel,
                                () -> cancel.session.sink().send("r", out -> report(out, cancel.request, refusal)));
                    }
                });
    }

    private void repeatOrGiveUp(Pending cancel) {
        int unanswered = byTrader.getOrDefault(cancel.orders.trader(), 0);
        Origin own = cancel.request.origin();
        Origin later = newest.getOrDefault(cancel.series(), own);
        if (unanswered > COVERED_MAX && !front.ready() && later.sequence() > own.sequence()) {
            String why = "a shard has yet to confirm this mass cancel; your later one, " + later.id()
                    + ", covers its orders and is answered for both";
            finish(cancel, () -> cancel.session.answers().rejectMessage(own, Answers.NOT_ACCEPTED, why));
        } else if ((unanswered > OF_TRADER_MAX || !budget.keepsLeftCancel(unanswered - 1, ofAll - 1))
                && !cancel.session.calls().tasks().session().active()) {
            cancel.session.host().count(FixEvent.TOO_MANY_REQUESTS);
            finish(cancel, () -> {});
        } else {
            attempt(cancel);
        }
    }

    private void finish(Pending cancel, Runnable answer) {
        ofAll--;
        byTrader.computeIfPresent(cancel.orders.trader(), (trader, count) -> count == 1 ? null : count - 1);
        repeats.settled(cancel.orders.trader());
        newest.remove(cancel.series(), cancel.request.origin());
        cancel.session.calls().tasks().run(() -> {
            answer.run();
            cancel.answered.run();
        });
    }

    private static void report(FixWriter out, ApplicationRequest.CancelAll request, @Nullable Refusal refusal) {
        char type = request.fields().type();
        request.origin()
                .address()
                .writeTo(out)
                .text(Tag.CL_ORD_ID, request.origin().id())
                .text(Tag.ORDER_ID, OrderTarget.NO_ORDER)
                .character(Tag.MASS_CANCEL_REQUEST_TYPE, type)
                .character(Tag.MASS_CANCEL_RESPONSE, refusal == null ? type : '0');
        if (refusal != null) {
            out.number(
                            Tag.MASS_CANCEL_REJECT_REASON,
                            refusal.code() == RefusalCode.UNKNOWN_CONTRACT ? UNKNOWN_SECURITY : NOT_SUPPORTED)
                    .text(Tag.TEXT, refusal.detail());
        }
    }
}
