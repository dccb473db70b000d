package io.crossvenue.replication.placement;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Lineage;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.Generations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the placement in shard 0's log and snapshots, unseen by that shard's state machine. Of the revisions that were
 * made from one version, only the first to commit counts.
 */
public final class PlacementLog implements StateMachine {
    private static final long HELD_BACK_NS = TimeUnit.SECONDS.toNanos(2);

    private final StateMachine machine;
    private final Loop loop;
    private final BooleanSupplier passedOver;
    private final LongSupplier wallMicros;
    private final Supplier<Placement> stored;
    private final Consumer<Placement> onDecided;
    private @Nullable Replica replica;
    private @Nullable Placement decided;
    private long leadingTerm;
    private boolean heldBack;
    private long proposedBase = -1;

    /** A version from before a possible restore, which was found only in the log. No router had acted on it. */
    private long belatedVersion = -1;

    PlacementLog(
            StateMachine machine,
            Loop loop,
            BooleanSupplier passedOver,
            LongSupplier wallMicros,
            Supplier<Placement> stored,
            Consumer<Placement> onDecided) {
        this.machine = machine;
        this.loop = loop;
        this.passedOver = passedOver;
        this.wallMicros = wallMicros;
        this.stored = stored;
        this.onDecided = onDecided;
    }

    void runOn(Replica started) {
        replica = started;
    }

    /** Does nothing unless the replica leads. */
    void propose(PlacementFormat.Revision revision) {
        if (leadingTerm > 0 && revision.base() > proposedBase && isCurrent(revision)) {
            proposedBase = revision.base();
            Objects.requireNonNull(replica).propose(leadingTerm, PlacementFormat.encode(revision));
        }
    }

    /**
     * After a start that may have been a restore, some disk may hold a later placement, of the history that was given up.
     * The present one is decided again, so that its version is the higher.
     *
     * <p>A belated version is left out of the lineage. The history that was given up may never have committed it, and would
     * then seem to have gone on after this one began.
     */
    private void renewAfterARestore() {
        Placement onDisk = stored.get();
        Placement now = decided != null && decided.version() > onDisk.version() ? decided : onDisk;
        if (heldBack || mayBeRestoredSince(now.version())) {
            Lineage renewed = now.lineage().without(belatedVersion).then(now.nextVersion(wallMicros.getAsLong()));
            propose(new PlacementFormat.Revision(now.version(), new Placement(renewed, now.routers(), now.shards())));
        }
    }

    private boolean mayBeRestoredSince(long version) {
        return replica != null
                && replica.lossWarnings().stream()
                        .anyMatch(warning -> Generations.millisOf(warning.serial()) > version);
    }

    @Override
    public void apply(long term, byte[] entry) {
        PlacementFormat.Revision revision = PlacementFormat.next(ByteBuffer.wrap(entry));
        if (revision == null) {
            machine.apply(term, entry);
        } else if (isCurrent(revision)) {
            long version = revision.placement().version();
            belatedVersion = version > stored.get().version() && mayBeRestoredSince(version) ? version : -1;
            decide(revision.placement());
        }
    }

    @Override
    public Supplier<byte[]> snapshot() {
        Supplier<byte[]> state = machine.snapshot();
        if (decided == null) {
            return state;
        }
        byte[] placement = PlacementFormat.encode(decided);
        return () -> {
            byte[] rest = state.get();
            return BinaryFields.write(
                    placement.length + rest.length, to -> to.put(placement).put(rest));
        };
    }

    @Override
    public void restore(byte[] snapshot) {
        ByteBuffer from = ByteBuffer.wrap(snapshot);
        PlacementFormat.Revision revision = PlacementFormat.next(from);
        if (revision == null) {
            decided = null;
            machine.restore(snapshot);
        } else {
            decide(revision.placement());
            machine.restore(Arrays.copyOfRange(snapshot, from.position(), snapshot.length));
        }
    }

    /** A base can be newer than this log's placement, if the log was restored from a backup. */
    private boolean isCurrent(PlacementFormat.Revision revision) {
        return decided == null || revision.base() >= decided.version();
    }

    private void decide(Placement placement) {
        decided = placement;
        onDecided.accept(placement);
    }

    @Override
    public void startLeading(long term) {
        leadingTerm = term;
        proposedBase = -1;
        heldBack = passedOver.getAsBoolean();
        renewAfterARestore();
        if (heldBack) {
            // It leads only to decide the placement that stops both histories, and must not trade meanwhile.
            loop.schedule(HELD_BACK_NS, () -> Objects.requireNonNull(replica).stepDown(term));
        } else {
            machine.startLeading(term);
        }
    }

    @Override
    public void stopLeading() {
        leadingTerm = 0;
        if (!heldBack) {
            machine.stopLeading();
        }
    }

    @Override
    public String waitingFor() {
        return machine.waitingFor();
    }

    @Override
    public void mayLeadSoon() {
        machine.mayLeadSoon();
    }

    @Override
    public void lossWarningsChanged() {
        machine.lossWarningsChanged();
    }

    @Override
    public int fitness(int router) {
        return machine.fitness(router);
    }
}
