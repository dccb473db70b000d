package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.request.OrderTarget;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out one API thread's OrderMassCancelRequests. Each is repeated until every shard has it, even if its session ends. */
final class MassCancels {
    /** They pile up only while a shard has no leader. */
    static final int PER_TRADER_MAX = 10_000;

    // MassCancelRejectReasons.
    private static final int UNKNOWN_SECURITY = 1;
    private static final int NOT_SUPPORTED = 0;

    private final Front front;
    private final Loop loop;
    private final Map<String, Integer> byTrader = new HashMap<>();

    MassCancels(Front front, Loop loop) {
        this.front = front;
        this.loop = loop;
    }

    /** Runs the task once the request has been answered. */
    void take(
            SessionContext session,
            String senderCompId,
            ApplicationRequest.CancelAll request,
            TokenRange behind,
            Runnable answered) {
        String trader = session.trader().name();
        Origin origin = request.origin();
        Consumer<@Nullable Refusal> answer = refusal -> session.calls().tasks().run(() -> {
            session.sink().send("r", out -> report(out, request, refusal));
            answered.run();
        });
        OrderSelection orders;
        try {
            orders = request.fields().orders(trader);
        } catch (Refusal refusal) {
            answer.accept(refusal);
            return;
        }
        if (byTrader.getOrDefault(trader, 0) >= PER_TRADER_MAX) {
            session.host().count(FixEvent.TOO_MANY_REQUESTS);
            session.answers()
                    .rejectMessage(
                            origin,
                            Answers.NOT_AVAILABLE,
                            PER_TRADER_MAX + " of your mass cancels await a leader; send this one later");
            answered.run();
            return;
        }
        byTrader.merge(trader, 1, Integer::sum);
        RequestName name = new RequestName(
                Fingerprint.of(senderCompId
                        + '\1'
                        + origin.id()
                        + '\1'
                        + request.fields().transactMicros()),
                origin.resent());
        Timing timing = Timing.NONE.dated(session.dates().next(origin));
        attempt(trader, () -> front.cancelAll(orders, name, behind, timing), answer);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void attempt(String trader, Supplier<CompletableFuture<?>> cancel, Consumer<@Nullable Refusal> answer) {
        cancel.get().whenComplete((saved, failure) -> {
            Refusal refusal = failure == null ? null : ClusterRequests.refusalIn(failure);
            if (refusal != null && ClusterRequests.passing(refusal)) {
                loop.schedule(ClusterRequests.RETRY_NS, () -> attempt(trader, cancel, answer));
            } else {
                byTrader.computeIfPresent(trader, (name, count) -> count == 1 ? null : count - 1);
                answer.accept(refusal);
            }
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
