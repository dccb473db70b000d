package io.crossvenue.router.feeds;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.SessionPace;
import io.crossvenue.core.Time;
import io.crossvenue.core.market.Market;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.speed.FeedLeads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A router's one connection to each venue's feed, shared by its shards. A venue sends each connection a packet for every
 * batch, so this keeps their number from growing with the shards.
 */
public final class Feeds {
    /** A follower's books serve only reads and a takeover, and may be this much older than a leader's. */
    private static final long FOLLOWER_EVERY_NS = 10 * Time.MILLIS;

    final Host host;
    final Loop loop;
    final int shards;

    /** The rest belongs to the loop. */
    final List<FeedQueue> queues = new ArrayList<>();

    private final List<Source> sources;
    private final List<FeedReader> readers = new ArrayList<>();
    private List<String> retired = List.of();
    private boolean anyLeads;

    FeedLeads leads = new FeedLeads();

    /** A venue, and how to open its feed on the loop that reads the feeds. */
    public record Source(String venue, SessionPace pace, Function<FeedSession.Listener, FeedSession> dial) {}

    /** @param shards how many may join */
    public Feeds(Host host, Loop loop, List<Source> sources, int shards) {
        this.shards = shards;
        this.host = host;
        this.loop = loop;
        this.sources = sources;
    }

    /** Call it before any shard joins. */
    public void timeWith(FeedLeads measure) {
        leads = measure;
    }

    /** Keeps the market's books up to date from now on. Call it on the loop that owns the market. */
    public ShardFeeds join(Loop shardLoop, Market market) {
        return new ShardFeeds(
                this,
                shardLoop,
                sources.stream().map(source -> market.feed(source.venue)).toList());
    }

    /** The feeds are dialled when the first shard joins. */
    void add(FeedQueue queue) {
        queues.add(queue);
        while (readers.size() < sources.size()) {
            readers.add(new FeedReader(this, readers.size(), sources.get(readers.size())));
        }
        readers.forEach(reader -> reader.joined(queue));
    }

    void subscribe(FeedQueue queue, int venue, long connection, Map<Integer, String> symbols, int newlyDropped) {
        readers.get(venue).subscribe(connection, queues.indexOf(queue), symbols, newlyDropped);
    }

    /** Stops reading these venues' feeds for good. Call it on the loop. */
    public void retire(List<String> venues) {
        retired = venues;
        readers.forEach(FeedReader::closeIfRetired);
    }

    boolean isRetired(String venue) {
        return retired.contains(venue);
    }

    void leading(FeedQueue queue, boolean now) {
        queue.leading(now);
        anyLeads = queues.stream().anyMatch(FeedQueue::leading);
        readers.forEach(FeedReader::resume);
    }

    boolean anyLeads() {
        return anyLeads;
    }

    /** All that waits on a follower's behalf wakes together. */
    long untilFollowersTurnNs() {
        return FOLLOWER_EVERY_NS - Math.floorMod(loop.nowNs(), FOLLOWER_EVERY_NS);
    }
}
