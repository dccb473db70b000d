package io.crossvenue.router.loss;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.front.ClusterFront;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gets counts of loss into the desk. A breach travels like a kill. Any other count needs shard 0, and is kept here until then. */
final class LossSaver {
    private final Supplier<ClusterFront> front;
    private final Map<String, CompletableFuture<?>> breaching = new HashMap<>();
    private Map<String, LossCount.Step> unsaved;
    private CompletableFuture<?> counting = CompletableFuture.completedFuture(null);

    LossSaver(Supplier<ClusterFront> front, List<LossCount.Step> left) {
        this.front = front;
        unsaved = byTrader(left);
    }

    @Nullable
    LossCount latest(String trader, @Nullable LossCount saved) {
        LossCount.Step step = unsaved.get(trader);
        return step != null && Objects.equals(step.before(), saved) ? step.after() : saved;
    }

    /** Call it again with all that the desk still lacks. */
    void save(List<LossCount.Step> steps) {
        unsaved = byTrader(steps);
        breaching.values().removeIf(CompletableFuture::isDone);
        steps.stream().filter(LossSaver::breaches).forEach(this::saveBreach);
        List<LossCount.Step> counts =
                steps.stream().filter(step -> !breaches(step)).toList();
        if (!counts.isEmpty() && counting.isDone()) {
            counting = front.get().save(Revision.UPKEEP, new DeskChange.CountLosses(counts));
        }
    }

    private void saveBreach(LossCount.Step step) {
        // The front's desk also has the breaches that wait for shard 0.
        Trader trader = front.get().desk().trader(step.trader());
        if (trader != null && trader.canBreach(step.after())) {
            breaching.computeIfAbsent(
                    step.trader(),
                    name -> front.get().change(Revision.UPKEEP, new DeskChange.BreachLossLimit(name, step.after())));
        }
    }

    private static Map<String, LossCount.Step> byTrader(List<LossCount.Step> steps) {
        return steps.stream().collect(Collectors.toMap(LossCount.Step::trader, step -> step));
    }

    private static boolean breaches(LossCount.Step step) {
        return step.after().breachedAtMicros() != 0;
    }
}
