package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.Trading;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Copies the engine's batches to subscribers, on a loop of its own so that they never delay an order. */
final class FeedServer implements Subscriber.Registry {
    private static final int SUBSCRIBERS_MAX = 1024;

    private final Feed feed;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final @Nullable Route[] routes;
    private final IdentityHashMap<Subscriber, IntHashSet> contracts = new IdentityHashMap<>();
    private final List<Subscriber> skipping = new ArrayList<>();
    private int subscribersMax;
    private boolean frozen;

    FeedServer(Feed feed, int contracts, @Nullable Integer sessions) {
        subscribersMax = Objects.requireNonNullElse(sessions, SUBSCRIBERS_MAX);
        this.feed = feed;
        routes = new Route[contracts];
    }

    @Override
    public void joined(Subscriber subscriber) {
        subscribers.add(subscriber);
        contracts.put(subscriber, new IntHashSet());
        subscriber.mute(frozen);
        if (subscribers.size() > subscribersMax) {
            subscriber.close("too many subscribers");
        }
    }

    @Override
    public void subscribed(Subscriber subscriber, int key, String symbol) {
        feed.requestSnapshot(subscriber, key, symbol);
    }

    @Override
    public void left(Subscriber subscriber) {
        subscribers.remove(subscriber);
        skipping.remove(subscriber);
        Objects.requireNonNullElseGet(contracts.remove(subscriber), IntHashSet::new)
                .forEachInt(contract -> unroute(contract, route -> route.subscriber.equals(subscriber)));
    }

    void allowAtLeast(int feeds) {
        subscribersMax = Math.max(subscribersMax, feeds);
    }

    void freeze(boolean now) {
        frozen = now;
        subscribers.forEach(subscriber -> subscriber.mute(now));
    }

    void skipNextChanges() {
        skipping.clear();
        skipping.addAll(subscribers);
    }

    void publish(FeedBatch batch) {
        Changes changes = batch.changes();
        for (int change = 0; change < changes.count(); change++) {
            for (Route route = routes[changes.contract(change)]; route != null; route = route.next) {
                changes.write(change, route.subscriber, route.key);
            }
        }
        batch.terms().forEach((contract, terms) -> {
            for (Route route = routes[contract]; route != null; route = route.next) {
                route.subscriber.terms(route.key, terms);
            }
        });
        batch.snapshots().forEach(this::publish);
        for (Subscriber subscriber : subscribers) {
            subscriber.halted(batch.halted());
            if (subscriber.hasEntries() && skipping.remove(subscriber)) {
                subscriber.mute(true);
                subscriber.endBatch(batch.venueMicros());
                subscriber.mute(frozen);
            } else if (subscriber.hasEntries() || batch.heartbeat()) {
                subscriber.endBatch(batch.venueMicros());
            }
        }
    }

    private void publish(FeedBatch.Snapshot snapshot) {
        Subscriber subscriber = snapshot.subscriber();
        if (!subscriber.isOpen()) {
            return;
        }
        subscriber.reset(snapshot.key(), snapshot.trading());
        for (int level = 0; level < snapshot.levels().count(); level++) {
            snapshot.levels().write(level, subscriber, snapshot.key());
        }
        if (snapshot.trading() == Trading.OPEN) {
            subscriber.terms(snapshot.key(), snapshot.terms());
        }
        if (snapshot.trading() != Trading.UNLISTED) { // A closed contract may yet be resolved.
            int contract = snapshot.contract();
            if (!Objects.requireNonNull(contracts.get(subscriber)).add(contract)) {
                unroute(contract, route -> route.subscriber.equals(subscriber) && route.key == snapshot.key());
            }
            routes[contract] = new Route(subscriber, snapshot.key(), routes[contract]);
        }
    }

    private void unroute(int contract, Predicate<Route> unwanted) {
        Route kept = null;
        for (Route route = routes[contract]; route != null; route = route.next) {
            if (!unwanted.test(route)) {
                kept = new Route(route.subscriber, route.key, kept);
            }
        }
        routes[contract] = kept;
    }

    /** A list of who hears about one contract, and under what key. */
    private record Route(
            Subscriber subscriber, int key, @Nullable Route next) {}
}
