package io.crossvenue.core.position;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.SortedRows;
import io.crossvenue.core.money.Sizes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's ledger keeps for the limit on daily loss: the contracts' marks, and the profit from which each trader's loss
 * counts, which is its <b>opening</b>. The leader works both out, with {@link DayLosses}. Immutable.
 */
public final class LossBook {
    static final LossBook EMPTY = new LossBook(0, new SortedRows<>(), new SortedRows<>(), new SortedRows<>());

    /** The start of the last day that has been opened for every trader. */
    public final long dayMicros;

    private final SortedRows<Mark> marks;
    private final SortedRows<Entry> openings;
    private final SortedRows<Entry> unpriced;

    /**
     * The price at which a contract's unpaid size counts. {@link Valuation#NO_MARK} drops it.
     *
     * @param current false if it may be from long before the day began
     */
    public record Mark(String contract, long micros, boolean current) {}

    /** Size that is in an opening at a guessed value. It is valued again once its contract has a current mark or a result. */
    public record Unpriced(String contract, @Hundredths long size, long micros) {
        Unpriced negated() {
            return new Unpriced(contract, -size, -micros);
        }
    }

    /**
     * An addition to a trader's opening. Additions commute, so an adjustment may be booked while the leader works others out.
     *
     * @param sinceMicros the opening is of this time from now on, unless it is of a later one
     */
    public record Entry(
            String trader,
            long sinceMicros,
            long micros,
            @Nullable Unpriced unpriced) {}

    /** A change to a book, or all of one. It is stored. */
    public record Rows(long dayMicros, List<Mark> marks, List<Entry> entries) {
        public static final Rows NONE = new Rows(0, List.of(), List.of());
    }

    private LossBook(long dayMicros, SortedRows<Mark> marks, SortedRows<Entry> openings, SortedRows<Entry> unpriced) {
        this.dayMicros = dayMicros;
        this.marks = marks;
        this.openings = openings;
        this.unpriced = unpriced;
    }

    public @Nullable Mark mark(String contract) {
        return marks.get(contract);
    }

    public Collection<Mark> marks() {
        return marks.values();
    }

    /** An entry for each position that has {@link Unpriced} size. */
    public Collection<Entry> unpriced() {
        return unpriced.values();
    }

    Entry opening(String trader) {
        Entry own = openings.get(trader);
        return own == null
                ? new Entry(trader, dayMicros, 0, null)
                : new Entry(trader, Math.max(dayMicros, own.sinceMicros), own.micros, null);
    }

    LossBook plus(Rows rows) {
        Map<String, @Nullable Mark> marked = new HashMap<>();
        rows.marks.forEach(mark -> marked.put(mark.contract, mark.micros == Valuation.NO_MARK ? null : mark));
        Map<String, @Nullable Entry> opened = new HashMap<>();
        Map<String, @Nullable Entry> guessed = new HashMap<>();
        for (Entry entry : rows.entries) {
            Entry old = opened.getOrDefault(entry.trader, openings.get(entry.trader));
            long since = old == null ? entry.sinceMicros : Math.max(old.sinceMicros, entry.sinceMicros);
            opened.put(
                    entry.trader, new Entry(entry.trader, since, (old == null ? 0 : old.micros) + entry.micros, null));
            if (entry.unpriced != null) {
                String key = entry.unpriced.contract + " " + entry.trader;
                guessed.put(key, sum(guessed.getOrDefault(key, unpriced.get(key)), entry.trader, entry.unpriced));
            }
        }
        return new LossBook(
                Math.max(dayMicros, rows.dayMicros), marks.with(marked), openings.with(opened), unpriced.with(guessed));
    }

    private static @Nullable Entry sum(@Nullable Entry old, String trader, Unpriced more) {
        Unpriced was = old == null ? new Unpriced(more.contract, 0, 0) : Objects.requireNonNull(old.unpriced);
        Unpriced now = new Unpriced(more.contract, was.size + more.size, was.micros + more.micros);
        return now.size == 0 && now.micros == 0 ? null : new Entry(trader, 0, 0, now);
    }

    /**
     * An adjustment is neither a gain nor a loss, so its value goes into the opening. One that stands for a fill since the
     * opening counts as that fill would have.
     *
     * @param sign negative if it is being taken back
     */
    LossBook adjusted(Adjustment adjustment, int sign, Resolution results) {
        if (!adjustment.account().isEmpty() || adjustment.tradedMicros() > opening(adjustment.trader()).sinceMicros) {
            return this;
        }
        long cost = Sizes.valueMicros(adjustment.price(), sign * adjustment.size());
        long cash = -cost - sign * adjustment.feeMicros();
        long size = adjustment.carried() ? 0 : sign * adjustment.size();
        Payout paid = results.on(adjustment.venue());
        Mark mark = mark(adjustment.contract());
        long value = paid != null
                ? Sizes.valueMicros(paid.price(), size)
                : mark == null ? cost : Sizes.totalMicros(mark.micros, size);
        // Even a current mark may be seconds old, so the leader values the size again at once.
        Unpriced guess = paid == null ? new Unpriced(adjustment.contract(), size, value) : null;
        return plus(new Rows(0, List.of(), List.of(new Entry(adjustment.trader(), 0, cash + value, guess))));
    }

    Rows rows() {
        return new Rows(
                dayMicros,
                List.copyOf(marks()),
                Stream.concat(openings.values().stream(), unpriced().stream()).toList());
    }
}
