package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Once a seed has lowered the retention, new orders come while old ones are removed, and each is repeated before and
 * after its own time is up. Meanwhile a disk stalls, a router restarts, or the retention is raised again.
 */
final class ShortRetention {
    /** Each is counted when it really happens. */
    enum Happening {
        ORDER_ENTERED,
        REPEAT_RECOGNISED,
        REPEAT_FORGOTTEN,
        DISK_STALLED,
        RETENTION_RAISED
    }

    private static final int ORDERS = 40;
    private static final int REPEATS = 4;
    private static final long MILLIS = 1_000_000;
    private static final long TRAFFIC_NS = 3_000 * MILLIS;
    private static final long ENTER_WITHIN_MICROS = 200_000;
    /** For the routers' clocks, which agree only so closely. */
    private static final long SLACK_MICROS = 150_000;

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final long retentionMillis;
    private final Violations violations;
    private final RandomGenerator random;

    ShortRetention(
            World world,
            Loop desk,
            SimCluster cluster,
            Scenario scenario,
            long retentionMillis,
            Violations violations) {
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        this.retentionMillis = retentionMillis;
        this.violations = violations;
        random = new SplittableRandom(scenario.seed() ^ "retention".hashCode()).split();
    }

    void trade() {
        for (int number = 0; number < ORDERS; number++) {
            OrderKey key = new OrderKey(
                    Scenario.traderName(0),
                    Scenario.contractName(random.nextInt(scenario.contracts())),
                    "short-" + number);
            desk.schedule(random.nextLong(TRAFFIC_NS), () -> enter(key));
        }
        world.schedule(random.nextLong(TRAFFIC_NS), this::strike);
        world.schedule(random.nextLong(TRAFFIC_NS, 2 * TRAFFIC_NS), this::strike);
        world.runFor(Duration.ofNanos(2 * TRAFFIC_NS + repeatsWithinNs()));
    }

    private void strike() {
        SimRouter victim = anyRouter();
        long forNs = random.nextLong(2_000 * MILLIS);
        switch (random.nextInt(3)) {
            case 0 -> {
                world.count(Happening.DISK_STALLED);
                victim.machine().disk().setSyncDelay(new Delay(forNs, forNs + 1, 0, 0));
                world.schedule(forNs, () -> victim.machine().disk().setSyncDelay(null));
            }
            case 1 -> {
                world.count(Happening.RETENTION_RAISED);
                cluster.routers.forEach(router -> router.restartWithRetention(100 * retentionMillis));
            }
            default -> world.schedule(forNs, victim.powerOff());
        }
    }

    private void enter(OrderKey key) {
        Terms plain = new Terms(Side.BUY, Outcome.YES, Sizes.of(10), 9_900, TimeInForce.IOC, 0);
        long sentMicros = world.wallMicros();
        Terms terms = plain.with(plain.options().withEnterByMicros(sentMicros + ENTER_WITHIN_MICROS));
        submit(
                key,
                terms,
                order -> {
                    world.count(Happening.ORDER_ENTERED);
                    random.longs(REPEATS, 0, repeatsWithinNs())
                            .forEach(afterNs -> desk.schedule(afterNs, () -> repeat(order, terms, sentMicros)));
                },
                refusal -> {});
    }

    private void repeat(Order first, Terms terms, long sentMicros) {
        submit(
                first.key(),
                terms,
                order -> {
                    world.count(Happening.REPEAT_RECOGNISED);
                    if (!order.id().equals(first.id())) {
                        broken(first, "made " + order.id());
                    }
                },
                refusal -> {
                    if (refusal.kind() == Refusal.Kind.NEVER_ENTERED) {
                        broken(first, "was told that it never entered");
                    } else if (refusal.kind() == Refusal.Kind.FORGOTTEN) {
                        world.count(Happening.REPEAT_FORGOTTEN);
                        if (world.wallMicros() - sentMicros < retentionMillis * 1_000 - SLACK_MICROS) {
                            broken(first, "found it removed before its time");
                        }
                    }
                });
    }

    private void submit(OrderKey key, Terms terms, Consumer<Order> answer, Consumer<Refusal> refused) {
        new Channel(desk, anyRouter(), why -> {})
                .call(front -> front.submit(key, terms), accepted -> answer.accept(accepted.order()), refused);
    }

    private void broken(Order order, String how) {
        violations.add("repeat-not-recognised", "under a short retention, a repeat of " + order.id() + " " + how);
    }

    private long repeatsWithinNs() {
        return (2 * retentionMillis + 2_000) * MILLIS;
    }

    private SimRouter anyRouter() {
        return cluster.routers.get(random.nextInt(cluster.routers.size()));
    }
}
