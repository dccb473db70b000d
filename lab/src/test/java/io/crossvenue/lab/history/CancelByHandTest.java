package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Somebody cancels a child on the venue's own site, and the desk trades on. A pull beside a working leader still stops it. */
@Tag("slow")
class CancelByHandTest {
    @ParameterizedTest
    @CsvSource({"ORDERED, nothing", "ORDERED, failover", "DEADLINE, failover", "ORDERED, cut", "DEADLINE, cut"})
    void theOrderEndsAndTheDeskTradesOn(Finality finality, String trouble) {
        Routers routers = Routers.trading(1, finality);
        routers.runFor(1_000);
        routers.rest("resting");
        if (trouble.equals("failover")) {
            routers.leader().host.kill();
        } else if (trouble.equals("cut")) {
            routers.play(new VenueEvent.Cut(4.0));
        }
        routers.runFor(3_000);

        routers.play(new VenueEvent.CancelByHand(null));
        routers.await(() -> routers.order("resting").isFinal());

        assertThat(routers.order("resting").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
        ShardHealth health = routers.ask(front -> front.health(0));
        assertThat(health.lostHistory()).isEmpty();
        assertThat(health.alerts()).anyMatch(alert -> alert.text().contains("somebody other than the router"));
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
    }

    /** An outage of a few seconds moves the lead, and a new leader cannot tell whether a logged cancel has left. */
    @ParameterizedTest
    @CsvSource({"ORDERED, 1", "DEADLINE, 1", "NONE, 1", "ORDERED, 8", "DEADLINE, 8"})
    void theOrderEndsThoughTheRouterWantedTheChildBackDuringAnOutage(Finality finality, double outageSec) {
        Routers routers = Routers.trading(1, finality);
        routers.runFor(3_000);
        routers.rest("resting");
        routers.play(new VenueEvent.Cut(outageSec));
        routers.runFor(200);
        routers.play(new VenueEvent.CancelByHand(null));

        amendThePrice(routers);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void orThoughTheReportOfThatCancelIsLost(Finality finality) {
        Routers routers = Routers.trading(1, finality);
        routers.runFor(3_000);
        routers.rest("resting");
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_REPORT, 1), 0.05));
        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(60);

        amendThePrice(routers);

        assertThat(routers.order("resting").stop()).isEqualTo(Stop.OPERATOR);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 8})
    void anOutageAloneOnlyDelaysAnAmendment(double outageSec) {
        Routers routers = Routers.trading(1);
        routers.runFor(3_000);
        routers.rest("resting");
        routers.play(new VenueEvent.Cut(outageSec));
        routers.runFor(200);

        amendThePrice(routers);

        assertThat(routers.order("resting").stop()).isNull();
        assertThat(routers.childrenAtVenue()).isEqualTo(2);
        assertThat(routers.liveAtVenue()).isOne();
    }

    /** Where a child can arrive at any time, a cancel goes with each query until its venue has told of it. */
    @Test
    void aRecallEndsThoughTheChildsAcknowledgementAndTheCancelsReportAreLost() {
        Routers routers = Routers.trading(1, Finality.NONE);
        routers.runFor(3_000);
        Faults allLost =
                Faults.NONE.with(Fault.LOST_ACK, 1).with(Fault.LOST_ANSWER, 1).with(Fault.LOST_REPORT, 1);
        routers.play(new VenueEvent.SetFaults(allLost, 2.8));
        routers.ask(front -> front.submit(Routers.key("resting"), Routers.RESTING));
        routers.runFor(300);

        amendThePrice(routers);

        assertThat(routers.order("resting").stop()).isNull();
        assertThat(routers.childrenAtVenue()).isEqualTo(2);
        assertThat(routers.liveAtVenue()).isOne();
    }

    private static void amendThePrice(Routers routers) {
        OrderRef order = new OrderRef.ByKey(Routers.key("resting"));
        var unused = routers.send(front -> front.amend(Routers.ANN, order, new Amendment("lower", 0, 3_900)));
        routers.runFor(15_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"DEADLINE", "NONE"})
    void aPullFromBeyondAPartitionStopsTheDeskThoughTheLeaderKeepsItsConnection(Finality finality) {
        Routers routers = Routers.trading(1, finality);
        routers.rest("resting");
        Routers.Node cutOff = routers.follower();
        Routers.Node leader = routers.leader();
        routers.partition(cutOff);
        routers.runFor(1_000);

        routers.result(cutOff.router.pull("ops"));
        routers.await(() -> routers.liveAtVenue() == 0);
        routers.runFor(15_000);

        assertThat(routers.result(leader.send(front -> front.health(0))).lostHistory())
                .contains("admin pull");
    }

    @ParameterizedTest
    @EnumSource
    void aPullStopsTheDeskThoughItsRouterStillSeemsInTouchAndThenDies(Finality finality) {
        Routers routers = Routers.trading(1, finality);
        routers.runFor(3_000);
        routers.rest("resting");
        Routers.Node cutOff = routers.follower();
        routers.partition(cutOff);

        routers.result(cutOff.router.pull("ops"));
        routers.await(() -> routers.liveAtVenue() == 0);
        cutOff.host.machine().powerOff();
        routers.runFor(15_000);

        assertThat(routers.ask(front -> front.health(0)).lostHistory()).contains("admin pull");
    }

    @ParameterizedTest
    @ValueSource(strings = {"handover", "restart"})
    void soItDoesIfTheLeaderChangesJustAfterItTookThePullForACancelByHand(String change) {
        Routers routers = Routers.trading(1);
        routers.runFor(3_000);
        routers.rest("resting");
        Routers.Node cutOff = routers.follower();
        Routers.Node leader = routers.leader();
        routers.partition(cutOff);
        routers.result(cutOff.router.pull("ops"));
        awaitAlertOfACancelByHand(routers, leader);
        cutOff.machine.powerOff();

        if (change.equals("handover")) {
            leader.router.handOver();
        } else {
            leader.host.kill();
            leader.start();
        }
        routers.runFor(15_000);

        assertThat(routers.ask(front -> front.health(0)).lostHistory()).contains("admin pull");
    }

    @Test
    void aHandoverJustAfterACancelByHandStopsNothingAndNorDoesALaterFailover() {
        Routers routers = Routers.trading(1);
        routers.runFor(3_000);
        routers.rest("resting");
        Routers.Node leader = routers.leader();
        routers.play(new VenueEvent.Cut(0.2));
        routers.play(new VenueEvent.CancelByHand(null));
        awaitAlertOfACancelByHand(routers, leader);

        leader.router.handOver();
        routers.runFor(3_000);
        routers.leader().host.kill();
        routers.runFor(5_000);

        assertThat(routers.ask(front -> front.health(0)).lostHistory()).isEmpty();
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
    }

    private static void awaitAlertOfACancelByHand(Routers routers, Routers.Node leader) {
        routers.await(() -> routers.result(leader.send(front -> front.health(0))).alerts().stream()
                .anyMatch(alert -> alert.text().contains("somebody other than the router")));
    }
}
