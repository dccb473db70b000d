package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Answers for a {@link ScriptedVenue}, from a book of offers. Its messages may overtake each other, some of its reports
 * come seconds late, and its feed lags. The desk's resting children are offers, and its takers buy.
 */
final class ModelVenue {
    /** Other firms' offers. */
    final TreeMap<Integer, Long> asks = new TreeMap<>();

    /** The takers that got as far as a child of the desk's. */
    final List<String> reachedOwn = new ArrayList<>();

    int tripMillis = 1;
    int feedLagMillis = 1;
    double lateShare;
    boolean overtakes;

    private final ScriptedVenue venue;
    private final TestShard shard;
    private final Random random;
    private final long feeEachMicros;
    private final Map<String, Entered> entered = new LinkedHashMap<>();
    private Map<Integer, Long> published = Map.of();
    private int orders;
    private int cancels;
    private int queries;
    private int ticks;
    private long lastArrivalNs;

    private static final class Entered {
        final VenueOrder child;
        final List<Execution> fills = new ArrayList<>();
        ChildState state = ChildState.WORKING;
        long filled;

        Entered(VenueOrder child) {
            this.child = child;
        }
    }

    ModelVenue(ScriptedVenue venue, TestShard shard, Random random, long feeEachMicros) {
        this.venue = venue;
        this.shard = shard;
        this.random = random;
        this.feeEachMicros = feeEachMicros;
    }

    long netMicros(int price) {
        return price * 100L + feeEachMicros;
    }

    @Override
    public String toString() {
        return "%s %s: trip %d ms, lag %d ms, %s late, %d messages a second"
                .formatted(
                        venue.name,
                        asks,
                        tripMillis,
                        feedLagMillis,
                        lateShare,
                        shard.ledger.desk().venue(venue.name).messagesPerSec());
    }

    /** Call it every millisecond. */
    void tick() {
        for (; orders < venue.orders.size(); orders++) {
            VenueOrder child = venue.orders.get(orders);
            afterTrip(() -> enter(child));
        }
        for (; cancels < venue.cancels.size(); cancels++) {
            String id = venue.cancels.get(cancels).childId();
            afterTrip(() -> cancel(id));
        }
        for (; queries < venue.queries.size(); queries++) {
            String id = venue.queried.get(queries);
            long queryId = venue.queries.get(queries);
            afterTrip(() -> report(id, queryId));
        }
        publish();
    }

    /** Another firm takes all but so much of the desk's newest resting child. */
    void fillNewestUpTo(long left) {
        Entered child = entered.get(venue.child().childId());
        fill(child, child.child.price(), child.child.sizeHundredths() - Sizes.of(left));
        report(child.child.childId(), 0);
    }

    private void enter(VenueOrder child) {
        Entered order = new Entered(child);
        if (child.immediate()) {
            if (entered.values().stream().anyMatch(other -> reaches(child, other))) {
                reachedOwn.add(child.childId());
            }
            while (order.filled < child.sizeHundredths() && !asks.isEmpty() && asks.firstKey() <= child.price()) {
                long size = Math.min(
                        Sizes.whole(child.sizeHundredths() - order.filled),
                        asks.firstEntry().getValue());
                fill(order, asks.firstKey(), Sizes.of(size));
                asks.compute(asks.firstKey(), (price, shown) -> shown == size ? null : shown - size);
            }
            order.state = order.filled == child.sizeHundredths() ? ChildState.FILLED : ChildState.CANCELLED;
        }
        entered.put(child.childId(), order);
        report(child.childId(), 0);
    }

    /** Other firms' offers were there first, so at each price they are ahead of the desk's. */
    private boolean reaches(VenueOrder taker, Entered resting) {
        long ahead = asks.headMap(resting.child.price(), true).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        return resting.state == ChildState.WORKING
                && (resting.child.price() < taker.price()
                        || (resting.child.price() == taker.price() && taker.sizeHundredths() > Sizes.of(ahead)));
    }

    private void fill(Entered order, int price, long size) {
        long fee = order.child.immediate() ? Sizes.totalMicros(feeEachMicros, size) : 0;
        order.fills.add(new Execution(order.child.childId() + "/" + order.fills.size(), price, size, fee));
        order.filled += size;
    }

    private void cancel(String id) {
        Entered order = entered.get(id);
        if (order != null && order.state == ChildState.WORKING) {
            order.state = ChildState.CANCELLED;
            report(id, 0);
        }
    }

    private void report(String id, long queryId) {
        Entered order = entered.get(id);
        long now = venue.now();
        VenueReport report = order == null
                ? new VenueReport.NotFound(id, now, queryId, now)
                : new VenueReport.Found(
                        id,
                        now,
                        queryId,
                        now,
                        order.state,
                        order.filled,
                        List.copyOf(order.fills),
                        VenueReport.Trouble.NONE,
                        "");
        boolean late = queryId == 0 && random.nextDouble() < lateShare;
        shard.time.after((late ? 2_500 : tripMillis) * Time.MILLIS, () -> venue.says(report));
    }

    /** A batch goes whenever the book has changed, and otherwise every 100 ms. */
    private void publish() {
        Map<Integer, Long> levels = new HashMap<>(asks);
        entered.values().stream()
                .filter(order -> order.state == ChildState.WORKING)
                .forEach(order -> levels.merge(
                        order.child.price(), Sizes.whole(order.child.sizeHundredths() - order.filled), Long::sum));
        if (ticks++ % 100 == 0 || !levels.equals(published)) {
            Map<Integer, Long> changes = new TreeMap<>(levels);
            published.keySet().forEach(price -> changes.putIfAbsent(price, 0L));
            published = levels;
            long now = venue.now();
            shard.time.after(feedLagMillis * Time.MILLIS, () -> {
                changes.forEach(venue::asks);
                shard.market.feed(venue.name).caughtUp(now);
            });
        }
    }

    /** Half a millisecond more, so that nothing happens at the very time of a batch. */
    private void afterTrip(Runnable task) {
        long atNs = shard.time.nowNs() + (tripMillis + random.nextInt(tripMillis + 1)) * Time.MILLIS + Time.MILLIS / 2;
        lastArrivalNs = overtakes ? atNs : Math.max(atNs, lastArrivalNs);
        shard.time.after(lastArrivalNs - shard.time.nowNs(), task);
    }
}
