package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The table against plain maps, through copies, snapshots and evictions. */
class OrderTableTest {
    private static final Terms TERMS = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTC, 0);

    private final Random random = new Random(1);
    private final NavigableMap<Long, Order> plain = new TreeMap<>();
    private final List<Order> finished = new ArrayList<>();
    private final List<Order> evicted = new ArrayList<>();
    private OrderTable table = new OrderTable(List.of());
    private long number;
    private long version;

    @Test
    void itAgreesWithPlainMapsWhateverHappens() {
        for (int round = 0; round < 120; round++) {
            int entering = round % 40 < 20 ? 60 : 5;
            IntStream.range(0, 300).forEach(step -> step(entering));
            switch (random.nextInt(6)) {
                case 0 -> table = new OrderTable(table);
                case 1 -> table = new OrderTable(table.frozen().get());
                case 2, 3 -> evict(version - random.nextInt(400));
                default -> {}
            }
            check();
        }
        assertThat(evicted).hasSizeGreaterThan(2 * OrderSlots.PAGE);
    }

    @Test
    void aCopyAndASnapshotSeeNothingThatFollows() {
        IntStream.range(0, 3_000).forEach(step -> step(50));
        List<Order> then = table.all();
        PlainOrderTable.check(table, "t0", "C", 0); // Builds the indexes that a copy shares.
        OrderTable copy = new OrderTable(table);
        var frozen = table.frozen();

        IntStream.range(0, 3_000).forEach(step -> step(50));
        evict(version);

        assertThat(copy.all()).isEqualTo(then);
        assertThat(new OrderTable(frozen.get()).all()).isEqualTo(then);
        then.forEach(order -> assertThat(copy.byKey(order.key())).isEqualTo(order));
        PlainOrderTable.check(copy, "t0", "C", 0);
        copy.evict(version);
        check();
    }

    @Test
    void theChangesBetweenImagesAddUpToTheTable() {
        Map<Integer, byte[]> slots = new HashMap<>();
        OrderImage last = OrderImage.EMPTY;
        for (int round = 0; round < 30; round++) {
            IntStream.range(0, random.nextInt(400)).forEach(step -> step(50));
            evict(version - random.nextInt(400));
            OrderImage image = table.image();
            image.forEachChangeSince(last, (bytes, slot) -> slots.put(slot, bytes));
            last = image;

            assertThat(slots.values().stream()
                            .filter(bytes -> bytes.length > 0)
                            .map(OrderFormat::unpack)
                            .sorted(Comparator.comparingLong(Order::number))
                            .toList())
                    .isEqualTo(table.open().toList());
            List<Order> ended = new ArrayList<>();
            image.forEachEnded((bytes, start, length) ->
                    ended.add(OrderFormat.unpack(Arrays.copyOfRange(bytes, start, start + length))));
            assertThat(ended).isEqualTo(finished);
            assertThat(table.all()).isEqualTo(List.copyOf(plain.values()));
        }
    }

    @Test
    void aSnapshotWritesFinishedOrdersAsTheirFormatWould() {
        IntStream.range(0, 3_000).forEach(step -> step(50));
        evict(version / 2);
        FrozenOrders frozen = table.image().orders();

        ByteWriter quick = new ByteWriter(0);
        frozen.write(quick);

        assertThat(frozen).containsAll(finished).hasSize(finished.size() + table.openCount());
        assertThat(quick.toBytes())
                .isEqualTo(new ByteWriter(0).list(frozen, OrderFormat::write).toBytes());
    }

    @Test
    void aCopyAndItsOriginalEachKeepWhatTheyFinishLater() {
        put(order(1, new OrderKey("ann", "C", "shared"), List.of(), Status.FILLED));
        OrderTable copy = new OrderTable(table);
        Order ofCopy = order(2, new OrderKey("bob", "C", "of the copy"), List.of(), Status.FILLED);

        copy.put(ofCopy);
        put(order(2, new OrderKey("cy", "C", "of the original"), List.of(), Status.CANCELLED));

        assertThat(copy.frozen().get()).containsExactly(finished.get(0), ofCopy);
        assertThat(table.frozen().get()).isEqualTo(finished);
    }

    @Test
    void aFinishedOrderMayBeLargerThanAnySlab() {
        List<Amendment> many = IntStream.range(0, 50_000)
                .mapToObj(i -> new Amendment("a".repeat(50) + i, 5_00, 0))
                .toList();
        for (List<Amendment> amendments : List.of(List.<Amendment>of(), many, List.<Amendment>of())) {
            put(order(++number, new OrderKey("ann", "C", "o" + number), amendments, Status.FILLED));
        }

        assertThat(table.frozen().get()).isEqualTo(finished);
    }

    @Test
    void keysWithOneHashAreToldApart() {
        OrderKey first = new OrderKey("ann", "Aa", "1");
        OrderKey second = new OrderKey("ann", "BB", "1");
        assertThat(KeyHashes.of(first)).isEqualTo(KeyHashes.of(second));

        put(order(1, first, List.of(), Status.FILLED));
        assertThat(table.byKey(second)).isNull();
        put(order(2, second, List.of(), Status.WORKING));
        assertThat(table.byKey(first)).isEqualTo(plain.get(1L));
        evict(version);

        assertThat(table.byKey(first)).isNull();
        assertThat(table.byKey(second)).isEqualTo(plain.get(2L));
    }

    private void step(int enteringPercent) {
        Map.Entry<Long, Order> any = plain.floorEntry(number - random.nextLong(random.nextBoolean() ? 20 : number + 1));
        if (any == null || random.nextInt(100) < enteringPercent) {
            number += random.nextInt(50) == 0 ? 100 : 1;
            put(order(number, new OrderKey("t" + random.nextInt(3), "C", "o" + number), List.of(), Status.WORKING));
            return;
        }
        // An order that has left memory comes back when it is corrected.
        Order old = !evicted.isEmpty() && random.nextInt(50) == 0
                ? evicted.remove(random.nextInt(evicted.size()))
                : any.getValue();
        boolean amends = !old.isFinal() && random.nextInt(4) == 0;
        put(order(
                old.number(),
                old.key(),
                amends ? GrowingList.plus(old.amendments(), new Amendment("a" + version, 5_00, 0)) : old.amendments(),
                amends ? Status.PAUSED : Status.CANCELLED));
    }

    private Order order(long itsNumber, OrderKey key, List<Amendment> amendments, Status status) {
        return PlainOrderTable.order(itsNumber, ++version, key, TERMS, amendments, List.of(), status);
    }

    private void put(Order order) {
        table.put(order);
        plain.put(order.number(), order);
        if (order.isFinal()) {
            finished.add(order);
        }
    }

    private void evict(long through) {
        table.evict(through);
        finished.stream()
                .filter(order -> order.version() <= through && plain.remove(order.number(), order))
                .forEach(evicted::add);
        finished.removeIf(order -> order.version() <= through);
    }

    private void check() {
        assertThat(table.all()).isEqualTo(List.copyOf(plain.values()));
        assertThat(table.finishedAfter(0).toList()).isEqualTo(finished);
        assertThat(table.openCount()).isEqualTo(table.open().count());
        assertThat(plain.values())
                .allMatch(order -> order.keys().stream().allMatch(key -> order.equals(table.byKey(key))));
        assertThat(evicted)
                .allMatch(order -> table.byNumber(order.number()) == null
                        && order.keys().stream().allMatch(key -> table.byKey(key) == null));
        long from = random.nextLong(number);
        assertThat(table.openAfter(from))
                .isEqualTo(plain.tailMap(from, false).values().stream()
                        .filter(order -> !order.isFinal())
                        .findFirst()
                        .orElse(null));
        PlainOrderTable.check(table, "t" + random.nextInt(3), "C", random.nextLong(version));
    }
}
