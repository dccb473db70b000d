package io.crossvenue.venue.feed;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.DelayLine;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The engine's side of the feed. It gathers the changes of whole turns of the loop into a batch, so that a batch never
 * splits an event, and hands it to the feed's own loop to be published after the lag.
 */
public final class Feed implements BookSide.Watcher {
    private static final long HEARTBEAT_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Snapshots are spread out, so that a router's start does not hold up orders. */
    private static final int SNAPSHOTS_PER_BATCH = 64;

    private static final long SNAPSHOT_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long UNPUBLISHED_MAX = 2_000_000;

    private final Context context;
    private final Books books;
    private final Phantoms phantoms;
    private final Loop serverLoop;
    private final FeedServer server;
    private final DelayLine lag;
    private final Deque<Wanted> wanted = new ArrayDeque<>();
    private final Map<Integer, Integer> payouts = new HashMap<>();
    private final AtomicLong unpublished = new AtomicLong();
    private Changes changes = new Changes(0);
    private long updates;
    private long sealedNs;
    private boolean started;
    private boolean sealing;
    private boolean snapshotting;
    private boolean halted;

    public Feed(Context context, IntPredicate listed) {
        this.context = context;
        books = new Books(context.config(), listed, this);
        phantoms = new Phantoms(context, books, this);
        serverLoop = context.host().newLoop(context.config().name() + "-feed");
        server = new FeedServer(
                this, context.config().contracts(), context.config().venue().sessions());
        sealedNs = context.loop().nowNs();
        lag = new DelayLine(serverLoop, true);
    }

    /** The books that it watches. */
    public Books books() {
        return books;
    }

    public Phantoms phantoms() {
        return phantoms;
    }

    public Network.Listener listen(
            Network network, BiFunction<Loop, Subscriber.Registry, Connection.Handler> subscribers) {
        return network.listen(serverLoop, context.config().feed(), () -> subscribers.apply(serverLoop, server));
    }

    /** What the books held before this is not counted as updates. */
    public void start() {
        started = true;
        heartbeat();
    }

    /** How many book changes there have been. */
    public long updates() {
        return updates;
    }

    /** Whether so much waits to be published that the market should hold still. */
    public boolean overloaded() {
        return unpublished.get() > UNPUBLISHED_MAX;
    }

    @Override
    public void level(int contract, boolean bid, int price, long size) {
        if (started) {
            updates++;
            changes.addLevel(contract, bid, price, size + phantoms.at(contract, bid, price));
            sealSoon();
        }
    }

    public void closed(int contract) {
        changes.addClose(contract);
        sealSoon();
    }

    public void resolved(int contract, int payout) {
        payouts.put(contract, payout);
        changes.addPayout(contract, payout);
        sealSoon();
    }

    public @Nullable Integer payout(int contract) {
        return payouts.get(contract);
    }

    public void termsChanged(int contract, ListedTerms terms) {
        seal(List.of(), false, Map.of(contract, terms));
    }

    public void halt(boolean now) {
        if (halted != now) {
            halted = now;
            seal(List.of(), true);
        }
    }

    public void allowAtLeast(int feeds) {
        serverLoop.execute(() -> server.allowAtLeast(feeds));
    }

    public void freeze(boolean frozen) {
        serverLoop.execute(() -> server.freeze(frozen));
    }

    public void skipNextChanges() {
        serverLoop.execute(server::skipNextChanges);
    }

    /** Called on the feed's loop. */
    void requestSnapshot(Subscriber subscriber, int key, String symbol) {
        context.loop().execute(() -> {
            wanted.add(new Wanted(subscriber, key, context.contract(symbol)));
            if (!snapshotting) {
                snapshotting = true;
                context.loop().schedule(SNAPSHOT_DELAY_NS, this::takeSnapshots);
            }
        });
    }

    private void takeSnapshots() {
        List<FeedBatch.Snapshot> snapshots = new ArrayList<>();
        while (snapshots.size() < SNAPSHOTS_PER_BATCH && !wanted.isEmpty()) {
            snapshots.add(snapshot(wanted.remove()));
        }
        seal(snapshots, false);
        snapshotting = !wanted.isEmpty();
        if (snapshotting) {
            context.loop().schedule(SNAPSHOT_DELAY_NS, this::takeSnapshots);
        }
    }

    private FeedBatch.Snapshot snapshot(Wanted want) {
        Trading trading = books.trading(want.contract);
        Changes levels = new Changes(2 * context.config().market().levels());
        if (trading == Trading.OPEN) {
            for (boolean bid : new boolean[] {true, false}) {
                BookSide side = books.side(want.contract, bid);
                for (int level = 0; level < side.depth(); level++) {
                    int price = side.price(level);
                    levels.addLevel(
                            want.contract, bid, price, side.size(level) + phantoms.at(want.contract, bid, price));
                }
            }
            phantoms.addEmptyLevels(want.contract, levels);
        } else if (payouts.containsKey(want.contract)) {
            levels.addPayout(want.contract, payouts.get(want.contract));
        }
        return new FeedBatch.Snapshot(
                want.subscriber,
                want.key,
                want.contract,
                trading,
                levels,
                books.listings().of(want.contract).published());
    }

    private void heartbeat() {
        seal(List.of(), true);
        context.loop().schedule(HEARTBEAT_NS, this::heartbeat);
    }

    private void sealSoon() {
        if (!sealing) {
            sealing = true;
            long waitNs = Context.nanos(context.settings().feedEveryMs())
                    - (context.loop().nowNs() - sealedNs);
            if (waitNs > 0) {
                context.loop().schedule(waitNs, this::sealChanges);
            } else {
                context.loop().execute(this::sealChanges);
            }
        }
    }

    private void sealChanges() {
        sealing = false;
        sealedNs = context.loop().nowNs();
        seal(List.of(), false);
    }

    private void seal(List<FeedBatch.Snapshot> snapshots, boolean heartbeat) {
        seal(snapshots, heartbeat, Map.of());
    }

    private void seal(List<FeedBatch.Snapshot> snapshots, boolean heartbeat, Map<Integer, ListedTerms> terms) {
        FeedBatch batch = new FeedBatch(changes, snapshots, context.clock().seal(), heartbeat, halted, terms);
        int count = changes.count();
        changes = new Changes(count);
        unpublished.addAndGet(count);
        VenueSettings settings = context.settings();
        long dueNs = context.loop().nowNs() + Context.nanos(settings.latencyMs().median() + settings.feedLagMs());
        serverLoop.execute(() -> lag.after(dueNs - serverLoop.nowNs(), () -> {
            server.publish(batch);
            unpublished.addAndGet(-count);
        }));
    }

    private record Wanted(Subscriber subscriber, int key, int contract) {}
}
