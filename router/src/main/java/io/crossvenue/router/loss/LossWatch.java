package io.crossvenue.router.loss;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.router.front.ClusterFront;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks each limited trader's loss once a second. Every router with a replica of shard 0 does so, so that the loss of one
 * forgets nothing that is known of a shard which is away. While no trader has the limit, it does nothing.
 */
public final class LossWatch {
    private static final long EVERY_NS = 1_000 * Time.MILLIS;
    private static final long RETRY_NS = 20 * Time.MILLIS;
    /** A shard that has not answered by then counts as it last did. */
    private static final long PATIENCE_NS = 500 * Time.MILLIS;
    /** A gain on a shard that is still starting may make up for a loss on another, so a first answer is awaited for longer. */
    private static final long FIRST_PATIENCE_NS = 5_000 * Time.MILLIS;

    private final Loop loop;
    private final int self;
    private final Supplier<Placement> placement;
    private final Supplier<ClusterFront> front;
    private final List<ShardProfits> shards = new ArrayList<>();
    private Desk desk = Desk.EMPTY;
    private List<String> limited = List.of();
    private Loop.@Nullable Timer next;
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
    private long watchingSinceNs;
    private boolean checking;

    /** The front is asked for only once some trader has the limit. */
    public LossWatch(Loop loop, int self, Supplier<Placement> placement, Supplier<ClusterFront> front) {
        this.loop = loop;
        this.self = self;
        this.placement = placement;
        this.front = front;
    }

    /** A new limit, or a lifted breach, must have its count's start read before the trader's next fill. */
    public void deskHeard(Desk newer) {
        boolean same = newer.hasSameTradersAs(desk) && newer.limits().equals(desk.limits());
        desk = newer;
        if (!same) {
            limited = newer.traders().stream()
                    .filter(trader ->
                            !trader.broker() && newer.limitsOf(trader.name()).dailyLossMicros() != 0)
                    .map(Trader::name)
                    .toList();
            if (!checking && (next != null || !limited.isEmpty())) {
                checkIn(0);
            }
        }
    }

    private void checkIn(long delayNs) {
        if (next != null) {
            next.cancel();
        }
        next = limited.isEmpty() ? null : loop.schedule(delayNs, this::read);
        if (next == null) {
            shards.clear();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A shard's failure leaves its last answer standing.
    private void read() {
        if (!placement.get().replicasOf(0).contains(self)) {
            shards.clear();
            checkIn(EVERY_NS);
            return;
        }
        watchingSinceNs = shards.isEmpty() ? loop.nowNs() : watchingSinceNs;
        for (int number = shards.size(); number < placement.get().shards().size(); number++) {
            int shard = number;
            shards.add(new ShardProfits(traders -> front.get().profits(shard, traders)));
        }
        checking = true;
        Desk asOf = desk;
        List<String> traders = limited;
        CompletableFuture<Boolean> read = new CompletableFuture<>();
        Loop.Timer patience = loop.schedule(PATIENCE_NS, () -> read.complete(false));
        CompletableFuture.allOf(
                        shards.stream().map(shard -> shard.refresh(traders)).toArray(CompletableFuture<?>[]::new))
                .whenComplete((all, failure) -> read.complete(failure == null));
        read.thenAccept(whole -> loop.execute(() -> {
            patience.cancel();
            boolean judged = whole || loop.nowNs() - watchingSinceNs >= FIRST_PATIENCE_NS;
            if (judged) {
                judge(asOf, traders);
            }
            checking = false;
            checkIn(
                    desk.hasSameTradersAs(asOf) && desk.limits().equals(asOf.limits())
                            ? (judged ? EVERY_NS : RETRY_NS)
                            : 0);
        }));
    }

    /** Against the desk from before the reading, so that no count starts from profits that are older than it is. */
    private void judge(Desk asOf, List<String> traders) {
        LossRule rule = LossRule.at(
                front.get().clockMicros(),
                asOf.limits().day(),
                asOf.history().get(0).atMicros());
        List<LossCount.Step> steps = new ArrayList<>();
        for (String name : traders) {
            List<@Nullable Long> profits = new ArrayList<>();
            shards.forEach(shard -> profits.add(shard.of(name)));
            Trader trader = asOf.trader(name);
            LossCount before = trader == null ? null : trader.loss();
            LossCount after = rule.next(before, asOf.limitsOf(name).dailyLossMicros(), profits);
            if (!after.equals(before)) {
                steps.add(new LossCount.Step(name, before, after));
            }
        }
        if (!steps.isEmpty() && saving.isDone()) {
            saving = front.get().save(Revision.UPKEEP, new DeskChange.CountLosses(steps));
        }
    }
}
