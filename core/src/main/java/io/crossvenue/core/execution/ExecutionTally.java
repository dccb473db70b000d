package io.crossvenue.core.execution;

import io.crossvenue.core.execution.ExecutionFigures.Measure;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Saving;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Adds orders up into the report's rows and its total. */
public final class ExecutionTally {
    private static final int ROW_BYTES = 64;

    private final ExecutionQuery query;
    private final Map<String, ExecutionFigures> rows = new HashMap<>();
    private final ExecutionFigures total = new ExecutionFigures();

    /** An order with what follows from its market on arrival, which is slow to decode. */
    private record Priced(
            Order order, Saving saving, @Nullable ArrivalCost cost) {
        Priced(Order order) {
            this(order, order.saving(), ArrivalCost.of(order));
        }
    }

    public ExecutionTally(ExecutionQuery query) {
        this.query = query;
    }

    public ExecutionFigures total() {
        return total;
    }

    /** A row whose orders have all been taken out is left out. */
    public Map<String, ExecutionFigures> rows() {
        rows.values().removeIf(ExecutionFigures::isEmpty);
        return rows;
    }

    /** Show it an open order once, and a final one in each of its versions. It takes out the version that a corrected one replaces. */
    public void add(Order order, LongFunction<@Nullable Order> byVersion) {
        if (query.covers(order.createdAtMicros())) {
            count(new Priced(order), 1);
            Order replaced = order.supersedes() == 0 ? null : byVersion.apply(order.supersedes());
            if (replaced != null) {
                count(new Priced(replaced), -1);
            }
        }
    }

    /** Adds an order that replaces no other to tallies that all cover it. */
    public static void addToEach(Collection<ExecutionTally> tallies, Order order) {
        Priced priced = new Priced(order);
        tallies.forEach(tally -> tally.count(priced, 1));
    }

    /** Takes out an order that some packed sums count, although the query does not cover it. */
    public void takeOut(Order order) {
        count(new Priced(order), -1);
    }

    /** Adds what another tally has {@link #packed}. */
    public void add(byte[] packed) {
        ByteReader in = new ByteReader(packed);
        total.add(in);
        for (int left = in.count(); left > 0; left--) {
            row(in.text()).add(in);
        }
        if (!in.atEnd()) {
            total.addSliced(in);
        }
        while (!in.atEnd()) {
            row(in.text()).addSliced(in);
        }
    }

    public byte[] packed() {
        ByteWriter out = new ByteWriter(ROW_BYTES * (1 + rows.size()));
        total.write(out);
        out.number(rows.size());
        rows.forEach((name, figures) -> figures.write(out.text(name)));
        // These come last, since releases up to 0.6.0 stored sums without them.
        total.writeSliced(out);
        rows.forEach((name, figures) -> {
            if (figures.hasSliced()) {
                figures.writeSliced(out.text(name));
            }
        });
        return out.toBytes();
    }

    private void count(Priced priced, int times) {
        Order order = priced.order;
        countWhole(total, priced, times);
        switch (query.by()) {
            case TRADER -> countWhole(row(order.key().trader()), priced, times);
            case CONTRACT -> countWhole(row(order.key().contract()), priced, times);
            case VENUE -> {
                Set<String> used = new HashSet<>();
                for (Child child : order.children()) {
                    if (child.state() != ChildState.ABANDONED) {
                        used.add(child.venue());
                        row(child.venue())
                                .add(Measure.ASKED, times * child.intent().size());
                    }
                }
                used.forEach(venue -> countOrder(row(venue), order, times));
                countParts(this::row, priced, times);
            }
        }
    }

    private static void countWhole(ExecutionFigures row, Priced priced, int times) {
        countOrder(row, priced.order, times);
        row.add(Measure.ASKED, times * asked(priced.order));
        countParts(venue -> row, priced, times);
    }

    /** An order in dollars ends with the size that it bought. If it stopped short, it also asked for what its rest buys at the limit. */
    private static long asked(Order order) {
        Terms terms = order.terms();
        return terms.inDollars() && order.isFinal() && order.status() != Status.FILLED
                ? terms.size() + terms.sizeAtLimit(terms.amountMicros() - order.spentMicros())
                : terms.size();
    }

    private static void countOrder(ExecutionFigures row, Order order, int times) {
        row.add(Measure.ORDERS, times);
        if (order.isFinal() && order.terms().immediate()) {
            row.done(order.ended().atMicros() - order.createdAtMicros(), times);
        }
    }

    private static void countParts(Function<String, ExecutionFigures> ofVenue, Priced priced, int times) {
        Order order = priced.order;
        Saving saving = priced.saving;
        if (saving.size() > 0) {
            ExecutionFigures row = ofVenue.apply(order.arrival().bestVenue());
            row.add(Measure.COMPARED, times * saving.size());
            row.add(Measure.SAVING_MICROS, times * saving.micros());
        }
        for (Child child : order.children()) {
            if (child.state() != ChildState.ABANDONED) {
                countChild(ofVenue.apply(child.venue()), child, times);
            }
        }
        for (Fill fill : order.netFills()) {
            countFill(ofVenue.apply(fill.venue()), priced, fill, times);
        }
    }

    private static void countChild(ExecutionFigures row, Child child, int times) {
        row.add(Measure.CHILDREN, times);
        if (child.state() == ChildState.REJECTED) {
            row.add(Measure.REJECTS, times);
        } else if (child.state() == ChildState.LOST) {
            row.add(Measure.LOST, times);
        } else if (child.state() == ChildState.CANCELLED
                && !child.intent().resting()
                && child.filled() < child.intent().size()) {
            row.add(Measure.MISSES, times);
        }
        long heardMicros = child.acknowledgedAtMicros() == 0 ? child.endedAtMicros() : child.acknowledgedAtMicros();
        if (heardMicros != 0) {
            row.answered(heardMicros - child.createdAtMicros(), times);
        }
    }

    private static void countFill(ExecutionFigures row, Priced priced, Fill fill, int times) {
        Order order = priced.order;
        row.add(Measure.FILLED, times * fill.size());
        row.add(Measure.FEES_MICROS, times * fill.feeMicros());
        Child child = order.child(fill.childId());
        if (child != null && !child.intent().resting() && priced.cost != null) {
            row.add(Measure.TAKEN, times * fill.size());
            row.add(Measure.SLIPPAGE_MICROS, times * priced.cost.micros(fill));
        }
        if (order.terms().options().extra().sliceMillis() != 0 && priced.cost != null) {
            row.add(Measure.SLICED, times * fill.size());
            row.add(Measure.SLICED_COST_MICROS, times * priced.cost.micros(fill));
        }
    }

    private ExecutionFigures row(String name) {
        return rows.computeIfAbsent(name, first -> new ExecutionFigures());
    }
}
