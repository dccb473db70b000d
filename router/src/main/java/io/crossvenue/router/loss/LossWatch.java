package io.crossvenue.router.loss;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.front.ClusterFront;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks each limited trader's loss once a second, and reads the other traders' profits once a day, in case they get a
 * limit. Every router does so, so that no lost router takes with it what is known of a shard which is away.
 */
public final class LossWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LossWatch.class);
    private static final long EVERY_NS = 1_000 * Time.MILLIS;
    private static final long MINUTE_MICROS = 60_000_000;
    private static final long RETRY_NS = 20 * Time.MILLIS;
    /** A shard that has not answered by then counts as it last did. */
    private static final long PATIENCE_NS = 500 * Time.MILLIS;
    /** How long the other routers have to tell of a later reading of such a shard. */
    private static final long OTHERS_NS = 250 * Time.MILLIS;
    /** A gain on a shard that is still starting may make up for a loss on another, so a first answer is awaited for longer. */
    private static final long FIRST_PATIENCE_NS = 5_000 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<Placement> placement;
    private final Supplier<ClusterFront> front;
    private final List<ShardProfits> shards = new ArrayList<>();
    private final LossFile file;
    private final LastReadings readings;
    private final LossSaver saver;
    private Desk desk = Desk.EMPTY;
    private List<String> watched = List.of();
    /** The day for which they were listed, or 0 if the desk has changed since. */
    private long listedDayMicros;

    private Loop.@Nullable Timer next;
    private long watchingSinceNs;
    private long watchedFromMicros;
    private boolean checking;

    /** The front is asked for only once some trader is watched. Call it from outside any loop. */
    public LossWatch(Host host, Path dataDir, Loop loop, Supplier<Placement> placement, Supplier<ClusterFront> front) {
        this.loop = loop;
        this.placement = placement;
        this.front = front;
        file = new LossFile(host, dataDir);
        LossFile.Contents saved = file.load();
        readings = new LastReadings(saved.readings());
        saver = new LossSaver(front, saved.unsaved());
    }

    public void link(Peers peers, int self) {
        readings.link(peers, loop, self);
    }

    /** A new limit, or a lifted breach, must have its count's start read before the trader's next fill. */
    public void deskHeard(Desk newer) {
        boolean same = newer.hasSameTradersAs(desk) && newer.limits().equals(desk.limits());
        desk = newer;
        if (!same) {
            listedDayMicros = 0;
            if (!checking) {
                checkIn(0);
            }
        }
    }

    private void checkIn(long delayNs) {
        if (next != null) {
            next.cancel();
        }
        next = loop.schedule(delayNs, this::check);
    }

    private void check() {
        String zone = desk.limits().day().zone();
        if (!ZoneId.getAvailableZoneIds().contains(zone)) {
            LOG.error("ALERT: this router's JDK lacks the time zone {}, so it checks no daily loss", zone);
            checkIn(MINUTE_MICROS * 1_000);
            return;
        }
        LossRule rule = LossRule.at(loop.wallMicros(), desk);
        if (rule.dayMicros() != listedDayMicros) {
            listedDayMicros = rule.dayMicros();
            watched = desk.traders().stream()
                    .filter(trader -> !trader.broker())
                    .filter(trader -> desk.limitsOf(trader.name()).dailyLossMicros() != 0
                            || !rule.hasOpeningFigures(trader.loss()))
                    .map(Trader::name)
                    .toList();
        }
        if (watched.isEmpty()) {
            stopWatching();
            // Days begin on the minute.
            checkIn((MINUTE_MICROS - rule.nowMicros() % MINUTE_MICROS) * 1_000);
        } else {
            read();
        }
    }

    /** A reading that nobody renews is soon not its shard's last word, and would count old losses if that shard were away. */
    private void stopWatching() {
        if (!shards.isEmpty()) {
            shards.clear();
            readings.forgetProfits();
            file.save(new LossFile.Contents(readings.all(), List.of()));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A shard's failure leaves its last answer standing.
    private void read() {
        long beganNs = loop.nowNs();
        long nowMicros = front.get().clockMicros();
        if (shards.isEmpty()) {
            watchingSinceNs = beganNs;
            watchedFromMicros = nowMicros;
        }
        for (int number = shards.size(); number < placement.get().shards().size(); number++) {
            int shard = number;
            shards.add(new ShardProfits(traders -> front.get().profits(shard, traders)));
        }
        checking = true;
        Desk asOf = desk;
        List<String> traders = watched;
        CompletableFuture<Boolean> read = new CompletableFuture<>();
        Loop.Timer patience = loop.schedule(PATIENCE_NS, () -> read.complete(false));
        CompletableFuture.allOf(shards.stream()
                        .map(shard -> shard.refresh(traders, nowMicros))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((all, failure) -> read.complete(failure == null));
        read.thenAccept(whole -> loop.execute(() -> {
            patience.cancel();
            takeReadings();
            if (whole) {
                finish(asOf, traders, beganNs);
            } else {
                readings.askOthers();
                if (loop.nowNs() - watchingSinceNs >= FIRST_PATIENCE_NS) {
                    loop.schedule(OTHERS_NS, () -> finish(asOf, traders, beganNs));
                } else {
                    checkAgainIn(RETRY_NS);
                }
            }
        }));
    }

    private void takeReadings() {
        for (int shard = 0; shard < shards.size(); shard++) {
            Reading reading = shards.get(shard).take();
            if (reading != null) {
                readings.read(shard, reading);
            }
        }
    }

    private void finish(Desk asOf, List<String> traders, long beganNs) {
        // A router that has just started hears old revisions first, whose limits may since have been raised.
        if (hasLimitsOf(asOf, traders)) {
            judge(asOf, traders);
        }
        checkAgainIn(Math.max(RETRY_NS, beganNs + EVERY_NS - loop.nowNs()));
    }

    private boolean hasLimitsOf(Desk earlier, List<String> traders) {
        return desk.limits().day().equals(earlier.limits().day())
                && traders.stream()
                        .allMatch(name -> desk.limitsOf(name).dailyLossMicros()
                                == earlier.limitsOf(name).dailyLossMicros());
    }

    private void checkAgainIn(long delayNs) {
        checking = false;
        checkIn(listedDayMicros == 0 ? 0 : delayNs);
    }

    /** Against the desk from before the reading, so that no count starts from profits that are older than it is. */
    private void judge(Desk asOf, List<String> traders) {
        LossRule rule = LossRule.at(front.get().clockMicros(), asOf);
        List<LossCount.Step> steps = new ArrayList<>();
        for (String name : traders) {
            LossCount saved = Objects.requireNonNull(asOf.trader(name)).loss();
            LossCount latest = saver.latest(name, saved);
            List<LossRule.@Nullable Profit> profits = new ArrayList<>();
            for (int shard = 0; shard < shards.size(); shard++) {
                Reading reading = readings.of(shard);
                profits.add(reading == null ? null : reading.of(name));
            }
            LossCount count = rule.next(latest, asOf.limitsOf(name).dailyLossMicros(), profits, watchedFromMicros);
            if (!count.equals(saved)) {
                steps.add(new LossCount.Step(name, saved, count));
            }
        }
        saver.save(steps);
        file.save(new LossFile.Contents(readings.all(), steps));
    }
}
