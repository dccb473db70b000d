package io.crossvenue.router.archive;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shard's other archives: how far each has synced, and a link on which to ask it for what is missing here. */
final class ArchivePeers {
    private final Map<Integer, Fellow> byRouter = new HashMap<>();
    private final List<Link> askers = new ArrayList<>();
    private final int self;
    private final Listener listener;
    private ArchiveMessage.Standing own;
    private List<Fellow> archivePeers = List.of();

    /** Hears the other archives, on the shard's loop. */
    interface Listener {
        void standingChanged();

        void asked(Link link, ArchiveMessage question);

        void answered(Link link, ArchiveMessage answer);

        void lost(Link link);
    }

    ArchivePeers(int self, ArchiveMessage.Standing own, Listener listener) {
        this.self = self;
        this.own = own;
        this.listener = listener;
    }

    /** Asking and answering need no Raft, so that replicas which are all recovering can still fill each other. */
    void connect(Loop loop, Peers peers, int shard) {
        String service = "archive-" + shard;
        peers.serve(service, loop, Asker::new);
        peers.placement()
                .follow(
                        loop,
                        now -> archivePeers = sources(now, shard, self).stream()
                                .map(this::fellow)
                                .toList());
        loop.execute(() -> peers.keepLinked(now -> sources(now, shard, self), service, loop, this::fellow));
    }

    private Fellow fellow(int router) {
        return byRouter.computeIfAbsent(router, Fellow::new);
    }

    private static List<Integer> sources(Placement placement, int shard, int self) {
        return placement.shard(shard).expects(self) ? placement.replicasOf(shard) : placement.peersOf(shard, self);
    }

    /** The furthest that any archive in reach has synced, or -1 if none is in reach. */
    long furthest() {
        return archivePeers.stream()
                .filter(archivePeer -> archivePeer.heard)
                .mapToLong(archivePeer -> archivePeer.standing.synced())
                .max()
                .orElse(-1);
    }

    void announce(ArchiveMessage.Standing standing) {
        if (!standing.equals(own)) {
            own = standing;
            byte[] frame = Codec.encode(standing);
            List.copyOf(askers).forEach(link -> link.send(frame));
        }
    }

    /** The position that a majority has synced, this replica included. */
    long safeThrough() {
        long[] synced = new long[archivePeers.size() + 1];
        int i = 0;
        for (Fellow archivePeer : archivePeers) {
            synced[i++] = archivePeer.standing.synced();
        }
        synced[archivePeers.size()] = own.synced();
        Arrays.sort(synced);
        return synced[(synced.length - 1) / 2];
    }

    /** Whether there are other archives, and each has synced this far. */
    boolean allOthersHave(long through) {
        return !archivePeers.isEmpty()
                && archivePeers.stream().allMatch(archivePeer -> archivePeer.standing.synced() >= through);
    }

    /**
     * Whether to give this archive up, and copy one that has the orders of its last gap: a slow replica's log can bring orders
     * that the others have already called lost. Archives take turns by router, and each waits until all the others have synced
     * what it has, so a majority goes on holding every order that it held.
     */
    boolean mayRefillGap() {
        return canBeRefilled(own)
                && allOthersHave(Math.max(own.lostThrough(), own.synced()))
                && archivePeers.stream().noneMatch(peer -> peer.router < self && canBeRefilled(peer.standing));
    }

    private boolean canBeRefilled(ArchiveMessage.Standing archive) {
        long lost = archive.lostThrough();
        return lost > 0
                && Stream.concat(Stream.of(own), archivePeers.stream().map(peer -> peer.standing))
                        .anyMatch(source -> source.lostThrough() < lost && source.wholeAfter() < lost);
    }

    boolean hearsMajority() {
        return 2 * unheard().size() <= archivePeers.size();
    }

    /** The routers that have not said what they hold. */
    List<Integer> unheard() {
        return archivePeers.stream()
                .filter(archivePeer -> !archivePeer.heard)
                .map(archivePeer -> archivePeer.router)
                .toList();
    }

    /** Whether some other replica may yet find the orders after the position in its damaged store. */
    boolean maySalvageAfter(long position) {
        return archivePeers.stream().anyMatch(archivePeer -> archivePeer.standing.salvageAbove() < position);
    }

    /** Where a gap after the position ends: at the first order that some replica's log still has. */
    long gapEndAfter(long position) {
        return archivePeers.stream()
                .mapToLong(archivePeer -> archivePeer.standing.logAfter())
                .filter(logAfter -> logAfter > position)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Where the last accepted loss ends, in this archive or any in reach. */
    long lostThrough() {
        return archivePeers.stream()
                .mapToLong(archivePeer -> archivePeer.standing.lostThrough())
                .reduce(own.lostThrough(), Math::max);
    }

    /**
     * Of those that are further on, the one that has removed least of what comes next. One that has yet to check those
     * orders against its log comes last, and one to avoid just before.
     */
    @Nullable
    Link sourceAfter(long position, @Nullable Link avoid) {
        return archivePeers.stream()
                .filter(archivePeer -> archivePeer.standing.held() > position)
                .min(Comparator.comparing((Fellow archivePeer) -> archivePeer.standing.synced() <= position)
                        .thenComparing(archivePeer -> archivePeer.link == avoid)
                        .thenComparingLong(archivePeer -> Math.max(position, archivePeer.standing.wholeAfter()))
                        .thenComparingLong(archivePeer -> -archivePeer.standing.lostThrough()))
                .map(archivePeer -> archivePeer.link)
                .orElse(null);
    }

    /** Our link to another archive. Its word lasts only as long as the link: it may come back with an empty disk. */
    private final class Fellow implements Link.Handler {
        private static final ArchiveMessage.Standing UNKNOWN =
                new ArchiveMessage.Standing(0, 0, 0, 0, 0, Salvage.NOTHING);

        private final int router;
        private ArchiveMessage.Standing standing = UNKNOWN;
        private boolean heard;
        private @Nullable Link link;

        Fellow(int router) {
            this.router = router;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
        }

        @Override
        public void received(byte[] frame) {
            ArchiveMessage message = Codec.decode(frame, ArchiveMessage.class);
            if (message instanceof ArchiveMessage.Standing told) {
                standing = told;
                heard = true;
                listener.standingChanged();
            } else {
                listener.answered(Objects.requireNonNull(link), message);
            }
        }

        @Override
        public void closed() {
            Link lost = link;
            standing = UNKNOWN;
            heard = false;
            link = null;
            if (lost != null) {
                listener.lost(lost);
            }
        }
    }

    /** Another archive's link to us. */
    private final class Asker implements Link.Handler {
        private @Nullable Link link;

        @Override
        public void opened(Link opened) {
            link = opened;
            askers.add(opened);
            opened.send(Codec.encode(own));
        }

        @Override
        public void received(byte[] frame) {
            listener.asked(Objects.requireNonNull(link), Codec.decode(frame, ArchiveMessage.class));
        }

        @Override
        public void closed() {
            askers.remove(link);
        }
    }
}
