package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** A retired contract has no kill switch. An operator who still owes its lift fails the run as not recovered. */
class MarketTroubleTest {
    private static final String CONTRACT = Scenario.contractName(2);
    private static final Duration SWITCH_LASTS = Duration.ofSeconds(5);

    /** It draws a contract's switch, and the third contract. */
    private static final RandomGenerator ALWAYS_TWO = new RandomGenerator() {
        @Override
        public long nextLong() {
            return 2;
        }

        @Override
        public int nextInt(int bound) {
            return 2;
        }
    };

    private final World world = new World(1);
    private final Scenario scenario = Runs.campaign();
    private final InvariantChecker checker = new InvariantChecker(scenario);
    private final SimCluster cluster = new SimCluster(
            world,
            Setup.plain(scenario, Policy.STANDARD),
            new SimVenues(world, scenario, Policy.STANDARD.adapter()),
            checker,
            line -> {});
    private final Loop desk = world.machine("operator").start().newLoop("desk");
    private final MarketTrouble trouble = new MarketTrouble(desk, cluster, scenario, checker, ALWAYS_TWO);

    @Test
    void theOperatorGivesUpTheSwitchOfAContractThatHasRetired() {
        world.runFor(Duration.ofSeconds(5));
        retire();
        throwSwitch();

        assertNoLiftIsOwedLater();
    }

    @Test
    void andOfOneThatRetiresWhileItsSwitchIsOn() {
        world.runFor(Duration.ofSeconds(5));
        throwSwitch();
        retire();

        assertNoLiftIsOwedLater();
    }

    private void throwSwitch() {
        List<String> story = new ArrayList<>();
        desk.execute(() -> trouble.throwKillSwitch(SWITCH_LASTS.toNanos(), story::add));
        world.runFor(Duration.ofSeconds(1));
        assertThat(story).singleElement().asString().contains(CONTRACT);
    }

    private void retire() {
        change(new DeskChange.Resolve(List.of(new Payout(CONTRACT, Payout.ALL_VENUES, 0, false, 0))));
        change(new DeskChange.Retire(List.of(new Retired(CONTRACT, 0))));
    }

    private void change(DeskChange change) {
        List<Object> answers = new ArrayList<>();
        desk.execute(() -> Channel.callOnce(
                desk,
                cluster.routers.get(0),
                front -> front.change(SimCluster.OPERATOR, change),
                changed -> answers.add("saved"),
                answers::add));
        world.runFor(Duration.ofSeconds(1));
        assertThat(answers).containsExactly("saved");
    }

    private void assertNoLiftIsOwedLater() {
        world.runFor(SWITCH_LASTS.multipliedBy(2));
        assertSoftly(promise -> promise.assertThat(trouble.owesALift()).isFalse());
    }
}
