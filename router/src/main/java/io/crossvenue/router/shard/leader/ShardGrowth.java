package io.crossvenue.router.shard.leader;

import io.crossvenue.replication.Placement;
import io.crossvenue.router.call.Notice;
import java.util.function.Consumer;

/** What a leader needs from the rest of the cluster when shards are added. Any thread may call it, and answers come on any. */
public interface ShardGrowth {

    Placement placement();

    /** See {@link io.crossvenue.replication.peer.ShardBound#most}. */
    int maxShards();

    /** Asks for a placement with so many shards, and does not say how it went. */
    void addShards(int total);

    /** Gives shard 0's briefing for that added shard, or nothing if it does not answer. */
    void briefing(int shard, Consumer<Notice.Briefing> answer);
}
