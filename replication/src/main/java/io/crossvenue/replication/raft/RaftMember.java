package io.crossvenue.replication.raft;

import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A router, as MicroRaft names it. */
record RaftMember(int router) implements RaftEndpoint {
    static int routerOf(@Nullable RaftEndpoint endpoint) {
        return endpoint instanceof RaftMember member ? member.router : -1;
    }

    @Override
    public Object getId() {
        return router;
    }
}
