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
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's ledger keeps for the limit on daily loss: the contracts' marks, and the profit from which each trader's loss
 * counts, which is its <b>opening</b>. The leader works both out, with {@link DayLosses}. Immutable.
 */
public final class LossBook {
    static final LossBook EMPTY =
            new LossBook(0, 0, new SortedRows<>(), new SortedRows<>(), new SortedRows<>(), new SortedRows<>());

    /** The time in a row that drops its {@link Booked}. */
    private static final long UNDONE = -1;

    /** The start of the last day that has been opened for every trader. */
    public final long dayMicros;

    /** The start of the last day just before which a leader was keeping the marks. */
    public final long eveMicros;

    private final SortedRows<Mark> marks;
    private final SortedRows<Entry> openings;
    private final SortedRows<Entry> unpriced;
    /** By adjustment: what each one of this day has put into an opening, so that its undo can take just that out. */
    private final SortedRows<Booked> booked;

    /**
     * The price at which a contract's unpaid size counts. {@link Valuation#NO_MARK} drops it.
     *
     * @param current false if it may be from long before the day began
     */
    public record Mark(String contract, long micros, boolean current) {}

    /**
     * Size that is in an opening at a guessed value. It is valued again once its contract has a current mark.
     *
     * @param adjustment the id of the one that brought it, or empty if it was held at the opening
     */
    public record Unpriced(String contract, @Hundredths long size, long micros, String adjustment) {
        public Unpriced {
            adjustment = Objects.requireNonNullElse(adjustment, "");
        }

        private String key(String trader) {
            return contract + " " + trader + " " + adjustment;
        }

        Unpriced negated() {
            return new Unpriced(contract, -size, -micros, adjustment);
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

    /** An adjustment that went into the opening of {@code sinceMicros}. */
    public record Booked(String adjustment, long sinceMicros, long micros) {}

    /** A change to a book, or all of one. It is stored. */
    public record Rows(long dayMicros, List<Mark> marks, List<Entry> entries, long eveMicros, List<Booked> booked) {
        public static final Rows NONE = new Rows(0, List.of(), List.of());

        public Rows {
            booked = Objects.requireNonNullElse(booked, List.of());
        }

        public Rows(long dayMicros, List<Mark> marks, List<Entry> entries) {
            this(dayMicros, marks, entries, 0, List.of());
        }
    }

    private LossBook(
            long dayMicros,
            long eveMicros,
            SortedRows<Mark> marks,
            SortedRows<Entry> openings,
            SortedRows<Entry> unpriced,
            SortedRows<Booked> booked) {
        this.eveMicros = eveMicros;
        this.booked = booked;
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
        Map<String, @Nullable Booked> kept = new HashMap<>();
        if (rows.dayMicros > dayMicros) {
            booked.values().stream()
                    .filter(old -> old.sinceMicros < rows.dayMicros)
                    .forEach(old -> kept.put(old.adjustment, null));
        }
        for (Entry entry : rows.entries) {
            Entry old = opened.getOrDefault(entry.trader, openings.get(entry.trader));
            long since = old == null ? entry.sinceMicros : Math.max(old.sinceMicros, entry.sinceMicros);
            opened.put(
                    entry.trader, new Entry(entry.trader, since, (old == null ? 0 : old.micros) + entry.micros, null));
            if (entry.unpriced != null) {
                String key = entry.unpriced.key(entry.trader);
                guessed.put(key, sum(guessed.getOrDefault(key, unpriced.get(key)), entry.trader, entry.unpriced));
                String id = entry.unpriced.adjustment;
                Booked was = kept.getOrDefault(id, booked.get(id));
                if (was != null) {
                    kept.put(id, new Booked(id, was.sinceMicros, was.micros + entry.micros));
                }
            }
        }
        rows.booked.forEach(row -> kept.put(row.adjustment, row.sinceMicros == UNDONE ? null : row));
        return new LossBook(
                Math.max(dayMicros, rows.dayMicros),
                Math.max(eveMicros, rows.eveMicros),
                marks.with(marked),
                openings.with(opened),
                unpriced.with(guessed),
                booked.with(kept));
    }

    private static @Nullable Entry sum(@Nullable Entry old, String trader, Unpriced more) {
        Unpriced was =
                old == null ? new Unpriced(more.contract, 0, 0, more.adjustment) : Objects.requireNonNull(old.unpriced);
        Unpriced now = new Unpriced(more.contract, was.size + more.size, was.micros + more.micros, more.adjustment);
        return now.size == 0 && now.micros == 0 ? null : new Entry(trader, 0, 0, now);
    }

    /**
     * An adjustment is neither a gain nor a loss, so its value goes into the opening. One that stands for a fill since the
     * opening counts as that fill would have. An undo of one since the opening leaves no trace of it.
     *
     * @param sign negative if it is being taken back
     */
    LossBook adjusted(Adjustment adjustment, int sign, Resolution results) {
        long sinceMicros = opening(adjustment.trader()).sinceMicros;
        if (!adjustment.account().isEmpty() || adjustment.tradedMicros() > sinceMicros) {
            return this;
        }
        String id = adjustment.originalId();
        Booked opposite = booked.get(id);
        if (opposite != null && opposite.sinceMicros == sinceMicros) {
            Entry guessed = unpriced.get(new Unpriced(adjustment.contract(), 0, 0, id).key(adjustment.trader()));
            Unpriced guess = guessed == null
                    ? null
                    : Objects.requireNonNull(guessed.unpriced).negated();
            return plus(new Entry(adjustment.trader(), 0, -opposite.micros, guess), new Booked(id, UNDONE, 0));
        }
        long cost = Sizes.valueMicros(adjustment.price(), sign * adjustment.size());
        long cash = -cost - sign * adjustment.feeMicros();
        long size = adjustment.carried() ? 0 : sign * adjustment.size();
        Payout paid = results.on(adjustment.venue());
        Mark mark = mark(adjustment.contract());
        OptionalInt result = paid == null ? results.agreedPrice() : OptionalInt.of(paid.price());
        long value = result.isPresent()
                ? Sizes.valueMicros(result.getAsInt(), size)
                : mark == null ? cost : Sizes.totalMicros(mark.micros, size);
        // Even a current mark may be seconds old, so the leader values the size again at once.
        Unpriced guess = result.isEmpty() ? new Unpriced(adjustment.contract(), size, value, id) : null;
        return plus(new Entry(adjustment.trader(), 0, cash + value, guess), new Booked(id, sinceMicros, cash + value));
    }

    private LossBook plus(Entry entry, Booked row) {
        return plus(new Rows(0, List.of(), List.of(entry), 0, List.of(row)));
    }

    Rows rows() {
        return new Rows(
                dayMicros,
                List.copyOf(marks()),
                Stream.concat(openings.values().stream(), unpriced().stream()).toList(),
                eveMicros,
                List.copyOf(booked.values()));
    }
}
