package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Side;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Adds positions up into {@link Valuation}. */
final class ValuationSum {

    /** A sum of the whole desk adds to these at random, where a map's nodes would each be a miss of the cache. */
    private String[] venues = {};

    private long[] sizes = {};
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
    private int carrying;

    /** Of so many positions in one contract, none with carried size, whose figures have been added up and paid out. */
    static ValuationSum ofTotals(
            Cost cost, List<TraderPosition.Part> parts, OpenSizes open, long mark, int count, int notFlat) {
        ValuationSum sum = new ValuationSum();
        sum.add(new TraderPosition(cost, parts, 0, OpenSizes.NONE), Resolution.NONE, mark);
        sum.openBuy = open.all(Side.BUY);
        sum.openSell = open.all(Side.SELL);
        sum.positions = count;
        sum.unmarked = mark == Valuation.NO_MARK ? notFlat : 0;
        sum.valued = mark == Valuation.NO_MARK ? 0 : count;
        return sum;
    }

    /** For positions in one contract, whose exposures offset each other. */
    void add(TraderPosition held, Resolution results, long mark) {
        addFigures(held, results, mark);
        exposureMicros = exposureOf(size, mark);
    }

    /** For positions in different contracts, whose exposures add up. */
    void addApart(TraderPosition held, Resolution results, long mark) {
        long before = size;
        addFigures(held, results, mark);
        exposureMicros += exposureOf(size - before, mark);
        markMicros = positions == 1 ? mark : Valuation.NO_MARK;
    }

    private static long exposureOf(long held, long mark) {
        long wholeMicros = Sizes.valueMicros(Dollars.ONE, Math.abs(held));
        return mark == Valuation.NO_MARK ? wholeMicros : Sizes.totalMicros(mark, held) + (held < 0 ? wholeMicros : 0);
    }

    /** Adds all but the exposure. */
    private void addFigures(TraderPosition held, Resolution results, long mark) {
        TraderPosition position = held.paidOut(results);
        long cash = 0;
        for (TraderPosition.Part part : position.parts()) {
            addOn(part.venue(), part.cost().size());
            cash += part.cashMicros();
            feesMicros += part.feesMicros();
        }
        OptionalInt payout =
                position.carried() == 0 ? OptionalInt.empty() : VenueStake.carriedPayout(results, held.carriedOn());
        long unpaid = payout.isPresent() ? position.cost().size() : position.size();
        size += unpaid;
        carried += position.carried();
        carrying += position.carried() == 0 ? 0 : 1;
        cashMicros += cash + Sizes.valueMicros(payout.orElse(0), position.carried());
        openBuy += position.open(Side.BUY);
        openSell += position.open(Side.SELL);
        positions++;
        unmarked += mark == Valuation.NO_MARK && unpaid != 0 ? 1 : 0;
        markMicros = mark;
        if (position.carried() == 0 && position.cost().isKnown()) {
            addProfit(position.cost(), cash);
        } else {
            uncosted++;
        }
    }

    /** For figures of different contracts, whose exposures add up. */
    void add(Valuation other) {
        other.byVenue().forEach(this::addOn);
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
        carrying += other.carrying();
    }

    Valuation figures(String name) {
        Map<String, Long> byVenue = new TreeMap<>();
        for (int place = 0; place < venues.length; place++) {
            byVenue.put(venues[place], sizes[place]);
        }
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
                valued,
                carrying);
    }

    private void addOn(String venue, long held) {
        int place = placeOf(venue);
        if (place < 0) {
            place = venues.length;
            venues = Arrays.copyOf(venues, place + 1);
            sizes = Arrays.copyOf(sizes, place + 1);
            venues[place] = venue;
        }
        sizes[place] += held;
    }

    /** One shard's positions share their venues' names, so the first search compares no text. */
    @SuppressWarnings("ReferenceEquality")
    private int placeOf(String venue) {
        for (int place = 0; place < venues.length; place++) {
            if (venues[place] == venue) {
                return place;
            }
        }
        return Arrays.asList(venues).indexOf(venue);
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
