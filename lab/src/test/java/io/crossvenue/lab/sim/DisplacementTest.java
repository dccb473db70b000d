package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Router 0 is down, and has been given a new machine. Its old one has been erased. */
class DisplacementTest {
    private final World world = new World(1);
    private final SimCluster cluster;
    private final SimRouter router;
    private final SimRouter visitor;
    private final Displacement displacement;
    private final Runnable firstStart;

    DisplacementTest() {
        Scenario scenario = Runs.campaign();
        Setup setup = Setup.plain(scenario, Policy.STANDARD);
        cluster = new SimCluster(
                world,
                setup,
                new SimVenues(world, scenario, setup.policy().adapter()),
                new InvariantChecker(scenario),
                line -> {});
        world.runFor(Duration.ofSeconds(5));
        router = cluster.routers.get(0);
        firstStart = router.kill();
        visitor = cluster.replaceMachine(router);
        visitor.tamper(Storage::erase);
        displacement = new Displacement(router, visitor, cluster.routers);
    }

    @Test
    void aVisitorThatIsTurnedAwayExcusesNothing() {
        firstStart.run();
        assertThat(heldMillisOf(5_000)).isZero();

        visitor.start();

        assertThat(heldMillisOf(4_000)).isZero();
    }

    @Test
    void itEndsTenSecondsAfterTheVisitorHasGone() {
        displace().run();
        assertThat(heldMillisOf(2_000)).isEqualTo(2_000);

        visitor.kill();

        assertThat(heldMillisOf(12_000)).isBetween(9_990, 10_000);
    }

    @Test
    void theTenSecondsBeginOnlyOnceTheRouterRunsAndHasALink() {
        Runnable restart = displace();
        visitor.kill();
        assertThat(heldMillisOf(11_000)).isEqualTo(11_000);
        Runnable heal = cluster.isolate(router);
        restart.run();
        assertThat(heldMillisOf(11_000)).isEqualTo(11_000);

        heal.run();

        assertThat(heldMillisOf(12_000)).isBetween(9_990, 10_000);
    }

    @Test
    void itEndsSoonerIfTheRouterTakesItsNumberSooner() {
        visitor.start();
        assertThat(heldMillisOf(4_000)).isPositive();
        visitor.kill();

        firstStart.run();

        assertThat(heldMillisOf(12_000)).isLessThan(3_000);
    }

    /** Returns what starts the router again. */
    private Runnable displace() {
        firstStart.run();
        world.runFor(Duration.ofSeconds(5));
        Runnable restart = router.kill();
        visitor.start();
        assertThat(heldMillisOf(4_000)).isPositive();
        return restart;
    }

    private int heldMillisOf(int millis) {
        int held = 0;
        for (int passed = 0; passed < millis; passed += 2) {
            world.runFor(Duration.ofMillis(2));
            held += displacement.holdsAt(world.wallMicros()) ? 2 : 0;
        }
        return held;
    }
}
