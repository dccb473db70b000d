package io.crossvenue.router.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderTraits;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.platform.Tables;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sieve against a plain filter over the same orders. */
@Tag("slow")
class OrderSieveTest {
    @TempDir
    Path folder;

    private final Random random = new Random(45);
    private final NavigableMap<Long, Order> kept = new TreeMap<>(Comparator.reverseOrder());
    private long version;

    @Test
    void everyFilterFindsWhatAPlainOneDoesThroughCorrectionsRestartsAndRemovals() {
        try (OrderStore store = open()) {
            fill(store, 1);
            check(store);
            store.pass(100, 1);
            long old = version;
            fill(store, 1_000_000);
            while (Finished.age(store, 0, 50) > 0) {
                assertThat(store.wholeAfter()).isLessThanOrEqualTo(old);
            }
            kept.values().removeIf(order -> order.version() <= old);
            check(store);
        }
        try (OrderStore store = open()) {
            check(store);
        }
    }

    @Test
    void aBlockThatWasSearchedInVainShowsAnOrderThatFinishesLater() {
        try (OrderStore store = open()) {
            fill(store, 2);
            store.index();
            OrderFilter filter = new OrderFilter("late", "LATE", "late", "", List.of(), 0, Long.MAX_VALUE);
            Supplier<List<Order>> found = () ->
                    store.find(filter, Long.MAX_VALUE, 0, 10, 1).orElseThrow().orders();
            assertThat(found.get()).isEmpty();

            OrderKey key = new OrderKey("late", "LATE", "late");
            store.append(Finished.packed(List.of(Finished.order(1, ++version, key, Side.BUY, 5))));
            assertThat(found.get()).extracting(Order::key).containsExactly(key);
            store.index();
            assertThat(found.get()).extracting(Order::key).containsExactly(key);
            assertThat(found.get()).as("by the new summary").hasSize(1);
        }
    }

    @Test
    void aSummaryThatWasMadeDuringAWriteRulesNothingOut() {
        OrderFilter filter = new OrderFilter("late", "", "", "", List.of(), 0, Long.MAX_VALUE);
        SieveSummaries summaries = new SieveSummaries();
        long before = summaries.writes();
        summaries.written(List.of(7L));

        summaries.offer(7, new SieveSummaries.Summary(), before, 1);
        summaries.offer(8, new SieveSummaries.Summary(), summaries.writes(), 1);

        assertThat(summaries.skip(8, filter, new OrderTraits(filter))).isEqualTo(7);
    }

    @Test
    void anEarlierReleasesOrdersAreNotCalledMissingWhileTheyAreIndexed() {
        try (OrderStore store = open()) {
            fill(store, 1);
        }
        try (Tables tables = RocksTables.openOrCreate(folder.resolve("archive"))) {
            List<Tables.Change> changes =
                    new ArrayList<>(List.of(new Tables.Change(Tables.Table.GENERAL, Rows.UNSIEVED, null)));
            tables.scan(
                    Tables.Table.GENERAL,
                    Rows.stretch(0),
                    Rows.sieve(0, Long.MAX_VALUE),
                    (key, row) -> changes.add(new Tables.Change(Tables.Table.GENERAL, key, null)));
            tables.write(changes);
        }

        try (OrderStore store = open()) {
            store.catchSieveUp();
            assertThat(store.find(filter(), Long.MAX_VALUE, 0, 10, 1)).isEmpty();
        }
        try (OrderStore store = open()) {
            while (store.sieveIsBehind()) {
                store.catchSieveUp();
            }
            check(store);
        }
    }

    private OrderStore open() {
        return OrderStore.ROCKSDB.open(folder.resolve("archive"));
    }

    /** Orders finish in any order, and the last of them stay unindexed. */
    private void fill(OrderStore store, long first) {
        List<Long> numbers =
                new ArrayList<>(LongStream.range(first, first + 6_000).boxed().toList());
        Collections.shuffle(numbers, random);
        for (int batch = 0; batch < 6; batch++) {
            List<Order> orders = new ArrayList<>();
            for (long number : numbers.subList(1_000 * batch, 1_000 * (batch + 1))) {
                OrderKey key = new OrderKey("T" + number % 7, "C" + number % 101, "o" + number % 997);
                orders.add(Finished.order(number, ++version, key, Side.BUY, 5));
            }
            orders.add(Finished.corrected(orders.get(0), ++version));
            orders.forEach(order -> kept.put(order.number(), order));
            store.index();
            store.append(Finished.packed(orders));
        }
    }

    private void check(OrderStore store) {
        for (int search = 0; search < 30; search++) {
            OrderFilter filter = filter();
            List<Long> found = new ArrayList<>();
            for (long before = Long.MAX_VALUE; before > 0; ) {
                long lowest = random.nextBoolean() ? 0 : Math.max(0, before - 1 - random.nextInt(3_000));
                FinishedOrders.Found page = store.find(filter, before, lowest, 1 + random.nextInt(400), 1)
                        .orElseThrow();
                page.orders().forEach(order -> found.add(order.version()));
                before = page.restBelow();
            }
            assertThat(found)
                    .as("%s", filter)
                    .isEqualTo(kept.values().stream()
                            .filter(filter::matches)
                            .map(Order::version)
                            .toList());
            assertThat(store.skipEnteredOutside(0, filter.fromMicros(), filter.toMicros()))
                    .isLessThan(found.stream().min(Long::compare).orElse(Long.MAX_VALUE));
        }
        assertThat(store.skipEnteredOutside(0, Long.MAX_VALUE - 1, Long.MAX_VALUE))
                .isEqualTo(version);
    }

    private OrderFilter filter() {
        Order some = List.copyOf(kept.values()).get(random.nextInt(kept.size()));
        return new OrderFilter(
                perhaps(some.key().trader(), ""),
                perhaps(some.key().contract(), ""),
                perhaps(some.key().clientOrderId(), ""),
                "",
                perhaps(List.of(perhaps(Status.EXPIRED, some.status())), List.of()),
                perhaps(some.createdAtMicros(), 0L),
                perhaps(some.createdAtMicros() + 1, Long.MAX_VALUE));
    }

    private <T> T perhaps(T value, T otherwise) {
        return random.nextInt(3) == 0 ? value : otherwise;
    }
}
