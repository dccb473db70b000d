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
import java.util.function.IntPredicate;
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

    /** After a longer silence, restored routers may have stopped listening and begun to trade. */
    private static final long SILENCE_MAX_NS = AWAITED_NS - EVERY_NS;

    private final Host host;
    private final Loop loop;
    private final Network network;
    private final Membership membership;
    private final Directory directory;
    private final CurrentPlacement placement;
    private final Consumer<Link> tell;
    private final BiConsumer<Integer, byte[]> onAnswer;
    private final Set<Integer> unanswered = new HashSet<>();

    /** Rises with each {@link #ask}, so that no earlier notice counts as its answer. */
    private int round;

    private volatile boolean asking = true;
    private volatile long sentNs;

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

    /** Call it on an added router's loop. */
    void start() {
        ask(FIRST_ANSWER_NS);
    }

    /** Whether notices have yet to be answered, or to fail, since the process began or last stood still. Any thread may call it. */
    boolean isAsking(long nowNs) {
        return nowNs - sentNs > SILENCE_MAX_NS || asking;
    }

    /** It asks even those that have dialled in, whose links may be dead by now. */
    private void ask(long patienceNs) {
        int own = ++round;
        asking = true;
        unanswered.clear();
        loop.schedule(patienceNs, () -> asking &= round != own);
        send(router -> true);
        asking = !unanswered.isEmpty();
    }

    private void sendAgain() {
        if (loop.nowNs() - sentNs > SILENCE_MAX_NS) {
            ask(AWAITED_NS);
        } else {
            send(router -> !directory.hasDialledIn(router));
        }
    }

    /** An attempt that hangs, at a machine that is still off, does not hold up the next. */
    private void send(IntPredicate wanted) {
        int self = membership.self();
        Placement now = placement.get();
        for (int router = 0; router < self && self < now.routers().size(); router++) {
            if (wanted.test(router)) {
                FramedLink link = new FramedLink(host, loop, directory, FramedLink.PIECE_BYTES, new Sender(router));
                link.dials(router);
                unanswered.add(router);
                network.connect(loop, directory.addressOf(router), link);
            }
        }
        sentNs = loop.nowNs();
        loop.schedule(EVERY_NS, this::sendAgain);
    }

    private final class Sender implements Link.Handler {
        private final int router;
        private final int ownRound = round;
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
            if (ownRound == round && unanswered.remove(router) && unanswered.isEmpty()) {
                asking = false;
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
