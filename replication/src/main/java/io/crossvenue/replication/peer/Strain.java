package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/**
 * How far each router has lately fallen behind its work. A router measures its own on the heartbeats' thread, and sends it
 * with each heartbeat. The others then bear that much more silence from it, since an election would only add to the load.
 *
 * <p>Strain grows while a shard's thread is late and still computing. A thread that is blocked earns none, and nor does a
 * process that is paused, so those are replaced as quickly as ever.
 */
public final class Strain {
    /** A thread that spins for ever is replaced after this long. */
    private static final long MAX_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(120);
    private static final long SHARED_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);
    /** A healthy router is late by less, even when its collector runs. */
    private static final long USUAL_LATENESS_NS = TimeUnit.MILLISECONDS.toNanos(20);
    /** More than this between two looks may have been a pause of the whole process. */
    private static final long LOOK_MAX_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Strain grows this much faster than the silence that it excuses, since the next stall is often longer. */
    private static final int MARGIN = 3;

    private final Map<Integer, Watch> shards = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> othersNs = new ConcurrentHashMap<>();
    private volatile long ownNs;
    private long lookedAtNs;

    /** The shard's thread has run Raft's timer, and should run it again after this long. */
    public void beat(int shard, Loop loop, long nextInNs) {
        long dueNs = loop.nowNs() + nextInNs;
        shards.computeIfAbsent(shard, unused -> new Watch(loop, dueNs)).dueNs = dueNs;
    }

    /** The shard's replica has left Raft. */
    public void forget(int shard) {
        shards.remove(shard);
    }

    public long ownNs() {
        return ownNs;
    }

    /** What the router said in its last heartbeat. */
    public long ofNs(int router) {
        return othersNs.getOrDefault(router, 0L);
    }

    /**
     * The part of a router's strain that excuses the silence of its whole process, which no backlog explains. It covers a
     * collector's pause. It covers a longer one only if this router is strained too, and so would lead no better.
     */
    long excusesProcessNs(int router) {
        return Math.min(ofNs(router), Math.max(PAUSE_NS, Math.min(ownNs, SHARED_PAUSE_NS)));
    }

    void heard(int router, long strainNs) {
        othersNs.put(router, Math.min(strainNs, MAX_NS));
    }

    /** Call it before each heartbeat. That thread has next to no work, so if it is late itself, the machine is full. */
    void look(long nowNs, long everyNs) {
        long ownLateNs = nowNs - lookedAtNs - everyNs - USUAL_LATENESS_NS;
        long lateNs = ownLateNs > LOOK_MAX_NS ? 0 : Math.max(0, ownLateNs);
        for (Watch shard : shards.values()) {
            lateNs = Math.max(lateNs, shard.workedLateNs(nowNs));
        }
        long keptNs = ownNs == 0 ? 0 : (long) (ownNs * Silence.remainingAfter(nowNs - lookedAtNs, HALF_LIFE_NS));
        ownNs = Math.min(MAX_NS, keptNs + MARGIN * Math.min(lateNs, LOOK_MAX_NS));
        lookedAtNs = nowNs;
    }

    /** One shard's thread. */
    private static final class Watch {
        private final Loop loop;
        private volatile long dueNs;
        private boolean late;
        private long countedToNs;
        private long workThen;

        Watch(Loop loop, long dueNs) {
            this.loop = loop;
            this.dueNs = dueNs;
            countedToNs = dueNs;
        }

        /** The time since the thread was seen to be late, once it has done some work. Each span is given once. */
        long workedLateNs(long nowNs) {
            long spanNs = 0;
            if (late && loop.workDone() != workThen) {
                late = false;
                spanNs = nowNs - countedToNs;
                countedToNs = nowNs;
            }
            long lateNs = nowNs - dueNs - USUAL_LATENESS_NS;
            if (!late && lateNs > 0) {
                late = true;
                countedToNs = nowNs - Math.min(lateNs, nowNs - countedToNs);
                workThen = loop.workDone();
            }
            return spanNs;
        }
    }
}
