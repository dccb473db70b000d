package io.crossvenue.lab.sim;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Traded;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Timing;
import io.crossvenue.virtual.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * What a campaign's traders do beyond the scenario, in ways that leave the audit's view of an order true. Some send an
 * order as its mirror image in NO, which venues cannot tell apart. Some choose venues or a time, or only post. Some amend, a few of them ten times a second, always within the submitted terms.
 * Some amendments are held up until another has been saved. Some submit an order again just after it has finished, when it may be leaving memory. Some look up
 * what they have just heard on any router, paused and cut-off ones included.
 */
final class TraderHabits implements FrontDialer.Habits {
    /** What traders did. */
    enum Whim {
        ORDER_FOR_NO,
        WORKED_FOR_A_TIME,
        PAID_FOR_SPEED,
        CHOSE_VENUES,
        POST_ONLY,
        REDUCE_ONLY,
        RESTING_CLOSE,
        CLOSE_AMONG_MIXED_STEPS,
        ICEBERG_REFILLED,
        LATER_SLICE_RELEASED,
        STOP_TRIGGERED_LATER,
        LATE_REPEAT,
        READ_ELSEWHERE,
        AMENDED,
        QUOTED,
        AMENDMENT_REFUSED,
        HELD_UP_AMENDMENT,
        SETTLED_BY_HAND,
        SETTLED_WITH_FILLS
    }

    private static final int CENT = 100;
    private static final int QUOTE_EVERY = 16;
    private static final int REQUOTES = 40;
    private static final long CLEARLY_LATER_MICROS = 20_000;
    private static final long SOON_NS = 1_000_000_000;

    private final World world;
    private final Loop loop;
    private final SimCluster cluster;
    private final InvariantChecker checker;
    private final RandomGenerator random;
    private final boolean mirrors;
    private final boolean choosy;
    private final boolean closes;
    private final boolean restsCloses;
    private final boolean closesFractions;
    private final List<String> venues;
    private final double amendShare;
    private final double lateRepeatShare;
    private final double readShare;
    private final HastyOperator operator;
    private final Set<String> considered = new HashSet<>();

    TraderHabits(World world, Loop loop, SimCluster cluster, InvariantChecker checker, Setup setup) {
        this.world = world;
        this.loop = loop;
        this.cluster = cluster;
        this.checker = checker;
        random = world.newRandom();
        mirrors = setup.varied() && random.nextBoolean();
        amendShare = drawShare(setup);
        lateRepeatShare = drawShare(setup);
        readShare = drawShare(setup);
        operator = new HastyOperator(world, loop, cluster, setup);
        choosy = setup.varied() && setup.scenario().seed() % 2 == 0;
        closes = setup.scenario().seed() % 4 == 0;
        restsCloses = setup.varied()
                && Hardships.Kind.CLOSES_AMONG_BUSTS.isDrawnBy(setup.scenario().seed());
        closesFractions = setup.varied()
                && Hardships.Kind.CLOSES_AMONG_MIXED_STEPS.isDrawnBy(
                        setup.scenario().seed());
        venues = setup.scenario().venueNames();
    }

    @Override
    public Terms terms(PlannedOrder order) {
        checker.submitting(order.clientOrderId());
        Terms yes = order.terms().with(options(order));
        if (!mirrors || yes.inDollars() || order.clientOrderId().hashCode() % 2 == 0) {
            return yes;
        }
        world.count(Whim.ORDER_FOR_NO);
        return new Terms(
                yes.side().opposite(),
                Outcome.NO,
                yes.size(),
                Outcome.YES.price(yes.limit(), Outcome.NO),
                yes.timeInForce(),
                yes.expireAtMicros(),
                yes.options().with(inNo(yes.options().extra())));
    }

    private static ExtraTerms inNo(ExtraTerms yes) {
        return yes.stopPrice() == 0 ? yes : yes.withStopPrice(Outcome.YES.price(yes.stopPrice(), Outcome.NO));
    }

