package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.venues.PullReport;
import io.crossvenue.venue.config.VenueEvent;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With no majority, an operator can cancel the desk's children from one router. */
class PullTest {
    private Routers routers = Routers.trading(1);

    @ParameterizedTest
    @EnumSource(Finality.class)
    void aRebootedRouterPullsEveryChildAndNoneIsSentAgain(Finality finality) {
        routers = Routers.trading(2, finality);
        IntStream.range(0, 250).forEach(i -> routers.ask(front -> front.submit(Routers.key("o" + i), Routers.RESTING)));
        routers.await(() -> routers.liveAtVenue() == 250);
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.get(1).start();

        assertThat(pull(routers.nodes.get(1))).containsExactly(new PullReport.Session(0, "alder", true, 250, 0, ""));
        assertThat(routers.liveAtVenue()).isZero();

        routers.nodes.get(0).start();
        routers.nodes.get(2).start();
        routers.awaitReady();
        routers.runFor(5_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(250);
        assertThat(routers.ask(front -> front.health(0)).openOrders()).isZero();
        assertThat(kills()).containsExactly(Kill.DESK);
    }

    @Test
    void theKillIsMadeOnce() {
        Routers.Node survivor = loseTheMajority();
        assertThat(pull(survivor)).containsExactly(new PullReport.Session(0, "alder", true, 0, 0, ""));

        routers.others(survivor).forEach(Routers.Node::start);
        routers.awaitReady();
        routers.await(() -> kills().contains(Kill.DESK));
        routers.runFor(500);
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));

        routers.runFor(5_000);
        assertThat(routers.trade("after", 100).filled()).isEqualTo(100_00);
    }

    @Test
    void aLeaderThatHearsOfThePullsCancelsFirstStopsTradingButNeverCallsItLostHistory() {
        routers.rest("resting");
        Routers.Node survivor = loseTheMajority();
        pull(survivor);
        routers.partition(survivor);
        routers.others(survivor).forEach(Routers.Node::start);
        Routers.Node leader = routers.leader();
        routers.await(() -> routers.result(leader.send(
                        front -> CompletableFuture.completedFuture(front.desk().kills())))
                .contains(Kill.DESK));
        assertThat(routers.result(leader.send(front -> front.health(0))).lostHistory())
                .contains("admin pull");

        routers.world.healAll();
        routers.awaitReady();
        routers.runFor(15_000);

        ShardHealth health = routers.ask(front -> front.health(0));
        assertThat(health.lostHistory()).isEmpty();
        assertThat(health.alerts())
                .noneMatch(alert -> alert.text().contains("history was lost"))
                .anyMatch(alert -> alert.text().contains("came from a pull by ops"));
        assertThat(kills()).containsExactly(Kill.DESK);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueThatTheRoutersFileLacksIsReported(boolean startedWithNoMajority) {
        routers = Routers.withBirch(1, 1);
        Routers.Node survivor = routers.follower();
        routers.dropBirchFrom(survivor);
        survivor.host.kill();
        survivor.start();
        routers.awaitReady();
        routers.runFor(1_000);
        routers.others(survivor).forEach(node -> node.host.kill());
        if (startedWithNoMajority) {
            survivor.machine.powerOff();
            survivor.start();
        }
        routers.runFor(1_000);

        assertThat(pull(survivor))
                .containsExactly(
                        new PullReport.Session(0, "alder", true, 0, 0, ""),
                        new PullReport.Session(0, "birch", true, 0, 0, "this router's configuration lacks it"));
    }

    /** Earlier releases kept no list of the venues. */
    @Test
    void aRouterThatHasNeverHeardTheDesksVenuesPullsThoseOfItsFileAndDoesNotCallThatAll() {
        routers = Routers.withBirch(1, 1);
        routers.rest("resting");
        Routers.Node survivor = loseTheMajority();
        routers.dropBirchFrom(survivor);
        survivor.machine.powerOff();
        survivor.machine.start().disk().delete(Path.of("/data/venues"));
        survivor.start();
        routers.runFor(1_000);

        assertThat(pull(survivor))
                .extracting(PullReport.Session::venue, PullReport.Session::failure)
                .containsExactly(
                        tuple("alder", ""),
                        tuple("any other", "this router has yet to hear which venues the desk has"));
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aRouterThatStartsAloneLogsOnUnderTheStoredNameWhateverItsFileSays() {
        routers.rest("resting");
        routers.runFor(1_000);
        Routers.Node survivor = loseTheMajority();
        survivor.machine.powerOff();
        survivor.file.logonName = "edited";
        survivor.start();
        routers.runFor(1_000);

        pull(survivor);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void itLogsOutWhenItIsDone() {
        routers.rest("resting");
        Routers.Node survivor = loseTheMajority();

        pull(survivor);
        routers.runFor(100);

        assertThat(routers.venue.stats().orderConnections()).isZero();
    }

    @Test
    void aVenueThatRefusesTheCancelsIsReported() {
        routers.rest("resting");
        Routers.Node survivor = loseTheMajority();
        routers.play(new VenueEvent.Halt(60.0));

        assertThat(pull(survivor))
                .containsExactly(
                        new PullReport.Session(0, "alder", true, 1, 1, "the venue does not carry out the cancels"));
    }

    @Test
    void aVenueThatIsOutOfReachIsReported() {
        Routers.Node survivor = loseTheMajority();
        routers.play(new VenueEvent.Cut(60.0));

        assertThat(pull(survivor))
                .extracting(PullReport.Session::failure)
                .containsExactly("the venue cannot be reached, or refuses the logon");
    }

    @Test
    void itDoesNotFightALeaderForTheSession() {
        routers.rest("resting");
        Routers.Node cutOff = routers.follower();
        routers.partition(cutOff);

        assertThat(pull(cutOff))
                .extracting(PullReport.Session::failure)
                .containsExactly("the session was lost, perhaps to a leader's logon");
        routers.runFor(5_000);

        assertThat(routers.count(RouterEvent.VENUE_SESSION_LOST))
                .as("once for the leader, and once for the pull")
                .isEqualTo(2);
        assertThat(routers.childrenAtVenue()).isEqualTo(1);
    }

    private Routers.Node loseTheMajority() {
        Routers.Node survivor = routers.follower();
        routers.others(survivor).forEach(node -> node.host.kill());
        routers.runFor(1_000);
        return survivor;
    }

    private List<PullReport.Session> pull(Routers.Node node) {
        routers.result(node.router.pull("ops"));
        routers.await(() -> routers.result(node.router.pullReport()).done());
        return routers.result(node.router.pullReport()).sessions();
    }

    private List<Kill> kills() {
        return routers.ask(
                front -> CompletableFuture.completedFuture(front.desk().kills()));
    }
}
