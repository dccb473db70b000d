package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One trader's span of time in one contract on one venue. It starts from the stake as it is now, and takes off what was booked since. */
final class StatementLine {
    private final long fromMicros;
    private final long toMicros;
    private final VenueStake stake;
    private final long keptSinceMicros;

    /** Null unless it keeps all trades, to book them again. */
    private @Nullable List<CostHistory.Entry> entries;

    // The first that was booked since each end of the span. What was held before it is what was held at that time.
    private CostHistory.@Nullable Entry afterOpening;
    private CostHistory.@Nullable Entry afterClosing;

    private long opening;
    private long closing;
    private long trades;
    private long bought;
    private long sold;
    private long feesMicros;
    private long tradeCashMicros;

    StatementLine(long fromMicros, long toMicros, VenueStake stake, long keptSinceMicros, boolean keepsTrades) {
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.stake = stake;
        this.keptSinceMicros = keptSinceMicros;
        entries = keepsTrades && stake.costed() ? new ArrayList<>() : null;
        opening = stake.cost().size();
        closing = opening;
        for (Adjustment each : stake.adjustments()) {
            Booking booked = Booking.of(each);
            Booking trade = stake.venue().isEmpty() ? new Booking("", -booked.size(), 0, 0) : booked;
            add(
                    each.isUndo()
                            ? new CostHistory.Entry(each.atMicros(), 0, trade, trade.busted(), null)
                            : new CostHistory.Entry(each.atMicros(), 0, null, trade, null));
        }
    }

    /**
     * Call it for all that the stake counts. A correction counts when it was booked, so a bust of an earlier day's purchase is
     * a negative one. Returns whether it keeps the entry.
     */
    boolean add(CostHistory.Entry entry) {
        if (entry.atMicros() >= fromMicros) {
            opening -= entry.size();
            afterOpening = earlier(afterOpening, entry);
        }
        if (entry.atMicros() >= toMicros) {
            closing -= entry.size();
            afterClosing = earlier(afterClosing, entry);
        }
        if (entry.atMicros() >= fromMicros && entry.atMicros() < toMicros) {
            count(entry.now(), 1);
            if (entry.was() == null) {
                trades++;
            } else {
                count(entry.was(), -1);
            }
        }
        return entries != null && entries.add(entry);
    }

    /** Returns how many trades that frees. */
    int forgetCosts() {
        int freed = entries == null ? 0 : entries.size() - stake.adjustments().size();
        entries = null;
        return freed;
    }

    /** Whether it shows a cost that only older trades can tell. */
    boolean lacksCost() {
        return stake.costed()
                && isActive()
                && (recordedCost(fromMicros, opening, afterOpening).isEmpty()
                        || recordedCost(toMicros, closing, afterClosing).isEmpty());
    }

    /** Whether anything was held or booked in the span. */
    boolean isActive() {
        return heldAt(fromMicros, opening) != 0
                || trades != 0
                || bought != 0
                || sold != 0
                || tradeCashMicros != 0
                || feesMicros != 0
                || payoutsMicros() != 0;
    }

    /**
     * The contract, venue, opening position, trades, bought, sold, fees, payouts, cash, closing position, its cost, and the
     * profit realized in the span. The last two are empty if a cost is not known.
     */
    List<String> cells() {
        OptionalLong openingCost = recordedCost(fromMicros, opening, afterOpening);
        OptionalLong closingCost = recordedCost(toMicros, closing, afterClosing);
        if (entries != null && lacksCost()) {
            CostHistory costs = new CostHistory(stake, entries, keptSinceMicros);
            openingCost = openingCost.isPresent() ? openingCost : costs.basisBefore(fromMicros);
            closingCost = closingCost.isPresent() ? closingCost : costs.basisBefore(toMicros);
        }
        long cashMicros = tradeCashMicros + payoutsMicros();
        return List.of(
                stake.contract(),
                stake.venue(),
                Sizes.text(heldAt(fromMicros, opening)),
                Long.toString(trades),
                Sizes.text(bought),
                Sizes.text(sold),
                Dollars.moneyText(feesMicros),
                Dollars.moneyText(payoutsMicros()),
                Dollars.moneyText(cashMicros),
                Sizes.text(heldAt(toMicros, closing)),
                closingCost.isPresent() ? Dollars.moneyText(closingCost.getAsLong()) : "",
                stake.costed() && openingCost.isPresent() && closingCost.isPresent()
                        ? Dollars.moneyText(cashMicros + closingCost.getAsLong() - openingCost.getAsLong())
                        : "");
    }

    private void count(Booking trade, int sign) {
        bought += sign * Math.max(0, trade.size());
        sold += sign * Math.max(0, -trade.size());
        feesMicros += sign * trade.feeMicros();
        tradeCashMicros += sign * trade.cashMicros();
    }

    /** The sizes differ if trades were not booked in the order of their times, and then the record is of another moment. */
    private OptionalLong recordedCost(long micros, long size, CostHistory.@Nullable Entry next) {
        if (heldAt(micros, size) == 0) {
            return OptionalLong.of(0);
        }
        Basis held = next == null ? new Basis(stake.cost().size(), stake.cost().basisMicros()) : next.heldBefore();
        return stake.costed() && held != null && held.size() == size
                ? OptionalLong.of(held.micros())
                : OptionalLong.empty();
    }

    private static CostHistory.Entry earlier(CostHistory.@Nullable Entry known, CostHistory.Entry entry) {
        return known != null && CostHistory.Entry.IN_TIME.compare(known, entry) <= 0 ? known : entry;
    }

    private long payoutsMicros() {
        return paidBy(toMicros, closing) - paidBy(fromMicros, opening);
    }

    private long heldAt(long micros, long size) {
        return stake.payoutBefore(micros).isEmpty() ? size : 0;
    }

    private long paidBy(long micros, long size) {
        return Sizes.valueMicros(stake.payoutBefore(micros).orElse(0), size);
    }
}
