package io.crossvenue.router.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.execution.ExecutionFigures;
import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports from stored sums, against a plain tally of the same orders. */
@Tag("slow")
class ExecutionSumsTest {
    @TempDir
    Path folder;

    private final Random random = new Random(45);
    private final NavigableMap<Long, Order> kept = new TreeMap<>();
    private long version;
    private int slices;

    @ParameterizedTest
    @ValueSource(ints = {300, 5_000})
    void everySpanAddsUpAsItsOrdersDoThroughCorrectionsRestartsAndRemovals(int runOrders) {
        try (OrderStore store = open()) {
            fill(store, 1, 7_000);
            sum(store, 8, runOrders);
            check(store);
        }
        try (OrderStore store = open()) {
            store.pass(100, 1);
            long old = version;
            fill(store, 7_001, 9_000);
            sum(store, 60, runOrders);
            check(store);
            while (Finished.age(store, 0, 50) > 0) {
                sum(store, 1, runOrders);
            }
            kept.headMap(old, true).clear();
            check(store);
        }
    }

    @Test
    void aReportOnSummedOrdersTakesOneSliceAndItsTimesAreCutToTwoDigits() {
        try (OrderStore store = open()) {
            List<Order> orders = Finished.range(1, ExecutionSums.RUN_ORDERS);
            store.append(Finished.packed(orders));
            while (store.sumsAreBehind()) {
                store.sumMore(ExecutionSums.RUN_ORDERS);
            }
            ExecutionFigures total = report(store, ExecutionQuery.ofAll(ExecutionQuery.By.VENUE), store.through())
                    .total();

            assertThat(slices).isOne();
            assertThat(total.sum(ExecutionFigures.Measure.ORDERS)).isEqualTo(orders.size());
            long p99 = orders.stream()
                    .flatMap(order -> order.children().stream())
                    .mapToLong(child -> child.acknowledgedAtMicros() - child.createdAtMicros())
                    .sorted()
                    .toArray()[2 * orders.size() * 99 / 100 - 1];
            assertThat(total.answerMicros(99)).hasValue(p99 / 100 * 100);
        }
    }

    private OrderStore open() {
        return OrderStore.ROCKSDB.open(folder.resolve("archive"));
    }

    private static void sum(OrderStore store, int steps, int runOrders) {
        for (int step = 0; step < steps; step++) {
            store.sumMore(runOrders);
        }
    }

    /** A few orders finish far from their neighbours, and a few are corrected. */
    private void fill(OrderStore store, long first, int count) {
        List<Long> numbers =
                new ArrayList<>(LongStream.range(first, first + count).boxed().toList());
        for (int swap = 0; swap < 100; swap++) {
            Collections.swap(numbers, random.nextInt(count), random.nextInt(count));
        }
        long before = version;
        for (long number : numbers) {
            OrderKey key = new OrderKey("T" + number % 7, "C" + number / 50, "o" + number);
            kept.put(++version, Finished.order(number, version, key, Side.BUY, 1 + number % 9));
            if (version % 200 == 0) {
                Order earlier = kept.get(version / 2);
                kept.put(++version, Finished.corrected(earlier, version));
            }
        }
        store.append(Finished.packed(List.copyOf(kept.tailMap(before, false).values())));
    }

    private void check(OrderStore store) {
        List<Order> orders = List.copyOf(kept.values());
        for (int report = 0; report < 18; report++) {
            long[] ends = random.ints(2, 0, orders.size())
                    .mapToLong(i -> orders.get(i).createdAtMicros())
                    .sorted()
                    .toArray();
            ExecutionQuery query = new ExecutionQuery(
                    List.of(ExecutionQuery.By.values()).get(report % 3),
                    random.nextInt(3) == 0 ? 0 : ends[0],
                    random.nextInt(3) == 0 ? Long.MAX_VALUE : ends[1]);
            long last = version - random.nextInt(2) * random.nextLong(4_000);
            ExecutionTally plain = new ExecutionTally(query);
            kept.headMap(last, true).values().forEach(order -> plain.add(order, kept::get));

            assertThat(figures(report(store, query, last))).as("%s", query).isEqualTo(figures(plain));
        }
    }

    private ExecutionTally report(OrderStore store, ExecutionQuery query, long last) {
        ExecutionTally tally = new ExecutionTally(query);
        for (long through = 0; through < last; slices++) {
            FinishedOrders.Tallied slice = store.tally(query, through, last);
            slice.parts().forEach(tally::add);
            through = slice.through();
        }
        return tally;
    }

    private static Map<String, List<?>> figures(ExecutionTally tally) {
        Map<String, List<?>> figures = new TreeMap<>(Map.of("", figures(tally.total())));
        tally.rows().forEach((name, row) -> figures.put(name, figures(row)));
        return figures;
    }

    private static List<?> figures(ExecutionFigures row) {
        return List.of(
                Stream.of(ExecutionFigures.Measure.values()).map(row::sum).toList(),
                Stream.of(1, 50, 75, 99)
                        .map(p -> List.of(row.answerMicros(p), row.doneMicros(p)))
                        .toList());
    }
}
