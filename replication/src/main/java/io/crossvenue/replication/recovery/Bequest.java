package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.peer.PeerPort;
import java.util.function.Consumer;

/**
 * What a replica that was voting at a step of a move gives to the {@link Inheritance} of one rank. It is kept only in
 * memory, and goes only to the first process that asks. A later one may have forgotten what the first has promised since.
 */
public final class Bequest implements RecoveryResponder.Source {
    private final Consumer<Consumer<DurableState>> state;
    private long heir;

    private Bequest(Consumer<Consumer<DurableState>> state) {
        this.state = state;
    }

    /**
     * Call it once the group has its new routers.
     *
     * @param formerReplicas how many it had before
     * @param state tells the replica's state once that is synced
     */
    public static RecoveryResponder offer(
            ReplicaGroup group, PeerPort port, int formerReplicas, int rank, Consumer<Consumer<DurableState>> state) {
        return RecoveryResponder.serve(group, port, service(group, formerReplicas, rank), new Bequest(state));
    }

    /** Giver and heir must agree on whether the rank is new, since that decides how many givers it takes. */
    static String service(ReplicaGroup group, int formerReplicas, int rank) {
        return group.serviceOfEpoch("bequest-" + formerReplicas + "-" + rank);
    }

    @Override
    public void answer(int router, RecoveryRequest question, Consumer<DurableState> reply) {
        if (heir == 0) {
            heir = question.claim();
        }
        if (heir == question.claim()) {
            state.accept(reply);
        }
    }
}
