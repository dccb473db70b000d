package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator settles a child on a venue that is cut off, and it fills long after its order has left memory. */
class LateFillTest {
    private static final Terms RESTING = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0);

    private final Routers routers = Routers.trading(1);

    @Test
    void aChildThatIsLiveIsNotSettled() {
        String child = rest();

        assertThat(routers.refusal(routers.follower()
                        .send(front -> front.settleByHand("ops", child, List.of(), "a wrong id", true))))
                .isEqualTo(Refusal.Kind.CONFLICT);
        routers.runFor(1_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @Test
    void theNextLeaderBooksTheExcessOnTheArchivedOrder() {
        String child = rest();
        routers.play(new VenueEvent.Cut(6.0));
        List<Execution> fills = List.of(new Execution("mine", 4_000, 60_00, 0));
        Order ended = routers.ask(front -> front.settleByHand("ops", child, fills, "by phone", false));
        routers.runFor(3_000);
        Order repeated = routers.ask(front -> front.settleByHand("ops", child, fills, "by phone", false));
        assertThat(repeated).isEqualTo(ended);
        routers.leader().host.kill();

        routers.offerAt("0.40");
        routers.runFor(5_000);

        Order corrected = routers.order("o");
        assertThat(corrected).extracting(Order::status, Order::fills).containsExactly(Status.CANCELLED, ended.fills());
        assertThat(corrected.corrections()).extracting(Correction::sizeChange).containsExactly(40_00L);
        ShardHealth health = routers.ask(front -> front.health(0));
        assertThat(health.alerts().get(0).text()).contains(child, "late fill", "adds 40");
        assertThat(routers.ask(LateFillTest::kills)).isEmpty();
    }

    @Test
    void aVenueThatContradictsAnArchivedOrderIsSwitchedOffForEveryShardUntilAnOperatorSaysOtherwise() {
        // The desk believes that this venue takes messages in order, and so gives up a child that is only late.
        Routers trusting = Routers.trading(1);
        trusting.restartVenueAs(VenueSettings.Finality.NONE);
        Kill alder = new Kill(Kill.Scope.VENUE, "alder");
        trusting.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LATE_ORDER, 1), 0.5));
        Order ended = trusting.trade("o", 100);
        assertThat(ended.filled()).isZero();

        trusting.runFor(4_000);

        ShardHealth health = trusting.ask(front -> front.health(0));
        assertThat(health.venues().get(0).whyStopped()).contains(ended.id());
        assertThat(trusting.ask(LateFillTest::kills)).containsExactly(alder);
        assertThat(trusting.order("o").fills()).isEmpty();
        assertThat(trusting.order("o").netFilled()).isEqualTo(Sizes.of(100 * trusting.childrenAtVenue()));

        trusting.ask(front -> front.change("ops", new DeskChange.SetKill(alder, false)));
        trusting.runFor(1_000);
        assertThat(trusting.ask(LateFillTest::kills)).isEmpty();
        assertThat(trusting.trade("next", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void aChildThatWasGivenUpAndTradedUnreportedIsFoundInItsVenuesList() {
        routers.restartVenueAs(VenueSettings.Finality.NONE);
        Faults unheard =
                Faults.NONE.with(Fault.LATE_ORDER, 1).with(Fault.LOST_ACK, 1).with(Fault.LOST_REPORT, 1);
        routers.play(new VenueEvent.SetFaults(unheard, 5.0));
        assertThat(routers.trade("o", 100).filled()).isZero();

        routers.runFor(30_000);

        assertThat(routers.ask(LateFillTest::kills)).containsExactly(new Kill(Kill.Scope.VENUE, "alder"));
        assertThat(routers.order("o").netFilled()).isPositive().isEqualTo(Sizes.of(100 * routers.childrenAtVenue()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheVerySameSettlementPassesAsARepeat(boolean route) {
        String child = rest();
        routers.play(new VenueEvent.Cut(60.0));
        List<Execution> fills = List.of(new Execution("one", 4_000, 10_00, 0), new Execution("two", 4_000, 10_00, 0));
        routers.ask(front -> front.settleByHand("ops", child, fills, "by phone", route));
        Routers.Node node = routers.leader();

        assertThat(routers.refusal(node.send(front -> front.settleByHand("ops", child, fills, "by phone", !route))))
                .isEqualTo(Refusal.Kind.CONFLICT);
        assertThat(routers.refusal(
                        node.send(front -> front.settleByHand("ops", child, fills.subList(0, 1), "by phone", route))))
                .isEqualTo(Refusal.Kind.CONFLICT);
        assertThat(routers.ask(front -> front.settleByHand("ops", child, fills, "by phone", route))
                        .filled())
                .isEqualTo(20_00);
    }

    @Test
    void twoCopiesOfASettlementThatOverlapBothSucceed() {
        String child = rest();
        routers.play(new VenueEvent.Cut(60.0));
        List<Execution> fills = List.of(new Execution("one", 4_000, 10_00, 0));

        List<CompletableFuture<Order>> copies = routers.nodes.stream()
                .map(node -> node.send(front -> front.settleByHand("ops", child, fills, "by phone", false)))
                .toList();

        assertThat(copies)
                .allSatisfy(copy -> assertThat(routers.result(copy).filled()).isEqualTo(10_00));
    }

    private String rest() {
        Order order = routers.ask(front -> front.submit(key("o"), RESTING)).order();
        routers.runFor(100);
        return order.children().get(0).id();
    }

    private static CompletableFuture<List<Kill>> kills(Front front) {
        return CompletableFuture.completedFuture(front.desk().kills());
    }
}
