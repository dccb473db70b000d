package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Inbox;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Notices that a replica may have sat through a time when its shard had no majority, until some leader has dealt with that. */
final class OutageWatch {
    private static final long LOOK_NS = 100 * Time.MILLIS;
    /** Longer than a failover, and shorter than an operator takes to see the outage and pull. */
    private static final long OUTAGE_NS = 3_000 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<ReplicaStatus> status;
    private final Runnable duringOutage;
    private final Map<Integer, Link> peers = new HashMap<>();
    private long ledAtNs;
    /** A new process cannot know what it has missed. */
    private boolean unhandled = true;

    /**
     * A follower's question, which a leader returns only if it has its majority. What a follower believes without asking may be
     * from before a pause, or come from a leader that can commit nothing. Any other replica returns it only if it has seen no
     * outage, and dates it back to its own last word from a leader.
     */
    record Inquiry(long askedNs, boolean handled) {}

    /** @param duringOutage is for a leader whose term outlasts the outage, as after a pause */
    OutageWatch(Loop loop, Supplier<ReplicaStatus> status, Runnable duringOutage) {
        this.loop = loop;
        this.status = status;
        this.duringOutage = duringOutage;
        ledAtNs = loop.nowNs();
        loop.schedule(LOOK_NS, this::tick);
    }

    void link(Peers port, int shard, int self) {
        String service = "outages/" + shard;
        port.serve(service, loop, Answering::new);
        port.keepLinked(now -> now.peersOf(shard, self), service, loop, router -> new Asking());
    }

    boolean unhandled() {
        look();
        return unhandled;
    }

    /** This replica leads, and has committed what it makes of the outage. */
    void handled() {
        unhandled = false;
    }

    private void tick() {
        if (look()) {
            duringOutage.run();
        }
        int leader = status.get().leader();
        List.copyOf(peers.values()).stream()
                .filter(peer -> unhandled || peer.router() == leader)
                .forEach(this::ask);
        loop.schedule(LOOK_NS, this::tick);
    }

    private void ask(Link peer) {
        peer.send(Codec.encode(new Inquiry(loop.nowNs(), false)));
    }

    /** Returns whether an outage has lasted until now. */
    private boolean look() {
        long nowNs = loop.nowNs();
        boolean outage = hasLasted();
        if (outage) {
            unhandled = true;
        }
        if (leadsAMajority()) {
            ledAtNs = nowNs;
        }
        return outage;
    }

    private boolean hasLasted() {
        return loop.nowNs() - ledAtNs >= OUTAGE_NS;
    }

    private boolean leadsAMajority() {
        ReplicaStatus now = status.get();
        return now.role().equals("leader") && !now.lacksMajority();
    }

    private final class Asking extends Inbox<Inquiry> {
        Asking() {
            super(Inquiry.class);
        }

        @Override
        protected void linked(Link link) {
            peers.put(link.router(), link);
            ask(link); // This replica may be about to lead.
        }

        @Override
        protected void received(Link link, Inquiry answer) {
            boolean ruledOut = answer.handled && loop.nowNs() - answer.askedNs < OUTAGE_NS;
            unhandled = !ruledOut && (unhandled || hasLasted());
            ledAtNs = Math.max(ledAtNs, answer.askedNs);
        }

        @Override
        protected void unlinked(Link link) {
            peers.remove(link.router());
        }
    }

    private final class Answering extends Inbox<Inquiry> {
        Answering() {
            super(Inquiry.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, Inquiry question) {
            boolean handled = !unhandled && !hasLasted();
            if (leadsAMajority()) {
                link.send(Codec.encode(new Inquiry(question.askedNs, handled)));
            } else if (handled) {
                link.send(Codec.encode(new Inquiry(question.askedNs - (loop.nowNs() - ledAtNs), true)));
            }
        }

        @Override
        protected void unlinked(Link link) {}
    }
}
