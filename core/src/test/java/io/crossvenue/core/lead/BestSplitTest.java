package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Several takers at once against the best split that trying every one finds. The market is still, so they must get
 * exactly that, whatever colleagues, late reports, lagging feeds and slow or busy venues do. Sizes come in lots of 100 and
 * net prices differ by half a cent, so every gain exceeds a colleague's loss.
 */
@Tag("slow")
class BestSplitTest {
    private static final int LOT = 100;
    private static final int WARM_UP_ORDERS = 10;
    private static final int LIMIT = 5_850;

    @Test
    void takersGetTheMostSizeAtTheLeastCost() {
        assertThat(IntStream.concat(IntStream.range(0, 220), IntStream.of(4303, 4366, 4585))
                        .mapToObj(seed -> new Trial(seed).shortfall()))
                .filteredOn(shortfall -> !shortfall.isEmpty())
                .isEmpty();
    }

    @Test
    void soDoTakersWhoseChildrenReachPastSizeInDoubt() {
        assertThat(IntStream.of(1546, 2800, 3101, 4169, 4517, 4999, 11289, 12477, 14390)
                        .mapToObj(seed -> new Trial(seed).shortfall()))
                .filteredOn(shortfall -> !shortfall.isEmpty())
                .isEmpty();
    }

    private record Outlay(long size, long costMicros) {}

    private static final class Trial {
        private final int seed;
        private final Random random;
        private final TestShard shard;
        private final List<ModelVenue> venues;

        Trial(int seed) {
            this.seed = seed;
            random = new Random(31L * seed * seed + seed);
            FeeSchedule halfACent = new FeeSchedule(new FeeRates(0, 0, 5_000), FeeRates.FREE, 10, Rounding.UP);
            int messagesPerSec = Fees.any(random, new Integer[] {30, 3_000});
            shard = new TestShard(new VenueTerms("A", Finality.NONE, 100, messagesPerSec, 0, halfACent), Outcome.YES);
            venues = List.of(new ModelVenue(shard.a, shard, random, 5_000), new ModelVenue(shard.b, shard, random, 0));
        }

        /** Empty if there is none. */
        String shortfall() {
            for (ModelVenue venue : venues) {
                venue.feedLagMillis = Fees.any(random, new Integer[] {1, 5, 40, 300});
                for (int levels = random.nextInt(5); levels > 0; levels--) {
                    venue.asks.put(price(), (long) LOT * (1 + random.nextInt(8)));
                }
            }
            venues.get(0).overtakes = true;
            warmUp();
            for (ModelVenue venue : venues) {
                venue.tripMillis = Fees.any(random, new Integer[] {1, 2, 10, 80});
                venue.lateShare = Fees.any(random, new Double[] {0.0, 0.03, 0.5});
            }
            for (int colleagues = random.nextInt(4); colleagues > 0; colleagues--) {
                shard.submit(on(Fees.any(random, new String[] {"A", "B"}), colleague(1 + random.nextInt(100))));
                run(Fees.any(random, new Integer[] {0, 5, 500}));
            }

            List<Terms> takers = IntStream.range(0, 1 + random.nextInt(8))
                    .mapToObj(each -> taker())
                    .toList();
            Outlay best = bestSplit(takers.stream().mapToLong(Terms::size).sum());
            String market = venues.toString();
            List<Long> orders = new ArrayList<>();
            for (Terms taker : takers) {
                orders.add(shard.submit(taker));
                run(Fees.any(random, new Integer[] {0, 0, 3, 40}));
            }
            for (int waited = 0; waited < 20_000 && !allFinal(orders); waited += 50) {
                run(50);
            }
            Outlay got = outlay(orders.stream().map(shard::order).toList());
            List<String> reachedOwn =
                    venues.stream().flatMap(venue -> venue.reachedOwn.stream()).toList();
            return got.equals(best) && allFinal(orders) && reachedOwn.isEmpty()
                    ? ""
                    : "seed %d got %s for %s on %s, and %s reached the desk's own%n%s"
                            .formatted(seed, got, best, market, reachedOwn, story());
        }

