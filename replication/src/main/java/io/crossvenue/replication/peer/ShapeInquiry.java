package io.crossvenue.replication.peer;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.Membership;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks the other routers how many replicas their cluster was made with. Each names its shape to one that gives none. */
public final class ShapeInquiry {
    private static final long AGAIN_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Host host;
    private final Loop loop;
    private final Network network;
    private final Membership listed;
    private final Directory directory;
    private final CompletableFuture<Integer> replicas = new CompletableFuture<>();

    private ShapeInquiry(Host host, Network network, Membership listed) {
        this.host = host;
        this.network = network;
        this.listed = listed;
        loop = host.newLoop("shape");
        directory = new Directory(host, loop, listed, new CurrentPlacement(listed.firstPlacement()), news -> {});
    }

    /** Goes on asking until one answers. */
    public static CompletableFuture<Integer> replicas(Host host, Network network, Membership listed) {
        ShapeInquiry inquiry = new ShapeInquiry(host, network, listed);
        inquiry.loop.execute(() -> listed.others().forEach(inquiry::ask));
        return inquiry.replicas;
    }

    private void ask(int router) {
        if (!replicas.isDone()) {
            network.connect(
                    loop,
                    directory.addressOf(router),
                    new FramedLink(host, loop, directory, FramedLink.PIECE_BYTES, new Question(router)));
        }
    }

    private final class Question implements Link.Handler {
        private final int router;

        Question(int router) {
            this.router = router;
        }

        @Override
        public void opened(Link link) {
            int self = listed.self();
            link.send(new Hello("", "", self, router, 0, false, directory.addressOf(self), "").encode());
        }

        @Override
        public void received(byte[] frame) {
            listed.replicasIn(HelloReply.decode(frame).refusal()).ifPresent(replicas::complete);
        }

        @Override
        public void closed() {
            loop.schedule(AGAIN_NS, () -> ask(router));
        }
    }
}
