package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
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

    /** Null if the costs cannot be known. */
    private @Nullable List<CostHistory.Entry> entries;

    private long opening;
    private long closing;
    private long trades;
    private long bought;
    private long sold;
    private long feesMicros;
    private long tradeCashMicros;

    StatementLine(long fromMicros, long toMicros, VenueStake stake, long keptSinceMicros) {
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.stake = stake;
        this.keptSinceMicros = keptSinceMicros;
        entries = stake.costed() ? new ArrayList<>() : null;
        opening = stake.cost().size();
        closing = opening;
        for (Adjustment each : stake.adjustments()) {
            Booking booked = Booking.of(each);
            Booking trade = stake.venue().isEmpty() ? new Booking("", -booked.size(), 0, 0) : booked;
            add(
                    each.isUndo()
                            ? new CostHistory.Entry(each.atMicros(), 0, trade, trade.busted())
                            : new CostHistory.Entry(each.atMicros(), 0, null, trade));
        }
    }

    /**
     * Call it for all that the stake counts. A correction counts when it was booked, so a bust of an earlier day's purchase is
     * a negative one. Returns whether it keeps the entry.
     */
    boolean add(CostHistory.Entry entry) {
        opening -= entry.atMicros() >= fromMicros ? entry.size() : 0;
        closing -= entry.atMicros() >= toMicros ? entry.size() : 0;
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
        CostHistory costs = entries == null ? null : new CostHistory(stake, entries, keptSinceMicros);
        OptionalLong openingCost = costAt(costs, fromMicros, opening);
        OptionalLong closingCost = costAt(costs, toMicros, closing);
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

    private OptionalLong costAt(@Nullable CostHistory costs, long micros, long size) {
        if (heldAt(micros, size) == 0) {
            return OptionalLong.of(0);
        }
        return costs == null ? OptionalLong.empty() : costs.basisBefore(micros);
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
