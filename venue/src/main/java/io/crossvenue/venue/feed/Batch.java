package io.crossvenue.venue.feed;

import io.crossvenue.wire.feed.FeedSession.Trading;
import java.util.List;

/**
 * What the engine hands to the feed: all changes up to a time, then snapshots of that same time.
 *
 * @param heartbeat whether subscribers that it does not concern hear of it too
 */
record Batch(Changes changes, List<Snapshot> snapshots, long venueMicros, boolean heartbeat) {
    record Snapshot(Subscriber subscriber, int key, int contract, Trading trading, Changes levels) {}
}
