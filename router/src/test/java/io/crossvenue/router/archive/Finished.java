package io.crossvenue.router.archive;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Makes finished orders. The nth has version 3n, because open orders use up versions too. */
public final class Finished {
    static final int TRADERS = 3;

    private static final OrderIds IDS = new OrderIds("K7Q2M9XA", 0);
    private static final List<String> VENUES = List.of("alder", "birch", "cedar", "dogwood", "elm", "fir");

    private Finished() {}

    public static long version(long n) {
        return 3 * n;
    }

    /** Buys n contracts of C0. */
    static Order nth(long n) {
        return order(n, version(n), new OrderKey("T" + n % TRADERS, "C0", "o" + n), Side.BUY, n);
    }

    public static List<Order> range(long first, long last) {
        return java.util.stream.LongStream.rangeClosed(first, last)
                .mapToObj(Finished::nth)
                .toList();
    }

    public static List<PackedOrder> packed(List<Order> orders) {
        return orders.stream()
                .map(order -> new PackedOrder(order, Codec.encode(order)))
                .toList();
    }

    /** The order as a late fill of one contract leaves it. */
    static Order corrected(Order order, long version) {
        Fill first = order.fills().get(0);
        List<Correction> corrections = new ArrayList<>(order.corrections());
        corrections.add(new Correction(
                Correction.Kind.LATE_FILL,
                "late" + version,
                new Fill(first.childId(), "late" + version, first.venue(), first.price(), 1_00, 0, 1, version)));
        return new Order(
                order.id(),
                order.number(),
                order.key(),
                order.submitted(),
                order.terms(),
                order.amendments(),
                null,
                null,
                false,
                order.childrenMax(),
                order.status(),
                order.children(),
                order.fills(),
                order.arrival(),
                order.notes(),
                order.createdAtMicros(),
                order.updatedAtMicros(),
                version,
                corrections,
                null,
                order.ended(),
                order.timeline(),
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                0,
                false,
                null,
                false,
                null);
    }

    /** Lets the time pass, and returns how many orders are then removed. */
    static int age(OrderStore store, long elapsedMillis, long retentionMillis) {
        store.pass(elapsedMillis, 1);
        return store.removeOld(retentionMillis);
    }

    /** What T0 holds after the first n. */
    static long heldByT0(long n) {
        return TRADERS * (n / TRADERS) * (n / TRADERS + 1) / 2;
    }

    /** The nth, with this version, and filled within 2 ms after the time. */
    static Order filledAt(long n, long version, long micros) {
        return order(n, version, new OrderKey("T0", "C0", "o" + n), Side.BUY, 1, micros, new Amendment[0]);
    }

    /** With two children, a fill and six levels seen on arrival, like a typical order of the desk. */
    static Order order(long number, long version, OrderKey key, Side side, long size, Amendment... amendments) {
        return order(number, version, key, side, size, 1_800_000_000_000_000L + number * 1_500, amendments);
    }

    static Order order(
            long number, long version, OrderKey key, Side side, long size, long aboutMicros, Amendment[] amendments) {
        SplittableRandom random = new SplittableRandom(number);
        String id = IDS.of(number);
        long now = aboutMicros + random.nextInt(1_000);
        int price = 100 * random.nextInt(5, 90);
        Terms terms = new Terms(side, Outcome.YES, Sizes.of(size), price + 300, TimeInForce.IOC, 0);
        List<Child> children = new ArrayList<>();
        for (ChildState state : List.of(ChildState.CANCELLED, ChildState.FILLED)) {
            long filled = state == ChildState.FILLED ? size : 0;
            Listing listing = new Listing(VENUES.get(random.nextInt(6)), key.contract(), Outcome.YES);
            children.add(new Child(
                    OrderIds.child(id, children.size() + 1),
                    new Intent(listing, price, Sizes.of(size), false, 0),
                    state,
                    Sizes.of(filled),
                    Sizes.of(filled),
                    now + random.nextInt(9_000),
                    now + random.nextInt(9_000),
                    now + random.nextInt(9_000),
                    0,
                    ""));
        }
        Child last = children.get(1);
        Fill fill = new Fill(
                last.id(),
                last.venue() + "-" + number,
                last.venue(),
                price,
                Sizes.of(size),
                size * 9_000,
                now + 77,
                version);
        List<Level> seen = VENUES.stream()
                .map(venue -> new Level(
                        venue,
                        price + 100 * random.nextInt(3),
                        price * 100L + random.nextInt(20_000),
                        Sizes.of(random.nextInt(9_000))))
                .toList();
        return new Order(
                id,
                number,
                key,
                terms,
                terms,
                List.of(amendments),
                null,
                null,
                false,
                500,
                Status.FILLED,
                children,
                List.of(fill),
                new Arrival(seen, last.venue(), Sizes.of(size), random.nextInt(1_000_000), List.of(), 0),
                List.of(),
                now,
                now + random.nextInt(20_000),
                version,
                List.of(),
                null,
                null,
                Timeline.NONE,
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                0,
                false,
                null,
                false,
                null);
    }
}
