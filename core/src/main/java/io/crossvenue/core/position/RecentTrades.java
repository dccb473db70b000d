package io.crossvenue.core.position;

import io.crossvenue.core.order.Basis;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A position's latest trades. A correction changes its trade here and books all later ones again, since a moving average cannot be
 * run backwards.
 *
 * @param older oldest first. They are kept outside the position's row, which every change of an order copies.
 */
record RecentTrades(List<TradePage> older, TradePage newest) {
    static final RecentTrades NONE = new RecentTrades(List.of(), TradePage.NONE);

    /** It bounds the time that one correction takes. */
    static final int KEPT = 10_000;

    private static final int PAGE_TRADES = 1_000;
    private static final int NEWEST_KEPT = 100;
    private static final int NEWEST_MAX = 150;

    /** The number of the next trade. */
    long next() {
        return newest.next();
    }

    /**
     * Books the posting of this part, and brings the costs up to date.
     *
     * @param everCarried a trade with no record may then stand in the list, as the adjustment that gave it a venue
     */
    RecentTrades after(Posting posting, int part, List<Cost> costs, boolean everCarried) {
        Booking was = posting.was();
        if (was == null) {
            return plus(part, posting.size(), posting.now().price(), costs);
        }
        boolean placed = posting.lots().stream().allMatch(lot -> lot.overall() != null)
                || (!everCarried && mayPrecede(part, was));
        RecentTrades listed = placed ? corrected(posting, part, costs) : null;
        if (listed == null) {
            TradePage.change(costs, part, cost -> cost.correctedUnlisted(was, posting.now()));
            return new RecentTrades(List.of(), TradePage.emptyAt(next() + 1)); // A late fill has taken a number.
        }
        return posting.grows() ? listed.plus(part, posting.size(), posting.now().price(), costs) : listed;
    }

    /** Whether the cost from before the list can have counted this trade. */
    private boolean mayPrecede(int part, Booking trade) {
        List<Cost> start = (older.isEmpty() ? newest : older.get(0)).before();
        return 1 + part < start.size() && start.get(1 + part).mayCount(trade);
    }

    /** Null for a lot that a restore has booked again under another number. */
    private @Nullable RecentTrades corrected(Posting posting, int part, List<Cost> costs) {
        List<TradePage> pages = new ArrayList<>(older);
        pages.add(newest.count() == 0 ? newest.startingFrom(costs) : newest);
        int changed = pages.size() - 1;
        for (Posting piece : posting.byLot()) {
            Basis before = piece.lots().get(0).overall();
            long number = before == null ? -1 : before.trades();
            Booking was = Objects.requireNonNull(piece.was());
            if (was.equals(piece.now())) {
                continue;
            } else if (number >= next()) {
                return null;
            }
            int place = 0;
            while (pages.get(place).next() <= number) {
                place++;
            }
            TradePage page = number < pages.get(place).first()
                    ? correctedBefore(pages.get(place), part, was, piece.now())
                    : pages.get(place).replacing(number, part, was.size(), piece.now());
            if (page == null) {
                return null;
            }
            pages.set(place, page);
            changed = Math.min(changed, place);
        }
        for (int place = changed + 1; place < pages.size(); place++) {
            pages.set(place, pages.get(place).startingFrom(pages.get(place - 1).after()));
        }
        TradePage last = pages.remove(pages.size() - 1);
        costs.clear();
        costs.addAll(last.after());
        return new RecentTrades(List.copyOf(pages), last.count() == 0 ? TradePage.emptyAt(next()) : last);
    }

    private static TradePage correctedBefore(TradePage oldest, int part, Booking was, Booking now) {
        List<Cost> start = new ArrayList<>(oldest.before());
        TradePage.change(start, part, cost -> cost.correctedUnlisted(was, now));
        return oldest.startingFrom(start);
    }

    private RecentTrades plus(int part, long size, int price, List<Cost> costs) {
        TradePage longer = newest.plus(part, size, price, costs);
        TradePage.change(costs, part, cost -> cost.trade(size, price));
        if (longer.count() < NEWEST_MAX) {
            return new RecentTrades(older, longer);
        }
        List<TradePage> cut = longer.cutAfter(NEWEST_MAX - NEWEST_KEPT);
        List<TradePage> pages = new ArrayList<>(older);
        boolean room = !pages.isEmpty() && pages.get(pages.size() - 1).count() < PAGE_TRADES;
        pages.add(room ? pages.remove(pages.size() - 1).followedBy(cut.get(0)) : cut.get(0));
        pages.removeIf(page -> page.next() <= longer.next() - KEPT);
        return new RecentTrades(List.copyOf(pages), cut.get(1));
    }
}
