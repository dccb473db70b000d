package io.crossvenue.router.loss;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange.BreachLossLimit;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.DeskWatchers;
import io.crossvenue.router.front.ClusterFront;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once a second, adds up what the shards' leaders say of each limited trader's loss. Every router does so, so that no lost
 * router takes with it what is known of a shard which is away.
 */
public final class LossWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LossWatch.class);
    private static final long SECOND_MICROS = 1_000_000;
    /** A shard that has not answered by then counts as it last did. */
    private static final long PATIENCE_NS = 500 * Time.MILLIS;
    /** How long the other routers have to tell of a later reading of such a shard. */
    private static final long OTHERS_NS = 250 * Time.MILLIS;
    /** A gain on a shard that has yet to answer may make up for a loss on another, so a new limit waits so many checks for it. */
    private static final int FIRST_CHECKS = 5;

    private final Host host;
    private final Loop loop;
    private final LongSupplier clockMicros;
    private final Supplier<ClusterFront> front;
    private final LossFile file;
    private final LastReadings readings;
    private final LossSaver saver;
    /** By shard. No second reading begins beside one that is slow. */
    private final Map<Integer, CompletableFuture<?>> asked = new HashMap<>();
    /** The desks of the last checks, oldest first. */
    private final Deque<Desk> checked = new ArrayDeque<>(Collections.nCopies(FIRST_CHECKS, Desk.EMPTY));

    private Desk desk = Desk.EMPTY;
    private boolean anyLimited;
    /** Then the last check has already waited. */
    private boolean anyAway;

    private String unknownZone = "";
    private int self;

    /** The front is asked for only once some trader has a limit. Call it from outside any loop. */
    public LossWatch(Host host, Path dataDir, Loop loop, LongSupplier clockMicros, Supplier<ClusterFront> front) {
        this.host = host;
        this.loop = loop;
        this.clockMicros = clockMicros;
        this.front = front;
        file = new LossFile(host, dataDir);
        readings = new LastReadings(file.load());
        saver = new LossSaver(loop, front);
    }

    public void link(Peers peers, int router) {
        self = router;
        readings.link(peers, loop, router);
        tick();
    }

    public void deskHeard(Desk newer) {
        if (newer.limits().dailyLossMicros() != 0
                || newer.tradersChangedSince(desk).stream().anyMatch(trader -> newer.dailyLossOf(trader) != 0)) {
            var unused = front.get(); // So that it has linked by the first check.
        }
        desk = newer;
    }

    /** All routers ask on the second, so that every shard is read at about the same moment. A timer may fire a little early. */
    private void tick() {
        long earlyMicros = SECOND_MICROS / 10;
        long sinceMicros = (clockMicros.getAsLong() + earlyMicros) % SECOND_MICROS - earlyMicros;
        loop.schedule((SECOND_MICROS - sinceMicros) * 1_000, this::tick);
        DeskWatchers.run(host, this::check);
    }

    private void check() {
        if (!desk.hasSameTradersAs(checked.getLast())
                || !desk.limits().equals(checked.getLast().limits())) {
            anyLimited = desk.traders().stream().anyMatch(trader -> desk.dailyLossOf(trader) != 0);
        }
        checked.add(desk);
        Desk earlier = checked.remove();
        if (anyLimited) {
            read(desk, earlier);
        } else if (!asked.isEmpty()) {
            // A reading that nobody renews is soon not its shard's last word.
            asked.clear();
            readings.forgetLosses();
            file.save(readings.all());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A shard's failure leaves its last answer standing.
    private void read(Desk asOf, Desk earlier) {
        int shards = front.get().shards().count();
        List<Reading> fresh = new ArrayList<>();
        Runnable judgeSome = () -> DeskWatchers.run(host, () -> judge(fresh, asOf, earlier));
        CompletableFuture<Void> overdue = new CompletableFuture<>();
        overdue.thenRun(judgeSome);
        Loop.Timer patience = loop.schedule(anyAway ? 0 : PATIENCE_NS, () -> {
            anyAway = true;
            readings.askOthers();
            loop.schedule(OTHERS_NS, () -> overdue.complete(null));
        });
        IntStream.range(0, shards)
                .filter(shard -> !asked.containsKey(shard) || asked.get(shard).isDone())
                .forEach(shard -> asked.put(
                        shard, readPages(shard, "", clockMicros.getAsLong()).thenAccept(reading -> {
                            readings.read(shard, reading);
                            fresh.add(reading);
                            if (fresh.size() == shards) {
                                patience.cancel();
                                anyAway = false;
                                DeskWatchers.run(host, () -> judge(fresh, asOf, asOf));
                            } else if (overdue.isDone()) {
                                judgeSome.run();
                            }
                        })));
    }

    private CompletableFuture<Reading> readPages(int shard, String after, long atMicros) {
        return front.get().losses(shard, after).thenCompose(page -> {
            Reading first = new Reading(atMicros, page.dayMicros(), page.revision(), page.micros());
            return page.next().isEmpty()
                    ? CompletableFuture.completedFuture(first)
                    : readPages(shard, page.next(), atMicros).thenApply(first::followedBy);
        });
    }

    /**
     * @param asOf the desk when the shards were asked
     * @param earlier only traders who had a limit in both are judged, since shards tell of no others
     */
    private void judge(List<Reading> fresh, Desk asOf, Desk earlier) {
        file.save(readings.all());
        Desk now = front.get().desk();
        long nowMicros = clockMicros.getAsLong();
        OptionalLong day = dayOf(now, nowMicros);
        // A router that has just started hears old revisions first, whose limits may since have been raised.
        if (day.isEmpty()
                || fresh.isEmpty()
                || fresh.stream()
                        .anyMatch(each -> each.revision() > now.revision() || each.revision() < asOf.revision())) {
            return;
        }
        Map<String, Long> sums = new HashMap<>();
        for (Reading reading : readings.all().values()) {
            boolean isFresh = fresh.stream().anyMatch(each -> each.atMicros() <= reading.atMicros());
            reading.micros().forEach((name, micros) -> {
                Trader trader = now.trader(name);
                if (trader != null
                        && reading.dayMicros() == day.getAsLong()
                        && (isFresh || reading.atMicros() > trader.lossCount().liftedAtMicros())) {
                    sums.merge(name, micros, Long::sum);
                }
            });
        }
        List<BreachLossLimit> found = new ArrayList<>();
        sums.forEach((name, micros) -> {
            Trader before = asOf.trader(name);
            long limitMicros = now.dailyLossOf(now.trader(name));
            if (before != null
                    && limitMicros != 0
                    && micros > limitMicros
                    && asOf.dailyLossOf(before) != 0
                    && earlier.dailyLossOf(earlier.trader(name)) != 0) {
                // It does nothing if a breach has been lifted since the shards were asked.
                found.add(new BreachLossLimit(name, before.lossCount().breached(nowMicros, micros)));
            }
        });
        // Every router finds the same ones. If they are many, each begins with others.
        Collections.rotate(found, found.size() * self / 3);
        saver.save(found);
    }

    /** Empty just before the next day, which some shards may have begun. */
    private OptionalLong dayOf(Desk now, long nowMicros) {
        TradingDay day = now.limits().day();
        try {
            long startMicros = TradingDays.start(now, nowMicros);
            return startMicros == TradingDays.start(now, nowMicros + SECOND_MICROS)
                    ? OptionalLong.of(startMicros)
                    : OptionalLong.empty();
        } catch (DateTimeException lacking) {
            if (!unknownZone.equals(day.zone())) {
                unknownZone = day.zone();
                LOG.error("ALERT: {}", TradingDays.whyUnknown(now, "this router"));
            }
            return OptionalLong.empty();
        }
    }
}
