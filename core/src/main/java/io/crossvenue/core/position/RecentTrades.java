package io.crossvenue.core.position;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * A position's latest trades as they stand, and its costs before them. A correction changes its trade here and books them all
 * again, since a moving average cannot be run backwards. A list of costs has the overall one, and then each part's.
 *
 * @param first the number of the oldest
 * @param before it leaves out the costs at its end that are of nothing
 * @param packed each trade's part, size and price. Only a correction unpacks them.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
record RecentTrades(long first, int count, List<Cost> before, byte[] packed) {
    static final RecentTrades NONE = new RecentTrades(0, 0, List.of(), new byte[0]);

    /** Every change of an order copies them, and they stay in memory. */
    private static final int KEPT = 100;

    private static final int COUNT_MAX = 128;

    private record Trade(int part, long size, int price) {
        void bookTo(List<Cost> costs) {
            change(costs, 0, cost -> cost.trade(size, price));
            change(costs, 1 + part, cost -> cost.trade(size, price));
        }

        ByteWriter write(ByteWriter out) {
            return out.number(part).signedSize(size).number(price);
        }
    }

    /** The number of the next trade. */
    long next() {
        return first + count;
    }

    /** Books the posting of this part, and brings the costs up to date. */
    RecentTrades after(Posting posting, int part, List<Cost> costs) {
        if (posting.was() == null) {
            return plus(new Trade(part, posting.size(), posting.now().price()), costs);
        }
        List<Trade> trades = unpack();
        if (!posting.lots().stream().allMatch(lot -> accountsFor(lot, part, trades))) {
            apply(posting, part, costs);
            return new RecentTrades(next() + 1, 0, NONE.before, NONE.packed); // A late fill has taken a number.
        }
        List<Cost> start = new ArrayList<>(count == 0 ? costs : before);
        for (Posting piece : posting.byLot()) {
            long place = placeOf(piece.lots().get(0));
            if (place < 0) {
                apply(piece, part, start);
            } else {
                trades.set(
                        (int) place,
                        new Trade(part, piece.now().size(), piece.now().price()));
            }
        }
        RecentTrades corrected = of(first, start, trades);
        costs.clear();
        costs.addAll(start);
        trades.forEach(trade -> trade.bookTo(costs));
        return posting.grows()
                ? corrected.plus(new Trade(part, posting.size(), posting.now().price()), costs)
                : corrected;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RecentTrades that
                && first == that.first
                && before.equals(that.before)
                && Arrays.equals(packed, that.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return before + " and from " + first + " " + unpack();
    }

    /** False for a lot with no record, and for one that a restore has booked again under another number. */
    private boolean accountsFor(Posting.Lot lot, int part, List<Trade> trades) {
        if (lot.overall() == null || placeOf(lot) >= count) {
            return false;
        }
        Trade listed = placeOf(lot) < 0 ? null : trades.get((int) placeOf(lot));
        return listed == null || (listed.part == part && listed.size == lot.size());
    }

    private long placeOf(Posting.Lot lot) {
        return Objects.requireNonNull(lot.overall()).trades() - first;
    }

    private RecentTrades plus(Trade trade, List<Cost> costs) {
        if (count == COUNT_MAX) {
            List<Trade> trades = unpack();
            List<Cost> start = new ArrayList<>(before);
            trades.subList(0, count - KEPT).forEach(oldest -> oldest.bookTo(start));
            return of(next() - KEPT, start, trades.subList(count - KEPT, count)).plus(trade, costs);
        }
        List<Cost> start = count > 0 || costs.stream().allMatch(Cost.NONE::equals) ? before : List.copyOf(costs);
        trade.bookTo(costs);
        byte[] added = trade.write(new ByteWriter(32)).toBytes();
        byte[] longer = Arrays.copyOf(packed, packed.length + added.length);
        System.arraycopy(added, 0, longer, packed.length, added.length);
        return new RecentTrades(first, count + 1, start, longer);
    }

    private static RecentTrades of(long first, List<Cost> before, List<Trade> trades) {
        ByteWriter out = new ByteWriter(8 * COUNT_MAX);
        trades.forEach(trade -> trade.write(out));
        return new RecentTrades(
                first, trades.size(), trades.isEmpty() ? List.of() : List.copyOf(before), out.toBytes());
    }

    private List<Trade> unpack() {
        ByteReader in = new ByteReader(packed);
        List<Trade> trades = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            trades.add(new Trade(in.intNumber(), in.signedSize(), in.intNumber()));
        }
        return trades;
    }

    private static void apply(Posting posting, int part, List<Cost> costs) {
        change(costs, 0, cost -> posting.applyTo(cost, Posting.Lot::overall));
        change(costs, 1 + part, cost -> posting.applyTo(cost, Posting.Lot::onVenue));
    }

    private static void change(List<Cost> costs, int place, UnaryOperator<Cost> change) {
        while (costs.size() <= place) {
            costs.add(Cost.NONE);
        }
        costs.set(place, change.apply(costs.get(place)));
    }
}
