package io.crossvenue.replication.peer;

import io.crossvenue.replication.Membership;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The most shards that the cluster may have, by the routers' files. A backup or a stopped router has an old placement, so whatever
 * must reach every shard goes by this. That is safe because no shard is added until each router's file allows it. Any thread may
 * call the public methods.
 */
public final class ShardBound {
    private static final int FRAME_BYTES = Integer.BYTES;

    private final Membership membership;
    private final CurrentPlacement placement;

    /** By router. The word of one that has stopped still stands. */
    private final Map<Integer, Integer> stated = new ConcurrentHashMap<>();

    ShardBound(Membership membership, CurrentPlacement placement) {
        this.membership = membership;
        this.placement = placement;
        stated.put(membership.self(), membership.maxShards());
    }

    /** The highest number that any router has stated, since a restore may have brought back this one's old file too. */
    public int most() {
        return Math.max(
                Collections.max(stated.values()), placement.get().shards().size());
    }

    /** Throws an {@link IllegalArgumentException} unless every router is known to allow so many shards. */
    public void requireRoomFor(int total) {
        for (int router : placement.get().inUse()) {
            Integer allowed = stated.get(router);
            if (allowed == null) {
                throw new IllegalArgumentException("router " + router + " is away, and its file may not allow " + total
                        + " shards. Next: start it with 'maxShards: " + total + "' or more, or retire it");
            } else if (allowed < total) {
                throw new IllegalArgumentException("the maxShards in router " + router + "'s file is " + allowed
                        + ". Next: write 'maxShards: " + total
                        + "' in every router's file, and restart the routers one at a time");
            }
        }
    }

    /** Throws an {@link IllegalArgumentException} if this router's file leaves out a shard that it knows of. */
    public void requireCoversPlacement() {
        int count = placement.get().shards().size();
        if (count > membership.maxShards()) {
            throw new IllegalArgumentException("this cluster has " + count + " shards, and its file allows "
                    + membership.maxShards()
                    + ", so a restore or a pull could miss the others. Next: write 'maxShards: "
                    + count + "' in every router's file");
        }
    }

    byte[] frame() {
        return ByteBuffer.allocate(FRAME_BYTES).putInt(membership.maxShards()).array();
    }

    /** Returns false if that is no {@link #frame}. */
    boolean heard(int router, byte[] frame) {
        if (frame.length != FRAME_BYTES) {
            return false;
        }
        int ceiling = membership.shards() + Membership.ADDED_SHARDS_MAX;
        stated.put(router, Math.min(ByteBuffer.wrap(frame).getInt(), ceiling));
        return true;
    }
}
