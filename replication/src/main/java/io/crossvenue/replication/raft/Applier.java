package io.crossvenue.replication.raft;

import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.log.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Stands between MicroRaft and the state machine. MicroRaft swallows what a state machine throws, and cannot be called
 * back while it works, so each call is queued here and made once MicroRaft has returned.
 */
final class Applier implements io.microraft.statemachine.StateMachine {
    private final StateMachine machine;
    private final BiConsumer<Position, Supplier<byte[]>> snapshots;
    private final IntSupplier term;
    private final Deque<Runnable> queue = new ArrayDeque<>();
    private long appliedIndex;
    private int appliedTerm;
    private long appliedBytes;
    private long appliedBytesAtSnapshot;

    Applier(
            StateMachine machine,
            Position restored,
            BiConsumer<Position, Supplier<byte[]>> snapshots,
            IntSupplier term) {
        this.machine = machine;
        this.snapshots = snapshots;
        this.term = term;
        moveTo(restored);
    }

    Position applied() {
        return new Position(appliedTerm, appliedIndex);
    }

    long appliedBytes() {
        return appliedBytes;
    }

    long bytesSinceSnapshot() {
        return appliedBytes - appliedBytesAtSnapshot;
    }

    /** Makes the next queued call. Returns false if there is none. */
    boolean runNext() {
        Runnable next = queue.poll();
        if (next != null) {
            next.run();
        }
        return next != null;
    }

    void restore(Snapshot snapshot) {
        queue.add(() -> {
            machine.restore(snapshot.state());
            moveTo(snapshot.position());
            appliedBytesAtSnapshot = appliedBytes;
        });
    }

    /** The operation is a committed entry, or the task of a confirmed read. */
    @Override
    public Object runOperation(long index, Object operation) {
        queue.add(operation instanceof RaftEntry entry ? () -> apply(index, entry) : (Runnable) operation);
        return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        queue.add(() -> {
            appliedBytesAtSnapshot = appliedBytes;
            snapshots.accept(applied(), machine.snapshot());
        });
    }

    /** The state comes through {@link #restore}. */
    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return new RaftEntry(term.getAsInt(), new byte[0]);
    }

    private void apply(long index, RaftEntry entry) {
        appliedIndex = index;
        appliedTerm = entry.term();
        appliedBytes += entry.length();
        if (entry.length() > 0) {
            machine.apply(entry.term(), entry.bytes());
        }
    }

    private void moveTo(Position position) {
        appliedIndex = position.index();
        appliedTerm = position.term();
    }
}
