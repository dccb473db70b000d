package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import java.util.List;
import java.util.Map;

/**
 * What the engine hands to the feed: all changes up to a time, then snapshots of that same time.
 *
 * @param heartbeat whether subscribers that it does not concern hear of it too
 * @param terms by contract, those that have changed
 */
record FeedBatch(
        Changes changes,
        List<Snapshot> snapshots,
        long venueMicros,
        boolean heartbeat,
        boolean halted,
        Map<Integer, ListedTerms> terms) {
    record Snapshot(Subscriber subscriber, int key, int contract, Trading trading, Changes levels, ListedTerms terms) {}
}
