package io.crossvenue.venue.record;

import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.book.Listings;
import io.crossvenue.venue.config.Fee;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Quantities;
import java.util.Arrays;

/**
 * Records how long each best price stood, so that the audit can tell what an order could have had. Only the busiest
 * contracts are watched, and a price that soon went is left out, which keeps the record small.
 */
public final class StandingPrices implements BookSide.Watcher {
    static final int CONTRACTS = 8;
    private static final long STOOD_MIN_MICROS = 100_000;
    private static final int CENT = Books.DOLLAR / 100;
    private static final int SMALL_FILL_STEPS_MAX = 16;
    private static final int LARGE_FILL_CONTRACTS = 100_000;

    private final Context context;
    private final Books books;
    private final Recorder recorder;
    private final Best[] sides;

    /**
     * A price that has stood from that time until now, with at least this size.
     *
     * @param feeMicros a taker's for each contract of a large fill
     * @param worstFeeMicros the same, for the small fill that is rounded worst
     * @param others the least that other firms had there
     * @param left the sum of all the falls in their size
     */
    record Stood(
            String symbol,
            boolean bid,
            int price,
            long size,
            long feeMicros,
            long worstFeeMicros,
            long fromMicros,
            long others,
            long left) {}

    /** An empty side has the price 0. */
    private static final class Best {
        int price;
        long size;
        long leastSize;
        long others;
        long leastOthers;
        long left;
        long sinceMicros;
        long recordedUntilMicros;
    }

    public StandingPrices(Context context, Books books, Recorder recorder) {
        this.context = context;
        this.books = books;
        this.recorder = recorder;
        sides = new Best[2 * Math.min(CONTRACTS, context.config().contracts())];
        Arrays.setAll(sides, side -> new Best());
    }

    @Override
    public void level(int contract, boolean bid, int price, long size) {
        if (contract >= CONTRACTS) {
            return;
        }
        BookSide side = books.side(contract, bid);
        int top = side.size(0) == 0 ? 1 : 0; // A level that has just emptied is still there.
        int topPrice = top < side.depth() ? side.price(top) : 0;
        int index = 2 * contract + (bid ? 0 : 1);
        Best best = sides[index];
        long others = topPrice == 0 ? 0 : side.others(top);
        long shown = topPrice == 0 ? 0 : side.size(top);
        long now = context.clock().trueMicros();
        // Short parts let the audit tell how much stayed queued ahead of the desk's child.
        if (topPrice != best.price || (shown > others && now - best.recordedUntilMicros >= STOOD_MIN_MICROS)) {
            record(index);
        }
        best.left += Math.max(0, best.others - others);
        best.size = shown;
        best.others = others;
        if (topPrice == best.price) {
            best.leastSize = Math.min(best.leastSize, shown);
            best.leastOthers = Math.min(best.leastOthers, others);
            return;
        }
        best.price = topPrice;
        best.leastOthers = others;
        best.left = 0;
        best.leastSize = best.size;
        best.sinceMicros = now;
        best.recordedUntilMicros = best.sinceMicros;
    }

    /** Records the prices that still stand, up to now. */
    public void recordAll() {
        for (int index = 0; index < sides.length; index++) {
            record(index);
        }
    }

    /** The desk knows the venue's schedule, and holds a child to that as well as to its listing's. */
    private long worstFee(Listings.Terms terms, int price, boolean bid) {
        Fee usual = context.settings().fee();
        long worst = 0;
        for (long size = books.step(); size <= SMALL_FILL_STEPS_MAX * books.step(); size += books.step()) {
            long fee = Math.max(
                    usual.chargeMicros(price, size, false, !bid), terms.chargeMicros(usual, price, size, false, !bid));
            worst = Math.max(worst, (fee * Quantities.ONE + size - 1) / size);
        }
        return worst;
    }

    private void record(int index) {
        Best best = sides[index];
        long now = context.clock().trueMicros();
        if (best.price == 0 || now == best.recordedUntilMicros || now - best.sinceMicros < STOOD_MIN_MICROS) {
            return;
        }
        int contract = index / 2;
        Fee usual = context.settings().fee();
        Listings.Terms terms = books.listings().of(contract);
        boolean bid = index % 2 == 0;
        // A child may fill at a better price, where the fee can round up.
        int better = Math.max(1, Math.min(Books.DOLLAR - 1, best.price + (bid ? CENT : -CENT)));
        long worstFee = Math.max(worstFee(terms, best.price, bid), worstFee(terms, better, bid));
        recorder.best(new Stood(
                context.config().contractName(contract),
                bid,
                best.price,
                best.leastSize,
                terms.chargeMicros(usual, best.price, LARGE_FILL_CONTRACTS * Quantities.ONE, false, !bid)
                        / LARGE_FILL_CONTRACTS,
                worstFee,
                best.recordedUntilMicros,
                best.leastOthers,
                best.left));
        best.recordedUntilMicros = now;
        best.leastOthers = best.others;
        best.left = 0;
        best.leastSize = best.size;
    }
}
