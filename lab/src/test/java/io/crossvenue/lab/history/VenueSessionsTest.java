package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.node.Router;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Step;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Safety rules 2 to 4 over FIX. Any child that this venue takes fills in one piece, so its fills count them. */
class VenueSessionsTest {
    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "DEADLINE"})
    void race02AVagueRejectFreesNothingUntilTheVenueHasBeenAsked(Finality finality) {
        Routers routers = Routers.trading(1, finality);
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.VAGUE_REJECT, 1), null));

        List<Order> orders = IntStream.range(0, 10)
                .mapToObj(n -> routers.trade("o" + n, 100))
                .toList();
        routers.runFor(5_000);

        assertThat(orders.stream().mapToLong(Order::filled).sum())
                .isEqualTo(Sizes.of(100 * routers.venue.stats().fills()));
        assertThat(orders.stream().flatMap(order -> order.children().stream()).map(Child::state))
                .hasSize((int) routers.childrenAtVenue())
                .contains(ChildState.FILLED);
        assertThat(routers.count(RoutingEvent.OUTCOME_VAGUE)).isEqualTo(routers.childrenAtVenue());
    }

    @Test
    void aVenueThatHangsUpAfterEachLogonIsDialledLessAndLessOften() {
        Routers routers = Routers.trading(1);

        for (int millis = 0; millis < 5_000; millis += 10) {
            routers.play(new VenueEvent.Cut(0.001));
        }

        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST))
                .as("of 500, and each new leader starts afresh")
                .isBetween(5L, 30L);
        routers.runFor(2_500);
        routers.play(new VenueEvent.Cut(0.001));
        routers.runFor(20);
        assertThat(routers.venue.stats().orderConnections())
                .as("after a steady session")
                .isOne();
    }

    @Test
    void aSuccessorDialsEarlyButLeavesTheLeaderItsSession() {
        Routers routers = Routers.trading(1);
        Router leader = routers.leader().router;

        leader.announceHandOver();
        routers.runFor(100);
        assertThat(routers.venue.stats().orderConnections()).isEqualTo(2);
        assertThat(routers.trade("before", 100).filled()).isEqualTo(100_00);

        leader.handOver();
        routers.runFor(100);
        assertThat(routers.leader().router).isNotSameAs(leader);
        assertThat(routers.venue.stats().orderConnections()).as("the early one").isOne();
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST)).isZero();
    }

    @Test
    void aSessionThatKeepsBeingDisplacedRaisesOneAlert() {
        Routers routers = Routers.trading(1);

        displace(routers, 4);
        routers.runFor(31_000);
        displace(routers, 4);
        assertThat(alerts(routers)).isEmpty();
        assertThat(routers.count(RouterEvent.VENUE_SESSION_UNSTEADY)).isZero();

        displace(routers, 20);
        assertThat(routers.count(RouterEvent.VENUE_SESSION_UNSTEADY)).isEqualTo(20);
        assertThat(alerts(routers))
                .singleElement(STRING)
                .contains("alder has lost its order session 5 times", "replaced by a newer logon", "Another cluster");
    }

    @Test
    void aLiveChildOfAnEarlierClusterRaisesOneAlertAndStopsNothing() {
        Routers routers = Routers.trading(1);
        routers.rest("own");

        Stranger.rest(routers, "AAAAAAAA001-1");
        routers.runFor(35_000);

        assertThat(alerts(routers))
                .singleElement(STRING)
                .contains("alder has 1 live order that another cluster placed", "AAAAAAAA001-1 (buy C0, live");
        assertThat(routers.count(RouterEvent.FOREIGN_CHILD_LISTED))
                .as("once in each list")
                .isGreaterThan(1);
        assertThat(routers.liveAtVenue()).isEqualTo(2);
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
    }

    @Test
    void aClusterLogsOnUnderItsStoredNameWhateverItsFileSays() {
        Routers routers = Routers.trading(1);
        VenueTerms alder = routers.ask(front -> completedFuture(front.desk())).venue("alder");
        routers.ask(front -> front.change("", new DeskChange.PutVenues(List.of(alder.loggingOnAs("DESK2")))));
        routers.leader().router.handOver();
        routers.runFor(1_000);

        displace(routers, 10);

        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST)).isZero();
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
        assertThat(alerts(routers))
                .isNotEmpty()
                .allMatch(text -> text.contains("keeps the logonName DESK2") && text.contains("file says CROSSVENUE"));
    }

    private static void displace(Routers routers, int times) {
        for (int i = 0; i < times; i++) {
            Stranger.logOn(routers);
            routers.runFor(300);
        }
    }

    private static List<String> alerts(Routers routers) {
        return routers.ask(front -> front.health(0)).alerts().stream()
                .map(Note::text)
                .toList();
    }

    @ParameterizedTest
    @EnumSource
    void race05ALeaderThatWakesWithAChildInHandCannotOverfill(Finality finality) {
        Routers routers = Routers.trading(1, finality);
        Routers.Node sleeper = routers.leader();
        Routers.Node other = routers.follower();
        sleeper.host.atStep(
                (step, to) -> step == Step.SEND && to.name().equals("alder"),
                0,
                () -> sleeper.host.pauseFor(Duration.ofSeconds(3)));

        routers.result(other.send(front -> front.submit(key("a"), buy(100))));
        routers.runFor(6_000);

        assertThat(routers.count(RoutingEvent.INTENT_INHERITED)).isOne();
        assertThat(routers.order("a").children())
                .extracting(Child::state)
                .isEqualTo(
                        finality == Finality.NONE
                                ? List.of(ChildState.FILLED)
                                : List.of(ChildState.LOST, ChildState.FILLED));
        assertThat(routers.venue.stats().fills()).isOne();
        // An ordered venue has closed the old connection. A deadline venue reads the late child, and rejects it.
        assertThat(routers.childrenAtVenue()).isEqualTo(finality == Finality.DEADLINE ? 2 : 1);
    }

    @Test
    void race11AResendRequestBringsNoChildAgain() {
        Routers routers = Routers.trading(1);
        routers.trade("before", 100);

        routers.play(new VenueEvent.Resend());
        routers.trade("after", 100);

        assertThat(routers.childrenAtVenue()).isEqualTo(2);
        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST)).isZero();
    }

    @Test
    void aLeaderDisconnectsWhenItStopsLeading() {
        Routers routers = Routers.trading(1, Finality.DEADLINE);
        Routers.Node old = routers.leader();

        old.router.handOver();
        routers.runFor(1_000);

        assertThat(routers.leader()).isNotSameAs(old);
        assertThat(routers.venue.stats().orderConnections()).isOne();
    }

    @Test
    void aReplacedLeaderDoesNotThrowItsSuccessorOffTheSession() {
        Routers routers = Routers.trading(1);
        Routers.Node old = routers.leader();
        routers.runFor(6_000);

        routers.partition(old);
        old.host.pauseFor(Duration.ofSeconds(1));
        routers.runFor(3_000);

        assertThat(routers.leader()).isNotSameAs(old);
        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST))
                .as("only the old leader's")
                .isOne();
    }
}
