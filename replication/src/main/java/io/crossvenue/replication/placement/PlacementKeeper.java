package io.crossvenue.replication.placement;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Lineage;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.ShardBound;
import io.crossvenue.replication.placement.PlacementFormat.Revision;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads placements, proposals and reports over the presence links, and has shard 0's leader take each step of a move.
 * A router acts on a placement only once it is on its disk. Any thread may call the public methods.
 */
public final class PlacementKeeper {
    /** How often a router reports on a shard that is moving. */
    public static final long REPORT_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final Logger LOG = LoggerFactory.getLogger(PlacementKeeper.class);
    private static final long REPORT_LASTS_NS = 3 * REPORT_EVERY_NS;
    private static final int PROPOSALS_MAX = 25;

    private final Loop loop;
    private final PeerPort port;
    private final int self;
    private final BiConsumer<Placement, Runnable> store;
    private final Map<List<Integer>, Heard> reports = new HashMap<>();
    private final Rivals rivals;
    private volatile Consumer<Revision> proposer = revision -> {};
    private volatile LongSupplier clock;
    private @Nullable Placement newestHeard;
    private boolean stepPlanned;

    private record Heard(MoveReport report, long atNs) {}

    /** A placement, and what each of its shards waits for. That is empty for one at rest. */
    public record Progress(Placement placement, List<String> waitingFor) {}

    /**
     * @param loop the peer port's
     * @param store syncs a placement, and then runs the task on that loop
     * @param onRivals told when the {@link #rivals} have changed
     */
    public PlacementKeeper(
            Loop loop, PeerPort port, int self, BiConsumer<Placement, Runnable> store, Runnable onRivals) {
        this.loop = loop;
        this.port = port;
        this.self = self;
        this.store = store;
        clock = loop::wallMicros;
        rivals = new Rivals(loop, this::newest, port::hears, onRivals);
        port.onPresence(
                this::greet,
                this::received,
                (router, frame) -> compare(router, checked(PlacementFormat.next(ByteBuffer.wrap(frame)))));
    }

    public Rivals rivals() {
        return rivals;
    }

    /**
     * Versions are dated by this clock, which any thread may read. With one machine's, a fast one would put a version
     * above that of a later restore.
     */
    public void dateBy(LongSupplier agreedMicros) {
        clock = agreedMicros;
    }

    /** Starts shard 0's replica on a state machine that keeps the placement too. */
    public <T extends Replica> T join(Loop shardLoop, StateMachine machine, Function<StateMachine, T> start) {
        PlacementLog log = new PlacementLog(
                machine,
                shardLoop,
                rivals::any,
                () -> clock.getAsLong(),
                this::current,
                decided -> loop.execute(() -> hear(decided)));
        T replica = start.apply(log);
        log.runOn(replica);
        proposer = revision -> shardLoop.execute(() -> log.propose(revision));
        return replica;
    }

    /**
     * Completes once the command is part of a placement that was decided since. So even one that changes nothing leaves a
     * new version, by which older commands know that they were overtaken. It fails with what the command throws, or with a
     * {@link TimeoutException} if shard 0 has not decided; the command may then still take effect.
     */
    public CompletableFuture<Progress> change(UnaryOperator<Placement> command) {
        CompletableFuture<Progress> done = new CompletableFuture<>();
        loop.execute(() -> propose(command, nextVersion(), PROPOSALS_MAX, done));
        return done;
    }

    /** Whether the router runs, as far as this one can tell. */
    public boolean hears(int router) {
        return port.hears(router);
    }

    public ShardBound shardBound() {
        return port.shardBound();
    }

    public CompletableFuture<Progress> progress() {
        return CompletableFuture.supplyAsync(this::progressNow, loop);
    }

    /** Tells all routers. The task runs, on any thread, if the next step takes the shard from this one. */
    public void report(MoveReport own, Runnable ifLeavingNext) {
        loop.execute(() -> {
            port.tellAll(BinaryFields.write(MoveReport.BYTES, own::write));
            heard(self, own);
            if (steps().isLeavingNext(own.shard(), self)) {
                ifLeavingNext.run();
            }
        });
    }

