package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Real routers, of whose two venues birch retires. */
class RetiredVenueTest {
    private static final Kill BIRCH = new Kill(Kill.Scope.VENUE, "birch");

    private final Routers routers = Routers.withBirch(1, 2);

    @Test
    void theRefusalSaysWhatIsLeft() {
        routers.ask(front -> front.submit(Routers.key("held"), onBirch(Routers.buy(7))));
        routers.ask(front -> front.submit(Routers.key("rests"), onBirch(Routers.RESTING)));
        routers.runFor(500);
        assertThat(obstacle()).contains("its kill switch is off");

        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("birch")));
        change(new DeskChange.SetKill(BIRCH, true));
        assertThat(obstacle()).contains("is unsettled");

        routers.nodes.forEach(node -> routers.world.heal(node.machine, routers.world.machine("birch")));
        routers.nodes.forEach(node -> routers.world.heal(routers.world.machine("birch"), node.machine));
        routers.await(() -> routers.order("rests").unsettledChildren().isEmpty());
        assertThat(obstacle()).contains("ann has an unpaid position of 7 in C0");

        change(new DeskChange.Resolve(List.of(new Payout("C0", "birch", 0, false, 0))));
        routers.ask(front -> front.checkVenueRetirement("birch"));
    }

    @Test
    void nothingWaitsForItAfterAPowerCutOrOnANewShard() {
        retire();
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("birch")));

        cutThePower();
        routers.addShard(false);
        routers.runFor(20_000);

        assertThat(routers.trade("after", 7).status()).isEqualTo(Status.FILLED);
        for (int shard : List.of(0, 1, 2)) {
            ShardHealth health = routers.ask(front -> front.health(shard));
            assertThat(health.venues()).extracting(ShardHealth.Venue::name).containsExactly("alder");
            assertThat(health.alerts()).noneMatch(alert -> alert.text().contains("birch"));
            assertThat(health.kills()).isEmpty();
        }
    }

    @Test
    void oneThatWasWaivedWithNothingRestoredLeavesNoDoubt() {
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("birch")));
        cutThePower();
        routers.ask(front -> front.waive("ops", "birch", IntactStarts.LAST, front.now()));
        routers.runFor(3_000);
        retire();
        routers.runFor(3_000);

        cutThePower();

        assertThat(routers.trade("undated", 7).status()).isEqualTo(Status.FILLED);
    }

    @Test
    @ExpectedToFail(
            value = "a child that was settled by hand counts as live until its venue answers",
            withExceptions = MultipleFailuresError.class)
    void aDeadOneRetiresOnceItsChildHasBeenSettledByHand() {
        routers.ask(front -> front.submit(Routers.key("rests"), onBirch(Routers.RESTING)));
        routers.runFor(500);
        String child = routers.order("rests").children().get(0).id();
        routers.world.machine("birch").powerOff();
        change(new DeskChange.SetKill(BIRCH, true));
        routers.runFor(10_000);
        routers.ask(front -> front.settleByHand("ops", child, List.of(), "by phone", false));
        routers.runFor(30_000);

        var check = routers.send(front -> front.checkVenueRetirement("birch"));
        routers.await(check::isDone);

        assertSoftly(promise -> promise.assertThat(check).isCompleted());
    }

    @Test
    @ExpectedToFail(
            value = "a retirement neither looks at the orders that name only its venue, nor ends them",
            withExceptions = MultipleFailuresError.class)
    void noOrderGoesOnWaitingForIt() {
        routers.ask(front -> front.submit(Routers.key("rests"), onBirch(Routers.RESTING)));
        routers.runFor(500);
        change(new DeskChange.SetKill(BIRCH, true));
        routers.await(() -> routers.order("rests").unsettledChildren().isEmpty());

        retire();
        routers.runFor(10_000);

        assertSoftly(
                promise -> promise.assertThat(routers.order("rests").status()).isEqualTo(Status.CANCELLED));
    }

    private void cutThePower() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }

    @Test
    void itCannotComeBack() {
        retire();
        Contract listed = new Contract("C50", "", List.of(new Listing("birch", "C50", Outcome.YES)));

        for (DeskChange change :
                List.of(new DeskChange.SetKill(BIRCH, false), new DeskChange.PutContracts(List.of(listed)))) {
            assertThat(routers.refused(routers.send(front -> front.change("ops", change)))
                            .detail())
                    .contains("birch has retired");
        }
        assertThat(routers.refused(routers.send(front -> front.submit(Routers.key("there"), onBirch(Routers.buy(7)))))
                        .detail())
                .contains("none of the chosen venues");
    }

    private void retire() {
        routers.trade("on alder", 7);
        change(new DeskChange.SetKill(BIRCH, true));
        routers.ask(front -> front.checkVenueRetirement("birch"));
        change(new DeskChange.PutVenues(
                List.of(routers.shards().desk().venue("birch").retiring())));
    }

    private String obstacle() {
        return routers.refused(routers.send(front -> front.checkVenueRetirement("birch")))
                .detail();
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private static Terms onBirch(Terms terms) {
        return terms.with(terms.options().withVenues(List.of("birch")));
    }
}
