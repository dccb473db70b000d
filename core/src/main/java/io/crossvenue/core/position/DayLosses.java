package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.position.LossBook.Entry;
import io.crossvenue.core.position.LossBook.Mark;
import io.crossvenue.core.position.LossBook.Unpriced;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out what each limited trader has lost on one shard since its count began, and what the {@link LossBook} lacks. A profit
 * is cash plus size times mark. All that it reads is frozen, so any thread may run it.
 */
public final class DayLosses {
    /** To be logged in this order. A leader that has logged only the first few has done no harm. */
    public final List<Entry> entries = new ArrayList<>();

    /** By trader, but for those at 0 and those in breach. A gain is negative. */
    public final NavigableMap<String, Long> micros = new TreeMap<>();

    private final PositionView view;
    private final LossBook book;
    private final Desk desk;
    private final int shard;
    private final long caughtUpMicros;

    /**
     * @param marks those that have moved since the book was frozen
     * @param caughtUpMicros a result that was saved before then may have come while the shard had no leader
     */
    public DayLosses(
            PositionView view,
            LossBook book,
            List<Mark> marks,
            Desk desk,
            int shard,
            long dayMicros,
            long caughtUpMicros) {
        this.caughtUpMicros = caughtUpMicros;
        this.view = view;
        this.book = book.plus(new LossBook.Rows(0, marks, List.of()));
        this.desk = desk;
        this.shard = shard;
        Map<String, List<Unpriced>> guesses = new HashMap<>();
        book.unpriced()
                .forEach(row -> guesses.computeIfAbsent(row.trader(), first -> new ArrayList<>())
                        .add(Objects.requireNonNull(row.unpriced())));
        for (Trader trader : desk.traders()) {
            long sinceMicros = Math.max(dayMicros, trader.lossCount().liftedAtMicros());
            count(trader, sinceMicros, guesses.getOrDefault(trader.name(), List.of()));
        }
    }

    private void count(Trader trader, long sinceMicros, List<Unpriced> guesses) {
        String name = trader.name();
        Entry opening = book.opening(name);
        long openingMicros = opening.micros();
        if (sinceMicros > opening.sinceMicros()) {
            int before = entries.size();
            guesses.forEach(guess -> entries.add(new Entry(name, 0, 0, guess.negated())));
            openingMicros = open(trader, sinceMicros);
            if (openingMicros != opening.micros()
                    || entries.size() > before
                    || sinceMicros == trader.lossCount().liftedAtMicros()) {
                entries.add(new Entry(name, sinceMicros, openingMicros - opening.micros(), null));
            }
        } else {
            for (Unpriced guess : guesses) {
                Mark mark = markOf(guess.contract());
                if (mark != null && mark.current()) {
                    long more =
                            hasLaterResult(guess) ? 0 : Sizes.totalMicros(mark.micros(), guess.size()) - guess.micros();
                    entries.add(new Entry(name, 0, more, guess.negated()));
                    openingMicros += more;
                }
            }
        }
        if (desk.dailyLossOf(trader) != 0 && trader.breachedAtMicros() == 0) {
            long lossMicros = openingMicros - profit(name);
            if (lossMicros != 0) {
                micros.put(name, lossMicros);
            }
        }
    }

    /** Such a result is a gain or a loss from the guess, and no price for it. */
    private boolean hasLaterResult(Unpriced guess) {
        Resolution results = desk.ends().lastResults(guess.contract());
        return results.agreedPrice().isPresent()
                && (!guess.adjustment().isEmpty() || results.lastMicros() > caughtUpMicros);
    }

    /** Returns the new opening. */
    private long open(Trader trader, long sinceMicros) {
        String name = trader.name();
        LossCount stored = trader.lossCount();
        if (stored.sinceMicros() >= sinceMicros && stored.profitOn(shard) != LossCount.UNREAD) {
            return stored.profitOn(shard) + profit(name) - profitOfKnownCost(name);
        }
        for (String contract : contractsOf(name)) {
            Mark mark = markOf(contract);
            TraderPosition position = paidOut(name, contract);
            if ((mark == null || !mark.current()) && position.size() != 0) {
                entries.add(new Entry(name, 0, 0, new Unpriced(contract, position.size(), value(position, mark), "")));
            }
        }
        return profit(name);
    }

    private long profit(String trader) {
        long sum = retired(trader).cashMicros();
        for (String contract : contractsOf(trader)) {
            TraderPosition position = paidOut(trader, contract);
            sum += value(position, markOf(contract));
            for (TraderPosition.Part part : position.parts()) {
                sum += part.cashMicros();
            }
        }
        return sum;
    }

    /** Release 0.7.0 kept openings in the desk, and counted only this. */
    private long profitOfKnownCost(String trader) {
        long sum = retired(trader).realizedMicros();
        for (String contract : contractsOf(trader)) {
            Mark mark = markOf(contract);
            Valuation figures = Valuation.of(
                    contract,
                    paidOut(trader, contract),
                    Resolution.NONE,
                    mark == null ? Valuation.NO_MARK : mark.micros());
            sum += figures.realizedMicros() + figures.unrealizedMicros();
        }
        return sum;
    }

    /** Size in a contract that has never had a price is worth what it cost. */
    private static long value(TraderPosition position, @Nullable Mark mark) {
        return mark == null ? position.cost().basisMicros() : Sizes.totalMicros(mark.micros(), position.size());
    }

    /** One venue's result marks what the others have yet to pay. */
    private @Nullable Mark markOf(String contract) {
        Resolution results = desk.ends().lastResults(contract);
        OptionalInt payout = results.isEmpty() ? OptionalInt.empty() : results.agreedPrice();
        return payout.isPresent()
                ? new Mark(contract, payout.getAsInt() * Dollars.MICROS_PER_PRICE_UNIT, true)
                : book.mark(contract);
    }

    private TraderPosition paidOut(String trader, String contract) {
        return Objects.requireNonNull(view.of(trader, contract))
                .paidOut(desk.ends().lastResults(contract));
    }

    private List<String> contractsOf(String trader) {
        return view.traders.containsKey(trader) ? view.contractsOf(trader, "", Integer.MAX_VALUE) : List.of();
    }

    private RetiredTotal retired(String trader) {
        Portfolio own = view.traders.get(trader);
        return own == null ? RetiredTotal.NONE : own.retired();
    }
}