    private void propose(
            UnaryOperator<Placement> command, long leastVersion, int proposalsLeft, CompletableFuture<Progress> done) {
        Placement wanted;
        try {
            wanted = command.apply(current());
        } catch (IllegalArgumentException e) {
            done.completeExceptionally(e);
            return;
        }
        if (wanted.equals(current()) && current().version() >= leastVersion) {
            done.complete(progressNow());
        } else if (proposalsLeft == PROPOSALS_MAX && current().lineage().isFull()) {
            done.completeExceptionally(new IllegalArgumentException(
                    "the placement has had " + Lineage.VERSIONS_MAX + " versions, which is all that a cluster keeps"));
        } else if (proposalsLeft == 0) {
            done.completeExceptionally(new TimeoutException("shard 0's leader has not recorded the change"));
        } else {
            Revision revision = Revision.of(wanted, nextVersion());
            port.tellAll(PlacementFormat.encode(revision));
            proposer.accept(revision);
            loop.schedule(REPORT_EVERY_NS, () -> propose(command, leastVersion, proposalsLeft - 1, done));
        }
    }

    private long nextVersion() {
        return current().nextVersion(clock.getAsLong());
    }

    private void greet(Link link) {
        link.send(PlacementFormat.encode(current()));
    }

    private void received(int router, byte[] frame) {
        Revision revision = PlacementFormat.next(ByteBuffer.wrap(frame));
        if (revision == null) {
            heard(router, BinaryFields.parse(ByteBuffer.wrap(frame), MoveReport::read));
            return;
        }
        Placement theirs = checked(revision);
        boolean isRival = theirs.rivals(newest()) || newest().outlives(theirs, self);
        if (revision.base() == theirs.version()) {
            if (!isRival) {
                port.toldPlacement(router, revision.base());
                hear(theirs);
            }
            compare(router, theirs);
        } else if (!isRival) {
            proposer.accept(revision);
        }
    }

    /** If a restore has passed over this history, a leader shows that it goes on too. */
    private void compare(int router, Placement theirs) {
        rivals.told(router, theirs);
        if (newest().isPassedOverBy(theirs) && !theirs.rivals(newest())) {
            proposer.accept(Revision.of(current(), nextVersion()));
        }
    }

    private Placement checked(@Nullable Revision revision) {
        if (revision == null
                || revision.placement().foundingShards() != current().foundingShards()) {
            throw new FormatException("that is no placement of this cluster's shards");
        }
        return revision.placement();
    }

    private void heard(int router, MoveReport report) {
        BinaryFields.require(
                report.shard() < current().shards().size() + Membership.ADDED_SHARDS_MAX, "the shard is unknown");
        reports.put(List.of(report.shard(), router), new Heard(report, loop.nowNs()));
        if (!stepPlanned && current().replicasOf(0).contains(self)) {
            stepPlanned = true;
            loop.schedule(REPORT_EVERY_NS / 2, this::step);
        }
    }

    private void step() {
        stepPlanned = false;
        long version = nextVersion();
        steps().next(version).ifPresent(next -> proposer.accept(Revision.of(next, version)));
    }

    private void hear(Placement decided) {
        if (decided.version() > newest().version()) {
            newestHeard = decided;
            rivals.check();
            store.accept(decided, () -> adopt(decided));
        }
    }

    private void adopt(Placement stored) {
        Placement before = current();
        if (stored.version() > before.version()) {
            IntStream.range(0, stored.shards().size())
                    .filter(shard -> !stored.replicasOf(shard).equals(before.replicasOf(shard)))
                    .forEach(shard -> LOG.info("Shard {} is now on routers {}", shard, stored.replicasOf(shard)));
            port.placement().set(stored);
            port.tellAll(PlacementFormat.encode(stored));
        }
    }

    private Progress progressNow() {
        MoveSteps steps = steps();
        return new Progress(
                current(),
                IntStream.range(0, current().shards().size())
                        .mapToObj(steps::waitingFor)
                        .toList());
    }

    private MoveSteps steps() {
        return new MoveSteps(current(), this::reportOf);
    }

    private @Nullable MoveReport reportOf(int shard, int router) {
        Heard heard = reports.get(List.of(shard, router));
        return heard == null || loop.nowNs() - heard.atNs > REPORT_LASTS_NS ? null : heard.report;
    }

    /** It may not be on the disk yet. */
    private Placement newest() {
        return newestHeard != null && newestHeard.version() > current().version() ? newestHeard : current();
    }

    private Placement current() {
        return port.placement().get();
    }
}
