package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Adds positions up into {@link Valuation}. */
final class ValuationSum {
    private final Map<String, Long> byVenue = new TreeMap<>();
    private long size;
    private long carried;
    private long cashMicros;
    private long feesMicros;
    private long basisMicros;
    private long realizedMicros;
    private long markMicros = Valuation.NO_MARK;
    private long unrealizedMicros;
    private long exposureMicros;
    private long openBuy;
    private long openSell;
    private int positions;
    private int uncosted;
    private int unmarked;
    private int valued;

    /** For positions in one contract, whose exposures offset each other. */
    void add(TraderPosition held, Resolution results, long mark) {
        TraderPosition position = held.paidOut(results);
        long cash = 0;
        for (TraderPosition.Part part : position.parts()) {
            byVenue.merge(part.venue(), part.cost().size(), Long::sum);
            cash += part.cashMicros();
            feesMicros += part.feesMicros();
        }
        OptionalInt payout = position.carried() == 0 ? OptionalInt.empty() : results.agreedPrice();
        long unpaid = payout.isPresent() ? position.cost().size() : position.size();
        size += unpaid;
        carried += position.carried();
        cashMicros += cash + Sizes.valueMicros(payout.orElse(0), position.carried());
        openBuy += position.openBuy();
        openSell += position.openSell();
        positions++;
        unmarked += mark == Valuation.NO_MARK && unpaid != 0 ? 1 : 0;
        markMicros = mark;
        if (position.carried() == 0) {
            addProfit(position.cost(), cash);
        } else {
            uncosted++;
        }
        long wholeMicros = Sizes.valueMicros(Dollars.ONE, Math.abs(size));
        exposureMicros =
                mark == Valuation.NO_MARK ? wholeMicros : Sizes.totalMicros(mark, size) + (size < 0 ? wholeMicros : 0);
    }

    /** For figures of different contracts, whose exposures add up. */
    void add(Valuation other) {
        other.byVenue().forEach((venue, held) -> byVenue.merge(venue, held, Long::sum));
        markMicros = positions == 0 ? other.markMicros() : Valuation.NO_MARK;
        size += other.size();
        carried += other.carried();
        cashMicros += other.cashMicros();
        feesMicros += other.feesMicros();
        basisMicros += other.basisMicros();
        realizedMicros += other.realizedMicros();
        unrealizedMicros += other.unrealizedMicros();
        exposureMicros += other.exposureMicros();
        openBuy += other.openBuy();
        openSell += other.openSell();
        positions += other.positions();
        uncosted += other.uncosted();
        unmarked += other.unmarked();
        valued += other.valued();
    }

    /** Nothing may be added afterwards. */
    Valuation figures(String name) {
        return new Valuation(
                name,
                size,
                byVenue,
                carried,
                cashMicros,
                feesMicros,
                basisMicros,
                realizedMicros,
                markMicros,
                unrealizedMicros,
                exposureMicros,
                openBuy,
                openSell,
                positions,
                uncosted,
                unmarked,
                valued);
    }

    private void addProfit(Cost cost, long cash) {
        basisMicros += cost.basisMicros();
        realizedMicros += cash + cost.basisMicros();
        if (markMicros != Valuation.NO_MARK) {
            unrealizedMicros += Sizes.totalMicros(markMicros, cost.size()) - cost.basisMicros();
            valued++;
        }
    }
}