    private void countReleases(Order order) {
        ExtraTerms extra = order.terms().options().extra();
        Released released = order.released();
        if (extra.displaySize() != 0
                && order.children().stream()
                                .filter(child -> child.intent().resting() && child.filled() > 0)
                                .count()
                        > 1) {
            world.count(Whim.ICEBERG_REFILLED);
        }
        if (released != null && released.triggeredAtMicros() > order.createdAtMicros()) {
            world.count(Whim.STOP_TRIGGERED_LATER);
        }
        if (released != null && released.atMicros() > Math.max(released.triggeredAtMicros(), order.createdAtMicros())) {
            world.count(Whim.LATER_SLICE_RELEASED);
        }
    }

    @Override
    public OrderUpdate hear(Order order) {
        checker.heard(order);
        operator.sees(order);
        if (order.isFinal()) {
            countReleases(order);
        }
        if (amendShare > 0 && !order.terms().immediate() && considered.add(order.id())) {
            for (int number = 1; random.nextDouble() < amendShare; number++) {
                amendLater(order, order.key().clientOrderId() + "." + number);
            }
            if (order.number() % QUOTE_EVERY == 0) {
                requote(order);
            } else if (order.number() % QUOTE_EVERY == 1) {
                holdUp(order);
            }
        }
        while (order.isFinal() && random.nextDouble() < lateRepeatShare) {
            repeatLater(order);
        }
        if (random.nextDouble() < readShare) {
            readSoon(order);
        }
        // By the submitted terms, an order that filled a reduced size had its rest cancelled.
        boolean reduced = order.status() == Status.FILLED
                && order.terms().size() < order.submitted().size();
        return new OrderUpdate(
                order.key().clientOrderId(),
                order.id(),
                reduced ? Status.CANCELLED : order.status(),
                order.filled(),
                corrected(order),
                inYes(order, new Traded(order.filled(), order.feesMicros(), order.averageNetMicros())),
                inYes(order, order.traded()),
                order.terms().options().extra().stopPrice() != 0 && !order.awaitsTrigger());
    }

    private static OrderUpdate.Money inYes(Order order, Traded totals) {
        Terms terms = order.terms();
        long average = terms.outcome() == Outcome.YES
                ? totals.averageNetMicros()
                : Dollars.ONE * Dollars.MICROS_PER_PRICE_UNIT - totals.averageNetMicros();
        return OrderUpdate.Money.of(terms.yesSide(), new Traded(totals.size(), totals.feesMicros(), average));
    }

    private static OrderUpdate.Corrected corrected(Order order) {
        OrderUpdate.Corrected all = OrderUpdate.Corrected.NOTHING;
        for (Correction each : order.corrections()) {
            all = all.plus(each.id(), each.sizeChange());
        }
        return order.children().stream().anyMatch(Child::settledByHand) ? all.settledByHand() : all;
    }

    /** By the order's id, so that a repeat has the same terms. */
    @Override
    public OrderOptions options(PlannedOrder order) {
        Terms terms = order.terms();
        OrderOptions options = terms.options();
        if (restsCloses && !terms.immediate() && order.clientOrderId().hashCode() % 5 != 0) {
            world.count(Whim.RESTING_CLOSE);
            options = options.withReduceOnly(true);
        }
        if (closesFractions && !terms.inDollars() && order.clientOrderId().hashCode() % 3 == 0) {
            world.count(Whim.CLOSE_AMONG_MIXED_STEPS);
            options = options.withReduceOnly(true);
        }
        if (!choosy) {
            return options;
        }
        RandomGenerator own = new SplittableRandom(order.clientOrderId().hashCode());
        if (own.nextInt(4) == 0) {
            world.count(Whim.CHOSE_VENUES);
            options = options.withVenues(
                    List.of(venues.get(own.nextInt(venues.size())), venues.get(own.nextInt(venues.size()))));
        }
        if (own.nextInt(4) == 0) {
            world.count(terms.immediate() ? Whim.WORKED_FOR_A_TIME : Whim.POST_ONLY);
            options = terms.immediate() ? options.withWorkForMillis(500 * own.nextInt(4)) : options.withPostOnly(true);
        }
        if (closes && own.nextInt(4) == 0 && !terms.inDollars()) {
            world.count(Whim.REDUCE_ONLY);
            options = options.withReduceOnly(true);
        }
        if (own.nextInt(6) == 0) {
            world.count(Whim.PAID_FOR_SPEED);
            options = options.withPayForSpeed(List.of(25, 100, 200, Dollars.ONE).get(own.nextInt(4)));
        }
        return options;
    }

