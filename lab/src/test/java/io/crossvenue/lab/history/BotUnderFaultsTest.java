package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.RESTING;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.OrderOptions;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bot that does as the manual says, on three routers with two shards, while one router at a time has a drawn fault. */
@Tag("slow")
class BotUnderFaultsTest {
    private static final int TTL_MILLIS = Lease.TTL_MILLIS_MIN;
    private static final Lease LEASE = new Lease(new Lease.Id("ann", "bot"), TTL_MILLIS);
    private static final long[] SKEWS_MILLIS = {-3_600_000, -2_000, -300, -90, 90, 300, 2_000, 3_600_000};

    private Routers routers;
    private SplittableRandom random;
    private int chosen;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaseHoldsWhileItsBotKeepsTrying(long seed) {
        start(seed);
        routers.ask(front -> front.renewLease(LEASE, front.now()));
        routers.ask(front -> front.submit(key("quote"), RESTING.with(OrderOptions.NONE.withLease("bot"))));

        for (int round = 0; round < 10; round++) {
            Routers.Node victim = anyRouter();
            String fault = harm(victim);
            keepTrying(random.nextInt(100, 4_000));
            mend(victim);
            keepTrying(3_000);

            assertThat(routers.liveAtVenue())
                    .as("after %s of router %d", fault, victim.id)
                    .isOne();
        }

        routers.runFor(TTL_MILLIS + 1_000);
        assertThat(routers.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCancelOfAllDividesOrdersRightlyWhileOneClockIsWrong(long seed) {
        start(seed);
        for (int round = 0; round < 20; round++) {
            routers.nodes.forEach(node -> node.host.skewClock(0));
            routers.runFor(1_000);
            long skew = SKEWS_MILLIS[random.nextInt(SKEWS_MILLIS.length)];
            anyRouter().host.skewClock(skew);
            routers.runFor(random.nextInt(1_500));
            String before = "before" + round;
            String after = "after" + round;

            routers.result(anyRouter().send(front -> front.submit(key(before), RESTING)));
            routers.result(anyRouter().send(front -> front.cancelAll(OrderSelection.allOf(ANN.name()), front.now())));
            routers.result(anyRouter().send(front -> front.submit(key(after), RESTING)));
            routers.runFor(500);

            assertThat(routers.order(before).isFinal())
                    .as("with a skew of %d ms", skew)
                    .isTrue();
            assertThat(routers.order(after).stop())
                    .as("with a skew of %d ms", skew)
                    .isNull();
        }
    }

    private void start(long seed) {
        routers = Routers.sharded(seed, 2);
        random = new SplittableRandom(seed);
    }

    private Routers.Node anyRouter() {
        return routers.nodes.get(random.nextInt(routers.nodes.size()));
    }

    private String harm(Routers.Node victim) {
        Routers.Node peer = routers.others(victim).get(random.nextInt(2));
        switch (random.nextInt(7)) {
            case 0 -> {
                victim.host.kill();
                return "the death";
            }
            case 1 -> {
                victim.host.pause();
                return "a pause";
            }
            case 2 -> {
                routers.partition(victim);
                return "the isolation";
            }
            case 3 -> {
                routers.world.partition(victim.machine, peer.machine);
                return "a cut link";
            }
            case 4 -> {
                routers.world.cut(victim.machine, peer.machine);
                return "a link cut one way";
            }
            case 5 -> {
                victim.host.skewClock(SKEWS_MILLIS[random.nextInt(SKEWS_MILLIS.length)]);
                return "a wrong clock";
            }
            default -> {
                victim.router.handOver();
                return "a handover";
            }
        }
    }

    private void mend(Routers.Node victim) {
        routers.world.healAll();
        if (victim.host.alive()) {
            victim.host.skewClock(0);
            victim.host.resume();
        } else {
            victim.start();
        }
    }

    /** It stays with one router until that fails it. */
    private void keepTrying(int millis) {
        long endNs = routers.world.nowNs() + millis * 1_000_000L;
        while (routers.world.nowNs() < endNs) {
            long sentNs = routers.world.nowNs();
            CompletableFuture<?> answer = routers.nodes.get(chosen).send(front -> front.renewLease(LEASE, front.now()));
            routers.world.runUntil(answer::isDone, Duration.ofMillis(TTL_MILLIS / 3));
            if (!answer.isDone() || answer.isCompletedExceptionally()) {
                chosen = (chosen + 1) % routers.nodes.size();
            }
            routers.runFor(Math.max(0, TTL_MILLIS / 4 - (routers.world.nowNs() - sentNs) / 1_000_000));
        }
    }
}
