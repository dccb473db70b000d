package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.gateway.VenueTiming;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.router.RouterEvent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A bug that one order trips ends that order, and at most some terms. */
class LeaderFailuresTest {
    /** An order of this size is planned with twice as much. */
    private static final long OVERPLANNED = 7_00;

    private final Routers routers = Routers.trading(1);
    /** The router throws whenever it asks about a venue for the order named "bad" from within this class. */
    private String failingIn = "";

    /** The router throws whenever it asks a venue about any child. */
    private boolean queriesFail;

    @BeforeEach
    void plantTheBug() {
        routers.world.survivesBugs = true;
        routers.tactics = new Tactics() {
            @Override
            public List<Offer> split(List<Offer> offers, Terms terms, long size) {
                List<Offer> legs = Tactics.super.split(offers, terms, size);
                return size != OVERPLANNED ? legs : Planner.together(legs, legs, terms.side());
            }

            @Override
            public long firstAskNs(VenueTiming venue, long spareNs) {
                if (queriesFail) {
                    throw new IllegalStateException("a planted bug");
                }
                return Tactics.super.firstAskNs(venue, spareNs);
            }

            @Override
            public boolean mayUse(Order order, String venue) {
                if (order.key().clientOrderId().equals("bad") && calledFrom(failingIn)) {
                    throw new IllegalStateException("a planted bug");
                }
                return true;
            }
        };
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }

    @Test
    void aPlanThatFailsEndsItsOrderAndNoTerm() {
        routers.rest("bad");
        routers.rest("other");
        long term = routers.leader().status().term();
        failingIn = "OrderPlanner";

        amendBad(200_00, 4_000);

        assertOnlyBadEnds();
        assertThat(routers.leader().status().term()).isEqualTo(term);
        assertThat(routers.count(RouterEvent.PLAN_FAILED)).isEqualTo(1);
    }

    @Test
    void aDecisionThatFailsIsNeverLoggedAndEndsTheTerm() {
        routers.rest("bad");
        long term = routers.leader().status().term();
        routers.rest("other");
        failingIn = "ChildRecalls";

        amendBad(100_00, 4_500);

        assertOnlyBadEnds();
        assertThat(routers.order("bad").terms().limit()).isEqualTo(4_000);
        assertThat(routers.leader().status().term()).isGreaterThan(term);
        assertThat(routers.count(RouterEvent.LEADER_FAILED)).isBetween(1L, 3L);
    }

    @Test
    void anOrderWhoseChildrenTheLedgerKeepsRefusingEndsWithTheReason() {
        routers.rest("other");

        routers.ask(front -> front.submit(
                Routers.key("bad"), new Terms(Side.BUY, Outcome.YES, OVERPLANNED, 6_000, TimeInForce.GTC, 0)));

        assertOnlyBadEnds();
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("the ledger refused its child"));
    }

    @Test
    @ExpectedToFail(
            value = "a throw that belongs to no order has nothing to blame, so each leader meets it again",
            withExceptions = MultipleFailuresError.class)
    void aFailureOfNoOrdersDoesNotDeposeLeadersForEver() {
        routers.rest("o");
        queriesFail = true;
        routers.runFor(20_000);
        long failures = routers.count(RouterEvent.LEADER_FAILED);
        assertThat(failures).isPositive();

        routers.runFor(20_000);

        assertSoftly(promise ->
                promise.assertThat(routers.count(RouterEvent.LEADER_FAILED)).isEqualTo(failures));
    }

    private void amendBad(long size, int limit) {
        routers.result(routers.send(front -> front.amend(
                        Routers.ANN, new OrderRef.ByKey(Routers.key("bad")), new Amendment("a1", size, limit)))
                .handle((order, refused) -> true));
    }

    private void assertOnlyBadEnds() {
        routers.runFor(5_000);
        assertThat(routers.nodes).allMatch(node -> node.host.alive());
        assertThat(routers.order("bad").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.order("bad").stop()).isEqualTo(Stop.ROUTER_ERROR);
        assertThat(routers.order("other").isFinal()).isFalse();
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        assertThat(routers.trade("good", 5).filled()).isEqualTo(5_00);
        assertThat(routers.count(RouterEvent.STATE_DIFFERED)).isZero();
    }

    private static boolean calledFrom(String type) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("." + type)));
    }
}
