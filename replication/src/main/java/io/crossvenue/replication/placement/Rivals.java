package io.crossvenue.replication.placement;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The running routers whose history has {@linkplain Placement#isPassedOverBy passed over} this one's. Either side may hold
 * the only copy of some orders, so no replica runs here until an operator has stopped one side.
 */
public final class Rivals {
    private static final long CHECK_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SILENCE_MAX_NS = TimeUnit.SECONDS.toNanos(5);

    private final Loop loop;
    private final Supplier<Placement> own;
    private final IntPredicate linked;
    private final Runnable onChange;
    private final Map<Integer, Told> told = new TreeMap<>();
    private volatile Found found = new Found(List.of(), List.of());
    private Loop.Timer timer = () -> {};

    private record Told(Placement placement, long atNs) {}

    /** @param mutual those of them that this router's history has passed over too, so that they also stop */
    private record Found(List<Integer> all, List<Integer> mutual) {}

    /** @param onChange runs on the loop */
    Rivals(Loop loop, Supplier<Placement> own, IntPredicate linked, Runnable onChange) {
        this.loop = loop;
        this.own = own;
        this.linked = linked;
        this.onChange = onChange;
    }

    /**
     * Empty if the shard's replica may run. Shard 0 runs until it has decided a placement that stops the other side too.
     * Any thread may call it.
     */
    public Optional<String> waitingFor(int shard) {
        return Optional.of(shard == 0 ? found.mutual : found.all)
                .filter(routers -> !routers.isEmpty())
                .map(routers -> NextStep.after(
                        "an operator; since a restore, routers " + routers
                                + " have gone on with another history than this router's",
                        NextStep.CHOOSE_A_HISTORY));
    }

    /** Any thread may call it. */
    public boolean any() {
        return !found.all.isEmpty();
    }

    void told(int router, Placement placement) {
        told.put(router, new Told(placement, loop.nowNs()));
        check();
    }

    /** Call it when this router's own placement has changed. */
    void check() {
        told.replaceAll((router, last) -> linked.test(router) ? new Told(last.placement, loop.nowNs()) : last);
        told.values().removeIf(last -> loop.nowNs() - last.atNs > SILENCE_MAX_NS);
        Found before = found;
        Placement now = own.get();
        found = new Found(thatTold(theirs -> now.isPassedOverBy(theirs) || now.rivals(theirs)), thatTold(now::rivals));
        timer.cancel();
        if (!found.all.isEmpty()) {
            timer = loop.schedule(CHECK_EVERY_NS, this::check);
        }
        if (!found.equals(before)) {
            onChange.run();
        }
    }

    private List<Integer> thatTold(Predicate<Placement> test) {
        return told.entrySet().stream()
                .filter(each -> test.test(each.getValue().placement))
                .map(Map.Entry::getKey)
                .toList();
    }
}
