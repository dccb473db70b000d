package io.crossvenue.router.front;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.EncodedLink;
import io.crossvenue.router.call.Notice;
import java.util.stream.Stream;

/** One front's way to one shard: calls go to its leader, and reads to the nearest replica that keeps up. */
final class ShardClient {
    final LeaderCalls calls;
    final ShardReads reads;

    private final int shard;
    private final Loop loop;
    private final Membership membership;
    private final ShardLinks links;

    ShardClient(Host host, Loop loop, Membership membership, int shard) {
        this.shard = shard;
        this.loop = loop;
        this.membership = membership;
        links = new ShardLinks(host, loop, membership.self(), new Dispatch());
        calls = new LeaderCalls(host, loop, shard, links);
        reads = new ShardReads(loop, shard, links, calls);
    }

    void link(Peers peers, ClusterFront.OwnReplicas own) {
        links.start();
        for (int router : membership.replicasOf(shard)) {
            if (router == membership.self()) {
                own.keepLinked(shard, loop, links.newHandler());
            } else {
                peers.keepLinked(
                        router,
                        CallEnvelope.service(shard),
                        loop,
                        EncodedLink.handler(Notice.class, links.newHandler()));
            }
        }
    }

    boolean hearsLeader() {
        return links.hearsLeader();
    }

    boolean hasCaughtUp() {
        return links.hasCaughtUp();
    }

    boolean reopening() {
        LinkedReplica leader = links.leader();
        return leader != null && leader.role().reopening();
    }

    void deskHeard(Desk newer) {
        links.deskHeard(newer);
    }

    Stream<Front.ReplicaView> replicas() {
        return links.replicas().stream()
                .map(each -> new Front.ReplicaView(
                        shard,
                        each.link.router(),
                        each.role().status(),
                        each.role().contact()));
    }

    private final class Dispatch implements ShardLinks.Listener {
        @Override
        public void leaderChanged() {
            calls.leaderChanged();
            reads.reroute();
        }

        @Override
        public void sourceChanged() {
            reads.reroute();
        }

        @Override
        public boolean vouchedFor(Notice notice) {
            return calls.vouchedFor(notice.id()) || reads.vouchedFor(notice.id());
        }

        @Override
        public void heard(Notice notice) {
            if (!reads.heard(notice)) {
                calls.heard(notice);
            }
        }

        @Override
        public void quietThrough(long version) {
            reads.quietThrough(version);
        }
    }
}
