package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.OrderImage;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.peer.CurrentPlacement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.call.Inbox;
import io.crossvenue.router.shard.desk.DeskSource;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this replica's ledger with the others' at the same places in the log: after the first entry of each second by
 * the log's own times, and at the log's end while it is idle. A replica that differs from a majority leaves Raft, gives up
 * its archive and recovers. An order can finish and leave the ledger between two such places, so what went to the archive
 * in between is compared too. The hashing is done on a worker, which is safe because orders and desks are immutable.
 */
final class StateCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StateCheck.class);
    private static final long SECOND_MICROS = 1_000_000;
    private static final long IDLE_NS = 1_000 * Time.MILLIS;
    private static final int POINTS_KEPT = 32;

    private final RouterContext context;
    private final Loop loop;
    private final Replica replica;
    private final Archive archive;
    private final DeskSource deskSource;
    private final int shard;
    private final CurrentPlacement placement;
    private final Executor worker;
    private final Set<Link> listeners = new LinkedHashSet<>();
    private final NavigableMap<Long, Point> own = new TreeMap<>();
    private final Map<Integer, NavigableMap<Long, Point>> others = new LinkedHashMap<>();
    private Ledger ledger;
    private StateHash hash = new StateHash();
    private long endedSum;
    private long firstIndex;
    private long lastSecond;
    private long indexAtTick;
    private boolean hashing;
    private boolean warned;
    private boolean diverged;

    /**
     * The hash of a replica's ledger once it had applied this index.
     *
     * @param endedSum a running sum of the hashes of finished orders, of which only differences mean anything
     * @param firstIndex of its first point since its ledger was replaced. The sum has missed no order since then.
     */
    record Point(long index, long hash, long endedSum, long firstIndex) {}

    StateCheck(
            RouterContext context,
            Loop loop,
            Replica replica,
            Archive archive,
            Peers peers,
            DeskSource deskSource,
            Ledger ledger) {
        this.deskSource = deskSource;
        this.context = context;
        this.loop = loop;
        this.replica = replica;
        this.archive = archive;
        this.ledger = ledger;
        shard = ledger.ids().shard();
        placement = peers.placement();
        worker = context.host().newWorker("hash-" + shard);
        String service = "hashes-" + shard;
        peers.serve(service, loop, Listener::new);
        int self = context.settings().membership().self();
        peers.keepLinked(now -> now.peersOf(shard, self), service, loop, router -> new Source());
        loop.schedule(IDLE_NS, this::tick);
    }

    /** Whether the ledger is known to be wrong. */
    boolean diverged() {
        return diverged;
    }

    void restored(Ledger restored) {
        ledger = restored;
        diverged = false;
        hash = new StateHash();
        own.clear();
        endedSum = 0;
    }

    void applied(long atMicros, List<PackedOrder> ended) {
        for (PackedOrder order : ended) {
            endedSum += StateHash.ofBytes(order.bytes(), 0, order.bytes().length);
        }
        if (atMicros / SECOND_MICROS != lastSecond) {
            lastSecond = atMicros / SECOND_MICROS;
            measure(replica.status().appliedIndex());
        }
    }

    private int replicas() {
        return placement.get().replicasOf(shard).size();
    }

    private void tick() {
        long index = replica.status().appliedIndex();
        if (index == indexAtTick && !own.containsKey(index)) {
            measure(index);
        }
        indexAtTick = index;
        loop.schedule(IDLE_NS, this::tick);
    }

    /** A point that comes while the worker is busy is left out, as during a replay. */
    private void measure(long index) {
        if (hashing || index == 0 || replicas() == 1) {
            return;
        }
        hashing = true;
        StateHash running = hash;
        OrderImage orders = ledger.orders().image();
        Desk desk = ledger.desk();
        LedgerState rest = ledger.smallParts();
        long ended = endedSum;
        firstIndex = own.isEmpty() ? index : firstIndex;
        long first = firstIndex;
        worker.execute(() -> {
            Point point = new Point(index, running.update(orders, desk, rest), ended, first);
            loop.execute(() -> {
                hashing = false;
                if (running.equals(hash)) {
                    keep(own, point);
                    List.copyOf(listeners).forEach(link -> link.send(Codec.encode(point)));
                    judge(index);
                }
            });
        });
    }

    private static void keep(NavigableMap<Long, Point> points, Point point) {
        points.put(point.index, point);
        if (points.size() > POINTS_KEPT) {
            points.pollFirstEntry();
        }
    }

    private void judge(long index) {
        Point mine = own.get(index);
        if (mine == null) {
            return;
        }
        Map<Long, Long> inLedger = dissent(index, (points, theirs) -> theirs.hash - mine.hash);
        Map<Long, Long> inArchive = dissent(index, (points, theirs) -> endedDifference(points, theirs, mine));
        if (Stream.concat(inLedger.values().stream(), inArchive.values().stream())
                .anyMatch(alike -> alike > replicas() / 2)) {
            LOG.error("ALERT on shard {}: this replica's state differs from a majority's at index {}", shard, index);
            context.host().count(RouterEvent.STATE_DIFFERED);
            restored(ledger); // Nothing that was measured so far may start a second recovery.
            diverged = true;
            deskSource.disown();
            archive.distrust();
            replica.rebuild("its state differs from that of a majority");
        } else if (!(inLedger.isEmpty() && inArchive.isEmpty()) && !warned) {
            warned = true;
            LOG.warn("Shard {}: another replica's state differs from this one's at index {}", shard, index);
        }
    }

    /** How many of the others differ from this replica by each amount. */
    private Map<Long, Long> dissent(long index, BiFunction<NavigableMap<Long, Point>, Point, Long> difference) {
        return others.values().stream()
                .filter(points -> points.containsKey(index))
                .map(points -> difference.apply(points, points.get(index)))
                .filter(amount -> amount != 0)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    /** Between the earliest place that both have measured and this one. */
    private long endedDifference(NavigableMap<Long, Point> points, Point theirs, Point mine) {
        for (Point theirFirst : points.headMap(theirs.index).values()) {
            Point myFirst = own.get(theirFirst.index);
            if (myFirst != null) {
                return (theirs.endedSum - theirFirst.endedSum) - (mine.endedSum - myFirst.endedSum);
            }
        }
        return 0;
    }

    /** Another replica, which hears this one's points. */
    private final class Listener extends Inbox<Point> {
        Listener() {
            super(Point.class);
        }

        @Override
        protected void linked(Link link) {
            listeners.add(link);
            own.values().forEach(point -> link.send(Codec.encode(point)));
        }

        @Override
        protected void received(Link link, Point point) {}

        @Override
        protected void unlinked(Link link) {
            listeners.remove(link);
        }
    }

    /** Another replica, whose points this one hears. */
    private final class Source extends Inbox<Point> {
        Source() {
            super(Point.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, Point point) {
            NavigableMap<Long, Point> points = others.computeIfAbsent(link.router(), router -> new TreeMap<>());
            points.tailMap(point.index).clear(); // It has gone back, so what it said of later places is void.
            points.headMap(point.firstIndex).clear();
            keep(points, point);
            judge(point.index);
        }

        @Override
        protected void unlinked(Link link) {
            others.remove(link.router());
        }
    }
}
