package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;

/**
 * One trader's statement for a span of time. It starts from the stakes as they are now. It must then hear all of the
 * trader's orders that have traded since the span began.
 */
public final class Statement {

    private final long fromMicros;
    private final long toMicros;
    private final List<Stakes> shards;
    private final ToIntFunction<Order> shardOf;

    private final Map<Place, StatementLine> lines = new TreeMap<>(Place.ORDER);

    /** How many, by the id of each order that has any. */
    private final Map<String, Integer> correctionsHeard = new HashMap<>();

    private long wholeAfterMicros;

    record Place(String contract, String venue) {
        static final Comparator<Place> ORDER =
                Comparator.comparing(Place::contract).thenComparing(Place::venue);
    }

    public Statement(long fromMicros, long toMicros, List<Stakes> shards, ToIntFunction<Order> shardOf) {
        this.shardOf = shardOf;

        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.shards = shards;
        wholeAfterMicros = fromMicros - 1;
        shards.forEach(shard -> shard.all()
                .forEach(stake -> lines.put(
                        new Place(stake.contract(), stake.venue()), new StatementLine(fromMicros, toMicros, stake))));
    }

    public void add(Order order) {
        order.fills().forEach(fill -> add(order, fill, Posting.of(Booking.of(order.terms(), fill))));
        addAgain(order);
    }

    /** Takes another version of an order that it has heard. A finished order's older version can lack corrections that the stakes count. */
    public void addAgain(Order order) {
        forNewCorrections(order, correctionsHeard, (trade, posting) -> add(order, trade, posting));
    }

    static void forNewCorrections(Order order, Map<String, Integer> correctionsHeard, BiConsumer<Fill, Posting> add) {
        for (int i = correctionsHeard.getOrDefault(order.id(), 0);
                i < order.corrections().size();
                i++) {
            correctionsHeard.put(order.id(), i + 1);
            add.accept(order.corrections().get(i).trade(), Posting.of(order, i));
        }
    }

    /** Whether an earlier release left a cost unrecorded, which the trader's orders from before the span may show. */
    public boolean needsOlderOrders() {
        return !lines.values().stream().allMatch(StatementLine::areCostsRecorded);
    }

    /** It has also heard every order that traded later than this. */
    public void hasHeardAllAfter(long micros) {
        wholeAfterMicros = Math.min(wholeAfterMicros, micros);
    }

    /** The {@link StatementLine#cells} of each contract and venue in which anything was held or booked. */
    public List<List<String>> rows() {
        return lines.entrySet().stream()
                .filter(line -> line.getValue().isActive())
                .map(line -> line.getValue().cells(isCosted(line.getKey()), wholeAfterMicros))
                .toList();
    }

    /** Size that was still carried at the span's end may have been on any venue. */
    private boolean isCosted(Place place) {
        StatementLine carried = lines.get(new Place(place.contract, ""));
        return !place.venue.isEmpty() && (carried == null || !carried.endsWithSize());
    }

    private void add(Order order, Fill trade, Posting posting) {
        String contract = order.key().contract();
        int number = shardOf.applyAsInt(order);
        // A shard may have been added since the stakes were read.
        Stakes shard = number < shards.size() ? shards.get(number) : null;
        if (shard == null || trade.version() > shard.version()) {
            return;
        }
        lines.computeIfAbsent(
                        new Place(contract, shard.start().carries(order, trade) ? "" : trade.venue()),
                        flat -> new StatementLine(
                                fromMicros,
                                toMicros,
                                new VenueStake(
                                        contract,
                                        flat.venue,
                                        Cost.NONE,
                                        List.of(),
                                        Resolution.NONE,
                                        List.of(),
                                        List.of())))
                .add(SpanEdge.Entry.of(trade, posting));
    }
}
