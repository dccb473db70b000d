package io.crossvenue.core.market;

import org.jspecify.annotations.Nullable;

/** One side's {@link Claims}, with their sums in a small hash table by price. */
final class SideClaims {
    private static final int SLOTS = 61;
    private static final ClaimedLevel EMPTY = new ClaimedLevel(0);

    @Nullable
    ClaimedLevel @Nullable [] cells;

    /** How many claims there are on all the size, by their price as a cost to the taker. */
    final PriceTotals gone = new PriceTotals();

    long goneThrough = Long.MIN_VALUE;
    int claims;

    /** Those in doubt, the oldest doubt first. */
    final ClaimHeap doubts = new ClaimHeap(true);

    ClaimedLevel at(int price) {
        ClaimedLevel cell = cells == null ? null : cells[price % SLOTS];
        while (cell != null && cell.price != price) {
            cell = cell.next;
        }
        return cell == null ? EMPTY : cell;
    }

    @SuppressWarnings("ReferenceEquality")
    ClaimedLevel open(int price) {
        ClaimedLevel cell = at(price);
        if (cell == EMPTY) {
            cells = cells == null ? new ClaimedLevel[SLOTS] : cells;
            cell = new ClaimedLevel(price);
            cell.next = cells[price % SLOTS];
            cells[price % SLOTS] = cell;
        }
        return cell;
    }

    @SuppressWarnings({"ReferenceEquality", "NullAway"})
    void closeIfUnused(ClaimedLevel cell) {
        if (cell.claims > 0 || cell.othersBefore != ClaimedLevel.UNKNOWN) {
            return;
        }
        ClaimedLevel before = cells[cell.price % SLOTS];
        if (before == cell) {
            cells[cell.price % SLOTS] = cell.next;
            return;
        }
        while (before.next != cell) {
            before = before.next;
        }
        before.next = cell.next;
    }
}
