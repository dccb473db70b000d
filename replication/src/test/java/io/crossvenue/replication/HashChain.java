package io.crossvenue.replication;

import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * A state machine that chains a hash through its entries, and reports to a {@link Referee} all that it is told. Each
 * entry begins with its number among its term's proposals.
 */
final class HashChain implements StateMachine {
    private final Referee referee;
    private final int router;
    private final Loop loop;
    Replica replica;
    boolean gotReady;
    long count;
    long hash;
    long leadingTerm = -1;
    List<LossWarning> warningsAtTermStart = List.of();
    int unfitRouter = -1;
    int restores;
    private long lastTerm;
    private int lastNumber;
    private int proposed;

    HashChain(Referee referee, int router, Loop loop) {
        this.referee = referee;
        this.router = router;
        this.loop = loop;
    }

    boolean leads() {
        return leadingTerm >= 0;
    }

    void onLoop(Runnable task) {
        loop.execute(task);
    }

    void propose(int bytes) {
        onLoop(() -> {
            if (leads()) {
                replica.propose(
                        leadingTerm,
                        ByteBuffer.allocate(8 + bytes)
                                .putInt(++proposed)
                                .putInt(router)
                                .array());
            }
        });
    }

    /** A confirmed read must show every entry that any replica had applied when it was asked for. */
    void read() {
        onLoop(() -> {
            if (leads()) {
                long term = leadingTerm;
                long least = referee.count();
                replica.confirmLeader(term, () -> {
                    referee.check(leadingTerm == term, "a read ran after its term");
                    referee.check(count >= least, "a read was stale");
                    referee.reads++;
                });
            }
        });
    }

    @Override
    public void mayLeadSoon() {
        gotReady = true;
    }

    @Override
    public void apply(long term, byte[] entry) {
        int number = ByteBuffer.wrap(entry).getInt();
        referee.check(!leads() || term == leadingTerm, "a leader applied an entry of another term");
        referee.check(term >= lastTerm && number == (term == lastTerm ? lastNumber + 1 : 1), "proposals have a hole");
        lastTerm = term;
        lastNumber = number;
        hash = (hash * 31 + term) * 1_000_003 + Arrays.hashCode(entry);
        referee.applied(++count, hash);
    }

    @Override
    public Supplier<byte[]> snapshot() {
        byte[] state = ByteBuffer.allocate(28)
                .putLong(count)
                .putLong(hash)
                .putLong(lastTerm)
                .putInt(lastNumber)
                .array();
        return () -> Arrays.copyOf(state, referee.snapshotBytes);
    }

    @Override
    public void restore(byte[] snapshot) {
        referee.check(!leads(), "a leader was restored");
        ByteBuffer state = ByteBuffer.wrap(Arrays.copyOf(snapshot, 28));
        count = state.getLong();
        hash = state.getLong();
        lastTerm = state.getLong();
        lastNumber = state.getInt();
        restores++;
        if (count > 0) {
            referee.applied(count, hash);
        }
    }

    @Override
    public void startLeading(long term) {
        referee.check(!leads(), "leading began twice");
        referee.elected(term);
        leadingTerm = term;
        warningsAtTermStart = replica.lossWarnings();
        proposed = 0;
    }

    @Override
    public int fitness(int of) {
        return of == unfitRouter ? 0 : 1;
    }

    @Override
    public void stopLeading() {
        referee.check(leads(), "leading ended twice");
        leadingTerm = -1;
    }
}
