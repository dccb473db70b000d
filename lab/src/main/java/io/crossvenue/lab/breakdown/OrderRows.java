package io.crossvenue.lab.breakdown;

import io.crossvenue.lab.audit.OrderTrace;
import io.crossvenue.lab.breakdown.Delays.Cause;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A column's cells about orders: the times of their phases, and why the slowest were last. Keys are the rows' names. */
final class OrderRows {
    private OrderRows() {}

    static Map<String, String> phases(List<OrderTrace> orders) {
        List<OrderTrace> acknowledged =
                orders.stream().filter(OrderTrace::acknowledged).toList();
        List<OrderTrace> sent =
                orders.stream().filter(order -> !order.trips().isEmpty()).toList();
        Map<String, String> cells = new LinkedHashMap<>();
        cells.put("acknowledged", ranks(acknowledged, order -> order.ackedAt() - order.dueAt()));
        cells.put("first child", ranks(sent, order -> order.trips().get(0).readAt() - order.dueAt()));
        cells.put("last answer", ranks(sent, order -> lastAnswer(order) - order.dueAt()));
        cells.put("done", ranks(orders, OrderRows::toDone));
        cells.put("answer to done", ranks(sent, order -> order.doneAt() - lastAnswer(order)));
        return cells;
    }

    static Map<String, String> slowest(List<OrderTrace> orders, Delays delays) {
        List<OrderTrace> slowest = orders.stream()
                .sorted(Comparator.comparingLong(OrderRows::toDone).reversed())
                .limit((orders.size() + 99) / 100)
                .toList();
        Map<Cause, Long> chief = new EnumMap<>(Cause.class);
        Map<Cause, Long> micros = new EnumMap<>(Cause.class);
        for (OrderTrace order : slowest) {
            Map<Cause, Long> times = delays.of(order);
            times.forEach((cause, time) -> micros.merge(cause, time, Long::sum));
            if (!times.isEmpty()) {
                chief.merge(
                        Collections.max(times.entrySet(), Map.Entry.comparingByValue())
                                .getKey(),
                        1L,
                        Long::sum);
            }
        }
        long all = slowest.stream().mapToLong(OrderRows::toDone).sum();
        Map<String, String> cells = new LinkedHashMap<>();
        micros.forEach((cause, time) -> {
            if (time > 0) {
                cells.put(cause.label, chief.getOrDefault(cause, 0L) + "/" + Breakdown.percent(time, all));
            }
        });
        cells.put("rounds (all)", String.format(Locale.ROOT, "%.1f (%.1f)", rounds(slowest), rounds(orders)));
        return cells;
    }

    private static double rounds(List<OrderTrace> orders) {
        return orders.stream().mapToInt(Delays::rounds).average().orElse(0);
    }

    private static long toDone(OrderTrace order) {
        return order.doneAt() - order.dueAt();
    }

    private static long lastAnswer(OrderTrace order) {
        return order.trips().stream()
                .mapToLong(OrderTrace.Trip::answeredAt)
                .max()
                .orElseThrow();
    }

    /** By nearest rank, as in the report. */
    private static String ranks(List<OrderTrace> orders, ToLongFunction<OrderTrace> micros) {
        long[] sorted = orders.stream().mapToLong(micros).sorted().toArray();
        return sorted.length == 0
                ? Breakdown.NO_DATA
                : IntStream.of(50, 90, 99)
                        .mapToDouble(percent ->
                                (double) sorted[(int) (((long) sorted.length * percent + 99) / 100 - 1)] / 1000)
                        .mapToObj(ms -> String.format(Locale.ROOT, ms < 10 ? "%.1f" : "%.0f", ms))
                        .collect(Collectors.joining("/"));
    }
}
