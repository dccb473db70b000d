package io.crossvenue.replication.peer;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A router that was added keeps sending its placement to the earlier ones that have not linked to it, retired ones too.
 * If those were restored with a file from before the growth, nothing else tells them that their shards have left.
 * They answer with their own, which is only compared: routers that have gone on regardless must not draw the others into
 * their history.
 */
public final class PlacementNotices {
    static final String SERVICE = "replication/notice";
    private static final long EVERY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long a router that may have been restored listens for one. */
    public static final long AWAITED_NS = 5 * EVERY_NS;

    private static final long FIRST_ANSWER_NS = TimeUnit.SECONDS.toNanos(2);

    private final Host host;
    private final Loop loop;
    private final Network network;
    private final Membership membership;
    private final Directory directory;
    private final CurrentPlacement placement;
    private final Consumer<Link> tell;
    private final BiConsumer<Integer, byte[]> onAnswer;
    private final Set<Integer> unanswered = new HashSet<>();
    private Runnable onAsked = () -> {};

    /** @param tell sends the placement */
    PlacementNotices(
            Host host,
            Loop loop,
            Network network,
            Membership membership,
            Directory directory,
            CurrentPlacement placement,
            Consumer<Link> tell,
            BiConsumer<Integer, byte[]> onAnswer) {
        this.host = host;
        this.loop = loop;
        this.network = network;
        this.membership = membership;
        this.directory = directory;
        this.placement = placement;
        this.tell = tell;
        this.onAnswer = onAnswer;
    }

    /** Call it on an added router's loop. The task runs once the first notices have been answered, or have failed. */
    void start(Runnable whenAsked) {
        onAsked = whenAsked;
        loop.schedule(FIRST_ANSWER_NS, whenAsked);
        send();
        if (unanswered.isEmpty()) {
            whenAsked.run();
        }
    }

    /** An attempt that hangs, at a machine that is still off, does not hold up the next. */
    private void send() {
        int self = membership.self();
        Placement now = placement.get();
        for (int router = 0; router < self && self < now.routers().size(); router++) {
            if (!directory.hasDialledIn(router)) {
                FramedLink link = new FramedLink(host, loop, directory, FramedLink.PIECE_BYTES, new Sender(router));
                link.dials(router);
                unanswered.add(router);
                network.connect(loop, directory.addressOf(router), link);
            }
        }
        loop.schedule(EVERY_NS, this::send);
    }

    private final class Sender implements Link.Handler {
        private final int router;
        private @Nullable Link link;
        private boolean told;

        Sender(int router) {
            this.router = router;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            opened.send(directory.hello(router, SERVICE).encode());
        }

        @Override
        public void received(byte[] frame) {
            Link open = Objects.requireNonNull(link);
            if (told) {
                onAnswer.accept(router, frame);
            } else if (HelloReply.decode(frame).accepts()) {
                told = true;
                tell.accept(open);
                return;
            }
            open.close();
        }

        @Override
        public void closed() {
            if (unanswered.remove(router) && unanswered.isEmpty()) {
                onAsked.run();
            }
        }
    }

    /** The end that is dialled. */
    static final class Receiver implements Link.Handler {
        private final Consumer<Link> answer;
        private final BiConsumer<Integer, byte[]> onFrame;
        private int router;

        Receiver(Consumer<Link> answer, BiConsumer<Integer, byte[]> onFrame) {
            this.answer = answer;
            this.onFrame = onFrame;
        }

        @Override
        public void opened(Link link) {
            router = link.router();
            answer.accept(link);
        }

        @Override
        public void received(byte[] frame) {
            onFrame.accept(router, frame);
        }

        @Override
        public void closed() {}
    }
}
