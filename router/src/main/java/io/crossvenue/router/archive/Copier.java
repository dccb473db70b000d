package io.crossvenue.router.archive;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches missing orders from peers, a page at a time. Each page is stored with its position, so a crash loses nothing
 * but time. If the peer has removed orders that are missing here, its holdings are copied first, to stand in for them.
 */
final class Copier {
    private static final long PATIENCE_NS = 5_000_000_000L;

    /** Pages are a mebibyte, so a copy takes at most 40 MB a second of the disks and the network that the log uses. */
    private static final long BETWEEN_ASKS_NS = 25_000_000;

    private final Host host;
    private final Loop loop;
    private final ArchivePeers archivePeers;
    private final Salvage salvage;
    private final Runnable retry;
    private @Nullable Link asked;
    private Loop.@Nullable Timer patience;
    private @Nullable Link slow;
    private boolean backingOff;
    private boolean outdated;

    /** The next holding to fetch, while they are being copied. */
    private byte @Nullable [] holdingsFrom;
    /** The lowest position of any page in this pass over the holdings. */
    private long passThrough;
    /** The holdings here count every order through this version, stored or not. */
    private long holdingsThrough;

    Copier(Host host, Loop loop, ArchivePeers archivePeers, Salvage salvage, Runnable retry) {
        this.host = host;
        this.loop = loop;
        this.archivePeers = archivePeers;
        this.salvage = salvage;
        this.retry = retry;
    }

    /** Asks for the next page, unless one is on its way, the last was asked for just now, or no source is further on. */
    void ask(ArchiveMessage.WantOrders want) {
        long position = want.after();
        Link source = asked == null && !backingOff ? sourceFor(want) : null;
        if (source != null) {
            asked = source;
            outdated = false;
            backingOff = true;
            loop.schedule(BETWEEN_ASKS_NS, () -> {
                backingOff = false;
                retry.run();
            });
            patience = loop.schedule(PATIENCE_NS, () -> reconsider(source, position));
            source.send(Codec.encode(holdingsFrom == null ? want : new ArchiveMessage.WantHoldings(holdingsFrom)));
        }
    }

    /** Whether the orders after the position can be had, now or once a peer has salvaged them. */
    boolean mayGetAfter(long position) {
        return archivePeers.sourceAfter(position, null) != null
                || maySalvageAfter(position)
                || archivePeers.maySalvageAfter(position);
    }

    private @Nullable Link sourceFor(ArchiveMessage.WantOrders want) {
        Link peer = archivePeers.sourceAfter(want.after(), slow);
        return peer == null && maySalvageAfter(want.after()) ? salvage.sourceFor(want) : peer;
    }

    /** Peers are heard first, so that a damaged store is opened only when it is needed. */
    private boolean maySalvageAfter(long position) {
        return salvage.failedAfter() < position && archivePeers.hearsMajority();
    }

    /** Whether the link owed an answer that is still wanted. If so, it owes none any more. */
    boolean answered(Link link) {
        return stopWaitingFor(link) && !outdated;
    }

    /** The store or its ledger has been replaced, so all that was asked or copied so far counts for nothing. */
    void startAgain() {
        outdated = true;
        slow = null; // It may be the only peer that can refill a gap.
        holdingsFrom = null;
        holdingsThrough = 0;
        salvage.startAgain();
    }

    /** Returns the write that stores a page, if it is of use. The caller makes it before asking again. */
    @Nullable
    Consumer<OrderStore> take(ArchiveMessage answer, long position) {
        if (answer instanceof ArchiveMessage.Holdings page) {
            passThrough = Math.min(passThrough, page.through());
            holdingsFrom = page.next();
            if (holdingsFrom == null) {
                holdingsThrough = Math.max(holdingsThrough, passThrough);
                host.count(ArchiveEvent.HOLDINGS_COPIED);
            }
            return store -> store.accept(page);
        }
        ArchiveMessage.Orders page = (ArchiveMessage.Orders) answer;
        if (page.wholeAfter() > Math.max(position, holdingsThrough)) {
            holdingsFrom = Rows.HOLDINGS_START;
            passThrough = Long.MAX_VALUE;
            return null;
        }
        host.count(ArchiveEvent.ORDERS_COPIED);
        return store -> store.accept(page);
    }

    void lost(Link link) {
        if (stopWaitingFor(link)) {
            host.count(ArchiveEvent.COPY_INTERRUPTED);
            retry.run();
        }
    }

    /** A peer with a stuck disk keeps its link alive. Closing the link makes sure that no late answer comes. */
    private void reconsider(Link link, long position) {
        slow = link;
        if (archivePeers.sourceAfter(position, link) == link) {
            patience = loop.schedule(PATIENCE_NS, () -> reconsider(link, position));
        } else {
            link.close();
            lost(link);
        }
    }

    private boolean stopWaitingFor(Link link) {
        if (link != asked) {
            return false;
        }
        asked = null;
        Objects.requireNonNull(patience).cancel();
        return true;
    }
}
