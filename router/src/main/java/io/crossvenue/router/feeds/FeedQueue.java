package io.crossvenue.router.feeds;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.feeds.ShardFeeds.Subscription;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes what the feeds say to one shard's thread, in order. The feeds' loop fills one batch while the shard applies the
 * other. A leader gets a batch at the end of each turn, and a follower a hundred times a second.
 */
final class FeedQueue {
    /** 32 MiB, and some seconds of the busiest feeds. */
    static final int WAITING_MAX = 1 << 21;

    /** Enough for a cold leader, whose turns take a tenth of a second, to keep up with the busiest feeds. */
    static final int APPLIED_IN_A_TURN = 1 << 17;

    private static final long RETRY_NS = Time.MILLIS / 2;

    private final Feeds feeds;
    private final Loop shardLoop;
    private final Subscription[] subscriptions;
    private final Runnable handOver = this::handOver;
    private FeedEvents filling = new FeedEvents();

    /** Null while the shard has it. */
    private volatile @Nullable FeedEvents spare = new FeedEvents();

    private boolean leading;
    private boolean due;

    FeedQueue(Feeds feeds, Loop shardLoop, Subscription[] subscriptions) {
        this.feeds = feeds;
        this.shardLoop = shardLoop;
        this.subscriptions = subscriptions;
    }

    boolean leading() {
        return leading;
    }

    void leading(boolean now) {
        leading = now;
        handOver();
    }

    /** Returns false if the shard has left too much unread, and then adds nothing. */
    boolean level(int venue, int key, boolean bid, int price, long size) {
        if (filling.size() >= WAITING_MAX) {
            return false;
        }
        filling.addLevel(venue, key, bid, price, size);
        handOverSoon();
        return true;
    }

    /** A full queue leaves it out, since the next one says as much. */
    void caughtUp(int venue, long venueMicros) {
        if (filling.size() < WAITING_MAX) {
            filling.addCaughtUp(venue, venueMicros);
            handOverSoon();
        }
    }

    /** For whatever else a feed says, which is rare. */
    void tell(int venue, Consumer<Subscription> news) {
        filling.addOther(venue, news);
        handOverSoon();
    }

    /** On a router that leads nothing, the sockets have already waited for the followers' turn. */
    private void handOverSoon() {
        if (due) {
            return;
        }
        due = true;
        if (leading || !feeds.anyLeads()) {
            feeds.loop.execute(handOver);
        } else {
            feeds.loop.schedule(feeds.untilFollowersTurnNs(), handOver);
        }
    }

    private void handOver() {
        FeedEvents full = filling;
        FeedEvents empty = spare;
        if (full.size() == 0) {
            due = false;
        } else if (empty == null) {
            feeds.loop.schedule(RETRY_NS, handOver);
        } else {
            due = false;
            spare = null;
            filling = empty;
            shardLoop.execute(() -> apply(full, 0));
        }
    }

    /** On the shard's loop. */
    private void apply(FeedEvents batch, int from) {
        int to = Math.min(batch.size(), from + APPLIED_IN_A_TURN);
        batch.apply(from, to, subscriptions);
        if (to < batch.size()) {
            shardLoop.schedule(0, () -> apply(batch, to));
        } else {
            batch.clear();
            spare = batch;
        }
    }
}
