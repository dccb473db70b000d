package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One trader's span of time in one contract on one venue. It starts from the stake as it is now, and takes off what was booked since. */
final class StatementLine {
    private final VenueStake stake;
    private final SpanEdge opening;
    private final SpanEdge closing;

    private long trades;
    private long bought;
    private long sold;
    private long feesMicros;
    private long tradeCashMicros;

    StatementLine(long fromMicros, long toMicros, VenueStake stake) {
        this.stake = stake;
        opening = new SpanEdge(fromMicros, stake);
        closing = new SpanEdge(toMicros, stake);
        Map<String, BookedAdjustment> records =
                stake.records().stream().collect(Collectors.toMap(BookedAdjustment::id, each -> each));
        for (Adjustment each : stake.adjustments()) {
            Booking booked = Booking.of(each);
            // Giving carried size a venue moves no money, so the row with no venue takes back what the venue's row
            // counts.
            Booking trade = stake.venue().isEmpty()
                    ? new Booking("", -booked.size(), booked.price(), -booked.feeMicros())
                    : booked;
            Posting posting =
                    each.isUndo() ? Posting.undoing(trade, records.get(each.originalId())) : Posting.of(trade);
            BookedAdjustment place = records.get(each.id());
            add(
                    place == null
                            ? new SpanEdge.Entry(each.atMicros(), SpanEdge.Entry.UNPLACED, 0, posting, null)
                            : new SpanEdge.Entry(
                                    each.atMicros(), place.afterVersion(), place.number(), posting, place.onVenue()));
        }
    }

    /**
     * Call it for all that the stake counts. A correction counts when it was booked, so a bust of an earlier day's purchase is
     * a negative one.
     */
    void add(SpanEdge.Entry entry) {
        opening.hear(entry);
        closing.hear(entry);
        if (entry.atMicros() >= opening.micros && entry.atMicros() < closing.micros) {
            Booking was = entry.posting().was();
            count(entry.posting().now(), 1);
            if (was == null) {
                trades++;
            } else {
                count(was, -1);
            }
        }
    }

    /** Whether it ends with size, paid out or not. */
    boolean endsWithSize() {
        return closing.size() != 0;
    }

    boolean areCostsRecorded() {
        return stake.venue().isEmpty() || (opening.isCostRecorded() && closing.isCostRecorded());
    }

    /** Whether any cell is other than 0. The cash, cost and profit are 0 if these are. */
    boolean isActive() {
        return LongStream.of(
                        opening.held(),
                        trades,
                        bought,
                        sold,
                        feesMicros,
                        payoutsMicros(),
                        tradeCashMicros,
                        closing.held())
                .anyMatch(cell -> cell != 0);
    }

    /**
     * The contract, venue, opening position, trades, bought, sold, fees, payouts, cash, closing position, its cost, and the
     * profit realized in the span. The last two are empty if a cost is not known.
     *
     * @param costed whether the whole position's cost was known at the span's end
     */
    List<String> cells(boolean costed, long wholeAfterMicros) {
        OptionalLong openingCost = opening.costMicros(wholeAfterMicros);
        OptionalLong closingCost = closing.costMicros(wholeAfterMicros);
        long cashMicros = tradeCashMicros + payoutsMicros();
        return List.of(
                stake.contract(),
                stake.venue(),
                Sizes.text(opening.held()),
                Long.toString(trades),
                Sizes.text(bought),
                Sizes.text(sold),
                Dollars.moneyText(feesMicros),
                Dollars.moneyText(payoutsMicros()),
                Dollars.moneyText(cashMicros),
                Sizes.text(closing.held()),
                closingCost.isPresent() && (costed || closing.held() == 0)
                        ? Dollars.moneyText(closingCost.getAsLong())
                        : "",
                costed && openingCost.isPresent() && closingCost.isPresent()
                        ? Dollars.moneyText(cashMicros + closingCost.getAsLong() - openingCost.getAsLong())
                        : "");
    }

    private void count(Booking trade, int sign) {
        bought += sign * Math.max(0, trade.size());
        sold += sign * Math.max(0, -trade.size());
        feesMicros += sign * trade.feeMicros();
        tradeCashMicros += sign * trade.cashMicros();
    }

    private long payoutsMicros() {
        return closing.paidMicros() - opening.paidMicros();
    }
}
