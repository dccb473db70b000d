package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SimClusterTest {
    @Test
    void noOtherDiskIsLostWhileAnEmptyMachineMayHaveDisplacedARouter() {
        Scenario scenario = Runs.campaign();
        Setup setup = Setup.plain(scenario, Policy.STANDARD);
        World world = new World(1);
        SimCluster cluster = new SimCluster(
                world,
                setup,
                new SimVenues(world, scenario, setup.policy().adapter()),
                new InvariantChecker(scenario),
                line -> {});
        world.runFor(Duration.ofSeconds(5));
        SimRouter replaced = cluster.routers.get(0);
        SimRouter other = cluster.routers.get(1);

        Runnable restart = replaced.kill();
        SimRouter old = cluster.replaceMachine(replaced);
        old.tamper(Storage::erase);
        Runnable gone = replaced.contest();
        restart.run();
        world.runFor(Duration.ofSeconds(5));
        restart = replaced.kill();
        old.start();
        world.runFor(Duration.ofSeconds(4));
        restart.run();
        world.runFor(Duration.ofSeconds(4));
        assertThat(cluster.mayForget(other)).isFalse();

        old.kill();
        gone.run();
        world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.mayForget(other)).isFalse();

        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.mayForget(other)).isTrue();
    }
}
