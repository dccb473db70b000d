package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One trader's statement for a span of time. It starts from the stakes as they are now. It must then hear all of the
 * trader's orders that have traded since the span began.
 */
public final class Statement {
    /** It keeps at most so many trades, to find past costs. A line that needs more goes without those costs. */
    private static final int KEPT_MAX = 1_000_000;

    private final long fromMicros;
    private final long toMicros;
    private final List<Stakes> shards;
    private final boolean hearsAllOrders;
    private final Map<Place, StatementLine> lines =
            new TreeMap<>(Comparator.comparing(Place::contract).thenComparing(Place::venue));
    private int kept;

    /** How many, by the id of each order that has any. */
    private final Map<String, Integer> correctionsHeard = new HashMap<>();

    private record Place(String contract, String venue) {}

    public Statement(long fromMicros, long toMicros, List<Stakes> shards) {
        this(fromMicros, toMicros, shards, false);
    }

    private Statement(long fromMicros, long toMicros, List<Stakes> shards, boolean hearsAllOrders) {
        this.hearsAllOrders = hearsAllOrders;
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.shards = shards;
        shards.forEach(shard -> shard.all()
                .forEach(stake -> lines.put(new Place(stake.contract(), stake.venue()), lineOf(stake, shard))));
    }

    public void add(Order order) {
        order.fills().forEach(fill -> add(order, fill, null, Booking.of(order.terms(), fill)));
        addAgain(order);
    }

    /** Takes another version of an order that it has heard. A finished order's older version can lack corrections that the stakes count. */
    public void addAgain(Order order) {
        for (int i = correctionsHeard.getOrDefault(order.id(), 0);
                i < order.corrections().size();
                i++) {
            correctionsHeard.put(order.id(), i + 1);
            Correction correction = order.corrections().get(i);
            add(
                    order,
                    correction.trade(),
                    Booking.standing(order, correction, i),
                    Booking.standing(order, correction, i + 1));
        }
    }

    /** Whether {@link #ofAllOrders} may find a cost that this one lacks, as when an adjustment came first after a cut-off. */
    public boolean needsOlderOrders() {
        return !hearsAllOrders && lines.values().stream().anyMatch(StatementLine::lacksCost);
    }

    /** A new statement of the same stakes, which must hear every kept order of the trader. */
    public Statement ofAllOrders() {
        return new Statement(fromMicros, toMicros, shards, true);
    }

    /** The {@link StatementLine#cells} of each contract and venue in which anything was held or booked. */
    public List<List<String>> rows() {
        return lines.values().stream()
                .filter(StatementLine::isActive)
                .map(StatementLine::cells)
                .toList();
    }

    private void add(Order order, Fill trade, @Nullable Booking was, Booking now) {
        String contract = order.key().contract();
        Stakes shard = shards.get(OrderIds.shardOfContract(contract, shards.size()));
        if (trade.version() > shard.version()) {
            return;
        }
        StatementLine line = lines.computeIfAbsent(
                new Place(contract, shard.start().carries(order) ? "" : trade.venue()),
                flat -> lineOf(
                        new VenueStake(contract, flat.venue, Cost.NONE, 0, false, Resolution.NONE, List.of()), shard));
        if (line.add(new CostHistory.Entry(trade.atMicros(), trade.version(), was, now, trade.heldBefore()))
                && ++kept > KEPT_MAX) {
            kept -= line.forgetCosts();
        }
    }

    private StatementLine lineOf(VenueStake stake, Stakes shard) {
        return new StatementLine(fromMicros, toMicros, stake, shard.keptSinceMicros(), hearsAllOrders);
    }
}
