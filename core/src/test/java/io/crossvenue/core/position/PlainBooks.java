package io.crossvenue.core.position;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** The books of one venue, or of all together, kept as a list of every booking. Sizes are contracts, and money is dollars. */
final class PlainBooks {
    private final List<Step> steps = new ArrayList<>();
    private final TreeMap<Long, Optional<Double>> results = new TreeMap<>(Map.of(-1L, Optional.empty()));

    record Trade(int id, int size, double price, double fee) {
        static final Trade NONE = new Trade(0, 0, 0, 0);

        double cash() {
            return -size * price - fee;
        }
    }

    record Held(int size, double cost) {
        boolean closedBy(Trade trade) {
            return size * trade.size < 0;
        }

        Held after(Trade trade) {
            int left = size + trade.size;
            return new Held(
                    left,
                    !closedBy(trade)
                            ? cost + trade.size * trade.price
                            : left * size < 0 ? left * trade.price : cost * left / size);
        }
    }

    private record Step(long atMicros, Trade was, Trade now, Held after) {
        boolean isNew() {
            return was.equals(Trade.NONE);
        }
    }

    void book(long atMicros, Trade trade) {
        steps.add(new Step(atMicros, Trade.NONE, trade, before(steps.size()).after(trade)));
    }

    /** Books all that stands again. */
    void correct(long atMicros, Trade was, Trade now) {
        Map<Integer, Trade> standing = new TreeMap<>();
        steps.forEach(step -> standing.put(step.now.id, step.now));
        standing.put(now.id, now);
        Held held = before(0);
        for (Trade trade : standing.values()) {
            held = held.after(trade);
        }
        steps.add(new Step(atMicros, was, now, held));
    }

    void resolve(long atMicros, Optional<Double> payout) {
        results.put(atMicros, payout);
    }

    Held held() {
        return before(steps.size());
    }

    Held unpaidAt(long micros) {
        return results.lowerEntry(micros).getValue().isPresent() ? before(0) : heldAt(micros);
    }

    double cash(long from, long to) {
        return sum(from, to, Trade::cash) + paidBy(to) - paidBy(from);
    }

    /** A statement's figures, or none if all are 0. */
    double[] row(long from, long to) {
        double[] row = {
            unpaidAt(from).size,
            steps.stream()
                    .filter(step -> step.isNew() && step.atMicros >= from && step.atMicros < to)
                    .count(),
            sum(from, to, trade -> Math.max(0, trade.size)),
            sum(from, to, trade -> Math.max(0, -trade.size)),
            sum(from, to, Trade::fee),
            paidBy(to) - paidBy(from),
            cash(from, to),
            unpaidAt(to).size,
            unpaidAt(to).cost,
            cash(from, to) + unpaidAt(to).cost - unpaidAt(from).cost
        };
        return DoubleStream.of(row).allMatch(cell -> Math.abs(cell) < 1e-9) ? new double[0] : row;
    }

    private double sum(long from, long to, ToDoubleFunction<Trade> figure) {
        return steps.stream()
                .filter(step -> step.atMicros >= from && step.atMicros < to)
                .mapToDouble(step -> figure.applyAsDouble(step.now) - figure.applyAsDouble(step.was))
                .sum();
    }

    private double paidBy(long micros) {
        return results.lowerEntry(micros).getValue().orElse(0.0) * heldAt(micros).size;
    }

    private Held heldAt(long micros) {
        return before(
                (int) steps.stream().filter(step -> step.atMicros < micros).count());
    }

    private Held before(int place) {
        return place == 0 ? new Held(0, 0) : steps.get(place - 1).after;
    }
}