    private double drawShare(Setup setup) {
        return setup.varied() && random.nextBoolean() ? random.nextDouble(0.7) : 0;
    }

    private void readSoon(Order heard) {
        world.count(Whim.READ_ELSEWHERE);
        soon(channel -> channel.call(
                front -> front.order(SimCluster.trader(heard.key().trader()), new OrderRef.ById(heard.id())),
                read -> checker.read(heard, read),
                refusal -> checker.readRefused(heard, refusal, world.wallMicros())));
    }

    /** Ten times a second. */
    private void requote(Order order) {
        world.count(Whim.QUOTED);
        for (int number = 1; number <= REQUOTES; number++) {
            String id = order.key().clientOrderId() + ".q" + number;
            loop.schedule(number * SOON_NS / 10, () -> amendLater(order, id));
        }
    }

    private void amendLater(Order order, String id) {
        Terms most = order.submitted();
        long size = random.nextBoolean() ? most.size() : Sizes.of(random.nextLong(Sizes.whole(most.size())) + 1);
        long limit = most.limit() - most.side().cost(random.nextInt(4) * (long) CENT);
        Amendment amendment = new Amendment(id, size, (int) Math.max(CENT, Math.min(99 * CENT, limit)));
        soon(channel -> channel.call(
                front -> front.amend(SimCluster.trader(order.key().trader()), new OrderRef.ById(order.id()), amendment),
                accepted -> {
                    world.count(Whim.AMENDED);
                    checker.heard(accepted.order());
                },
                refusal -> world.count(Whim.AMENDMENT_REFUSED)));
    }

    /** One amendment gets its date at a router, and goes on only once another has been saved. */
    private void holdUp(Order order) {
        var trader = SimCluster.trader(order.key().trader());
        OrderRef ref = new OrderRef.ById(order.id());
        Function<String, Amendment> named = name -> new Amendment(
                order.key().clientOrderId() + name, order.submitted().size(), 0);
        BiConsumer<Timing, Timing> release = (held, later) -> {
            boolean promised = !mostClocksWrong(order);
            soon(channel -> channel.call(
                    front -> front.amend(trader, ref, named.apply(".held"), held)
                            .thenApply(
                                    saved -> front.clockMicros() > later.date().latestMicros()),
                    clocksRanOn -> {
                        if (clocksRanOn && promised) {
                            checker.lastWordUndone(order);
                        }
                    },
                    refusal -> world.count(Whim.HELD_UP_AMENDMENT)));
        };
        Consumer<Timing> overtake = held -> soon(channel -> channel.call(
                front -> {
                    Timing later = front.now();
                    return front.amend(trader, ref, named.apply(".later"), later)
                            .thenApply(saved -> later);
                },
                later -> {
                    if (later.date().earliestMicros() - held.date().latestMicros() > CLEARLY_LATER_MICROS) {
                        release.accept(held, later);
                    }
                },
                refusal -> world.count(Whim.AMENDMENT_REFUSED)));
        soon(channel -> channel.call(front -> CompletableFuture.completedFuture(front.now()), overtake, refusal -> {}));
    }

    /** The last word is promised only while a majority of the shard's clocks are right. A slow leader's date then stands. */
    private boolean mostClocksWrong(Order order) {
        List<SimRouter> replicas =
                cluster.replicasOf(cluster.shardOf(order.key().contract()));
        return replicas.stream().filter(router -> router.skewMicros() != 0).count() > replicas.size() / 2
                && replicas.stream().anyMatch(router -> router.skewMicros() < 0);
    }

    /** Past its retention a repeat is a new order, so once that is short, only {@link ShortRetention} repeats. */
    private void repeatLater(Order finished) {
        soon(channel -> {
            if (!checker.ordersExpire()) {
                world.count(Whim.LATE_REPEAT);
                channel.call(
                        front -> front.submit(finished.key(), finished.submitted()),
                        accepted -> checker.repeated(finished, accepted),
                        refusal -> checker.denied("repeat-not-recognised", finished, refusal));
            }
        });
    }

    private void soon(Consumer<Channel> request) {
        loop.schedule(
                random.nextLong(SOON_NS),
                () -> request.accept(
                        new Channel(loop, cluster.routers.get(random.nextInt(cluster.routers.size())), why -> {})));
    }
}
