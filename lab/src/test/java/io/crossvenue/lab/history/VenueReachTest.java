package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.router.call.VenueContact;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueReachTest {
    private final Routers routers = Routers.trading(1);
    private final Machine venue = routers.world.machine("alder");
    private final Routers.Node leader = routers.leader();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theLeadGoesStraightToTheOneReplicaThatReachesTheVenues(int spared) {
        long term = leader.status().term();
        cutOff(leader);
        cutOff(routers.others(leader).get(1 - spared));
        routers.runFor(700);

        assertThat(routers.leader()).isSameAs(routers.others(leader).get(spared));
        assertThat(routers.leader().status().term()).isEqualTo(term + 1);
        assertThat(routers.trade("after the cut", 100).filled()).isEqualTo(100_00);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplicaThatIsCutOffStillVotesAndDoesNotKeepALeadThatItWins(int cut) {
        cutOff(routers.others(leader).get(cut));
        routers.runFor(1_000);
        leader.host.kill();
        routers.runFor(700);

        assertThat(routers.leader()).isSameAs(routers.others(leader).get(1 - cut));
        assertThat(routers.trade("after the kill", 100).filled()).isEqualTo(100_00);
    }

    @Test
    void aLeaderThatIsCutOffFromOneOfTwoVenuesHandsOverWithinThreeSeconds() {
        Routers two = Routers.withBirch(1, 1);
        Routers.Node cut = two.leader();
        two.world.partition(cut.machine, two.world.machine("alder"));
        two.runFor(2_900);

        assertThat(two.leader()).isNotSameAs(cut);
    }

    @Test
    void anOperatorsHandoverPassesOverAReplicaThatIsCutOff() {
        long term = leader.status().term();
        cutOff(routers.others(leader).get(0));
        routers.runFor(1_000);
        leader.router.handOver();
        routers.runFor(1_000);

        assertThat(routers.leader()).isSameAs(routers.others(leader).get(1));
        assertThat(routers.leader().status().term()).isEqualTo(term + 1);
    }

    @Test
    void aStatusShowsContactApartFromReadiness() {
        Routers.Node follower = routers.follower();
        assertThat(contactOf(follower).venues()).containsExactly("alder");

        follower.router.isolateFromVenues(true);
        routers.runFor(1_000);
        assertThat(contactOf(follower).venues()).isEmpty();
        assertThat(follower.status().ready()).isTrue();

        follower.router.isolateFromVenues(false);
        routers.runFor(1_500);
        assertThat(contactOf(follower).venues()).containsExactly("alder");
    }

    @Test
    void whenNoRouterReachesTheVenuesTheLeadStaysPut() {
        long term = leader.status().term();
        routers.nodes.forEach(this::cutOff);
        routers.runFor(90_000);

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    @Test
    void aFeedThatFreezesOrSkipsForEveryoneMovesNoLead() {
        long term = leader.status().term();
        for (int i = 1; i <= 20; i++) {
            routers.play(new VenueEvent.FeedFreeze(0.11 * i));
            routers.runFor(3_007);
            routers.play(new VenueEvent.FeedGap());
            routers.offerAt(i % 2 == 0 ? "0.50" : "0.51");
            routers.runFor(500);
        }

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    /** The fault could be in each router's own path to the order port, and only a logon can show that. */
    @Test
    void whileLogonsFailEachReplicaTriesToLeadOnce() {
        long term = leader.status().term();
        routers.play(new VenueEvent.Cut(50.0));
        routers.runFor(49_000);
        assertThat(routers.leader().status().term()).isEqualTo(term + 2);
        assertThat(contactOf(leader)).isEqualTo(new VenueContact(List.of("alder"), List.of(), List.of("alder"), false));

        routers.runFor(2_000);
        assertThat(routers.trade("after the cut", 100).filled()).isEqualTo(100_00);
        assertThat(contactOf(routers.leader()).logonsFailed()).isFalse();
    }

    private VenueContact contactOf(Routers.Node node) {
        return routers.result(node.router.localReplicas()).get(0).contact();
    }

    private void cutOff(Routers.Node node) {
        routers.world.partition(node.machine, venue);
    }
}