        private String story() {
            return LongStream.rangeClosed(
                            2 * WARM_UP_ORDERS + 1,
                            shard.ledger.orders().openCount()
                                    + shard.ledger.orders().finishedCount())
                    .mapToObj(shard::order)
                    .flatMap(order -> order.children().stream()
                            .map(child -> "%d ms (order %d ms): %s %s %s at %d on %s, %s with %s after %d ms"
                                    .formatted(
                                            (child.createdAtMicros() - ManualTime.START_MICROS) / 1_000,
                                            (order.createdAtMicros() - ManualTime.START_MICROS) / 1_000,
                                            child.id(),
                                            order.terms().side(),
                                            Sizes.text(child.intent().size()),
                                            child.intent().price(),
                                            child.venue(),
                                            child.state(),
                                            Sizes.text(child.filled()),
                                            Math.max(0, child.endedAtMicros() - child.createdAtMicros()) / 1_000)))
                    .sorted()
                    .collect(Collectors.joining("\n"));
        }

        /** The router learns that both venues are quick. On each, most of a colleague's large order may have filled. */
        private void warmUp() {
            for (int i = 0; i < venues.size(); i++) {
                String venue = i == 0 ? "A" : "B";
                for (int children = 0; children < WARM_UP_ORDERS; children++) {
                    long order = shard.submit(on(venue, terms(Side.SELL, 1, 9_000, TimeInForce.GTC)));
                    run(20);
                    shard.cancel(order);
                    run(60);
                }
                if (random.nextInt(3) == 0) {
                    shard.submit(on(venue, colleague(1_000)));
                    run(100);
                    venues.get(i).fillNewestUpTo(10);
                }
            }
            run(400);
        }

        private int price() {
            return 5_000 + 100 * random.nextInt(10);
        }

        private Terms colleague(long size) {
            return terms(Side.SELL, size, price(), TimeInForce.GTC);
        }

        private Terms taker() {
            Terms terms = terms(Side.BUY, (long) LOT * (1 + random.nextInt(5)), LIMIT, TimeInForce.IOC);
            return random.nextBoolean() ? terms : terms.with(terms.options().withWorkForMillis(5_000));
        }

        private Outlay bestSplit(long wanted) {
            Outlay best = new Outlay(0, 0);
            for (long onA = 0; Sizes.of(onA) <= wanted; onA += LOT) {
                for (long onB = 0; Sizes.of(onA + onB) <= wanted; onB += LOT) {
                    Outlay a = sweep(venues.get(0), onA);
                    Outlay b = sweep(venues.get(1), onB);
                    Outlay both = new Outlay(a.size + b.size, a.costMicros + b.costMicros);
                    if (both.size > best.size || (both.size == best.size && both.costMicros < best.costMicros)) {
                        best = both;
                    }
                }
            }
            return best;
        }

        private static Outlay sweep(ModelVenue venue, long wanted) {
            long size = 0;
            long cost = 0;
            for (int price : venue.asks.keySet()) {
                long part = venue.netMicros(price) <= LIMIT * 100L ? Math.min(wanted - size, venue.asks.get(price)) : 0;
                size += part;
                cost += part * venue.netMicros(price);
            }
            return new Outlay(Sizes.of(size), cost);
        }

        private static Outlay outlay(List<Order> orders) {
            return new Outlay(
                    orders.stream().mapToLong(Order::filled).sum(),
                    orders.stream()
                            .flatMap(order -> order.fills().stream())
                            .mapToLong(fill -> Sizes.valueMicros(fill.price(), fill.size()) + fill.feeMicros())
                            .sum());
        }

        private boolean allFinal(List<Long> orders) {
            return orders.stream().map(shard::order).allMatch(Order::isFinal);
        }

        private void run(int millis) {
            for (int i = 0; i < millis; i++) {
                venues.forEach(ModelVenue::tick);
                shard.waitMillis(1);
            }
        }
    }
}
