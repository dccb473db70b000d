package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One trader's span of time in one contract on one venue. It starts from the stake as it is now, and takes off what was booked since. */
public final class StatementLine {
    private final long fromMicros;
    private final long toMicros;

    /** Null if the contract has retired, and so only the span's trades are known. */
    private final @Nullable VenueStake stake;

    private long opening;
    private long closing;
    private long closingCashMicros;
    private long trades;
    private long bought;
    private long sold;
    private long feesMicros;
    private long tradeCashMicros;

    public StatementLine(long fromMicros, long toMicros, @Nullable VenueStake stake) {
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.stake = stake;
        if (stake != null) {
            opening = stake.size();
            closing = stake.size();
            closingCashMicros = stake.cashMicros();
            for (Adjustment each : stake.adjustments()) {
                trade(
                        stake.venue().isEmpty() ? new Booking("", -each.size(), 0, 0) : Booking.of(each),
                        each.atMicros());
            }
        }
    }

    /** Call it for each trade that the stake counts, and that may be from the span or later. */
    public void trade(Booking trade, long atMicros) {
        trades += inSpan(atMicros) ? 1 : 0;
        count(trade, 1, atMicros);
    }

    /** The same for a correction. It counts when it was booked, so a bust of an earlier day's purchase is a negative one. */
    public void correct(Booking was, Booking now, long atMicros) {
        count(was, -1, atMicros);
        count(now, 1, atMicros);
    }

    /** Whether anything was held or booked in the span. */
    public boolean isActive() {
        return heldAt(fromMicros, opening) != 0
                || trades != 0
                || bought != 0
                || sold != 0
                || tradeCashMicros != 0
                || feesMicros != 0;
    }

    /** The opening position, trades, bought, sold, fees, payouts, cash, closing position, mark and profit to date. What is not known is empty. */
    public List<String> cells() {
        boolean known = stake != null;
        long held = heldAt(toMicros, closing);
        long payoutsMicros = paidBy(toMicros, closing) - paidBy(fromMicros, opening);
        long markMicros = markMicros();
        boolean valued = stake != null && stake.costed() && (held == 0 || markMicros != Valuation.NO_MARK);
        return List.of(
                known ? Sizes.text(heldAt(fromMicros, opening)) : "",
                Long.toString(trades),
                Sizes.text(bought),
                Sizes.text(sold),
                Dollars.moneyText(feesMicros),
                known ? Dollars.moneyText(payoutsMicros) : "",
                Dollars.moneyText(tradeCashMicros + payoutsMicros),
                known ? Sizes.text(held) : "",
                markMicros == Valuation.NO_MARK ? "" : Dollars.moneyText(markMicros),
                valued ? Dollars.moneyText(closingCashMicros + Sizes.totalMicros(markMicros, closing)) : "");
    }

    private void count(Booking trade, int sign, long atMicros) {
        opening -= atMicros >= fromMicros ? sign * trade.size() : 0;
        if (inSpan(atMicros)) {
            bought += sign * Math.max(0, trade.size());
            sold += sign * Math.max(0, -trade.size());
            feesMicros += sign * trade.feeMicros();
            tradeCashMicros += sign * trade.cashMicros();
        } else if (atMicros >= toMicros) {
            closing -= sign * trade.size();
            closingCashMicros -= sign * trade.cashMicros();
        }
    }

    private boolean inSpan(long micros) {
        return micros >= fromMicros && micros < toMicros;
    }

    /** Past prices are not kept, so this is the payout if there is one by now, and otherwise the present mark. */
    private long markMicros() {
        Payout payout = payoutBefore(Long.MAX_VALUE);
        return payout != null
                ? payout.price() * Dollars.MICROS_PER_PRICE_UNIT
                : stake == null ? Valuation.NO_MARK : stake.markMicros();
    }

    private long heldAt(long micros, long size) {
        return payoutBefore(micros) == null ? size : 0;
    }

    private long paidBy(long micros, long size) {
        Payout payout = payoutBefore(micros);
        return payout == null ? 0 : Sizes.valueMicros(payout.price(), size);
    }

    private @Nullable Payout payoutBefore(long micros) {
        Payout payout = stake == null ? null : stake.payout();
        return payout != null && payout.atMicros() < micros ? payout : null;
    }
}
