package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Carries out the cancels that one API thread's sessions had received, and not answered, when they ended. */
final class LeftCancels {
    /** Twice what one session can leave. They pile up only while a shard has no leader. */
    static final int PER_TRADER_MAX = 20_000;

    private final Host host;
    private final Repeats<TraderOnShard> repeats;
    private final Map<String, Integer> byTrader = new HashMap<>();
    private final SessionBudget budget;
    private int ofAll;

    record Cancel(ChangeRequest request, CompletableFuture<Subject> about) {}

    private record TraderOnShard(String trader, int shard) {}

    LeftCancels(Host host, Loop loop, SessionBudget budget) {
        this.budget = budget;
        this.host = host;
        repeats = new Repeats<>(loop);
    }

    /** @param callsEnded completes once the session's calls have ended, since one may be the cancel's own order */
    @SuppressWarnings("FutureReturnValueIgnored")
    void carryOut(OrderFinder finder, Cancel cancel, CompletableFuture<?> callsEnded) {
        int ofTrader = byTrader.getOrDefault(finder.trader().name(), 0);
        if (ofTrader >= PER_TRADER_MAX || !budget.keepsLeftCancel(ofTrader, ofAll)) {
            host.count(FixEvent.TOO_MANY_REQUESTS);
            return;
        }
        ofAll++;
        byTrader.merge(finder.trader().name(), 1, Integer::sum);
        callsEnded.thenCompose(unused -> cancel.about()).thenAccept(subject -> attempt(finder, cancel, subject));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void attempt(OrderFinder finder, Cancel cancel, Subject subject) {
        String cancelId = cancel.request().origin().id();
        TraderOnShard line =
                new TraderOnShard(finder.trader().name(), cancel.request().shard());
        BooleanSupplier keyValid = cancel.request().sessionContext().keyValid();
        finder.findOrRuleOut(subject)
                .thenCompose(cancel.request()::unlessLeftBehind)
                .thenCompose(order -> cancel.request().meantAnother(order) || !keyValid.getAsBoolean()
                        ? CompletableFuture.completedFuture(null)
                        : finder.front().cancel(finder.trader(), new OrderRef.ById(order.id()), cancelId))
                .whenComplete((unused, failure) -> {
                    Refusal refusal = failure == null ? null : ClusterRequests.refusalIn(failure);
                    // Only a search that found nothing is superseded, and the later Logon keeps this one's orders out.
                    if (refusal != null
                            && keyValid.getAsBoolean()
                            && ClusterRequests.passing(refusal)
                            && refusal.code() != RefusalCode.SUPERSEDED) {
                        repeats.later(line, ClusterRequests.RETRY_NS, () -> attempt(finder, cancel, subject));
                    } else {
                        repeats.settled(line);
                        ofAll--;
                        byTrader.computeIfPresent(finder.trader().name(), (name, n) -> n == 1 ? null : n - 1);
                    }
                });
    }
}
