package io.crossvenue.router.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The store's referee: makes up a history, keeps it in a list, and answers each question by going through it all. */
final class PlainOrders {
    private static final List<String> TRADERS = List.of("T1", "T1", "T1", "T1", "T10", "N", "é");

    private final SplittableRandom random;
    private final List<Order> all = new ArrayList<>();
    private final Map<Long, Long> storedAt = new HashMap<>();
    private final Map<Long, Order> latest = new TreeMap<>();
    private final List<Long> open = new ArrayList<>();
    private long number;
    private long version;
    private long keptSince;

    PlainOrders(SplittableRandom random) {
        this.random = random;
    }

    List<Order> finish(int count, long clock) {
        List<Order> finished = new ArrayList<>();
        while (finished.size() < count) {
            while (open.size() < 40) {
                open.add(++number);
            }
            version += 1 + random.nextInt(5);
            Order order = !all.isEmpty() && random.nextInt(10) == 0
                    ? Finished.corrected(latest.get(any().number()), version)
                    : fresh(open.remove(random.nextInt(open.size())));
            finished.add(order);
            all.add(order);
            latest.put(order.number(), order);
            storedAt.put(version, clock);
        }
        return finished;
    }

    void removeStoredBefore(long clock) {
        keptSince = clock;
    }

    void assertSameAnswers(FinishedOrders store) {
        for (int question = 0; question < 12 && !all.isEmpty(); question++) {
            Order order = latest.get(any().number());
            String trader = order.key().trader();
            Order expected = isKept(order) ? order : null;
            assertThat(store.byNumber(order.number())).isEqualTo(expected);
            assertThat(store.byKey(order.key())).isEqualTo(expected);
            assertThat(store.byNumber(open.get(random.nextInt(open.size())))).isNull();
            assertThat(isKept(order) || order.number() <= store.highestRemoved())
                    .isTrue();

            int limit = 1 + random.nextInt(random.nextBoolean() ? 5 : 300);
            long before = random.nextLong(number + 9);
            assertThat(store.ofTrader(trader, before, limit))
                    .isEqualTo(kept(trader)
                            .filter(each -> each.number() < before)
                            .sorted(Comparator.comparingLong(Order::number).reversed())
                            .limit(limit)
                            .toList());
            long after = random.nextLong(version + 1);
            assertThat(store.ofTraderAfter(trader, after, limit))
                    .isEqualTo(kept(trader)
                            .filter(each -> each.version() > after)
                            .sorted(Comparator.comparingLong(Order::version))
                            .limit(limit)
                            .toList());
            assertThat(store.after(after, limit))
                    .isEqualTo(all.stream()
                            .filter(each -> isKept(each) && each.version() > after)
                            .limit(limit)
                            .toList());
            String contract = order.key().contract();
            assertThat(store.holding(trader, contract).netYes())
                    .isEqualTo(latest.values().stream()
                            .filter(each -> each.key().trader().equals(trader)
                                    && each.key().contract().equals(contract))
                            .mapToLong(Order::netYes)
                            .sum());
        }
    }

    private Order fresh(long n) {
        OrderKey key = new OrderKey(TRADERS.get(random.nextInt(TRADERS.size())), "C" + random.nextInt(12), "o" + n);
        return Finished.order(n, version, key, random.nextBoolean() ? Side.BUY : Side.SELL, 1 + random.nextInt(3));
    }

    /** Often one of the newest. */
    private Order any() {
        return all.get(all.size() - 1 - random.nextInt(random.nextBoolean() ? all.size() : Math.min(all.size(), 20)));
    }

    private Stream<Order> kept(String trader) {
        return latest.values().stream()
                .filter(order -> isKept(order) && order.key().trader().equals(trader));
    }

    private boolean isKept(Order order) {
        return storedAt.get(order.version()) >= keptSince;
    }
}
