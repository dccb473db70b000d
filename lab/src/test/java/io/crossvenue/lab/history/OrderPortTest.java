package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Some routers cannot log on to alder. All of them can to birch. */
@Tag("slow")
class OrderPortTest {
    private final List<FaultyAdapter> adapters = List.of(new FaultyAdapter(), new FaultyAdapter(), new FaultyAdapter());
    private final Routers routers = Routers.withBirch(1, 1, adapters::get);
    private final Routers.Node leader = routers.leader();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCancelLeavesFromTheOneReplicaThatCanLogOnAndTheLeadStaysThere(int spared) {
        restOnAlder();
        Routers.Node able = routers.others(leader).get(spared);
        routers.others(able).forEach(node -> cut(node, true));
        routers.runFor(200);

        routers.cancel("resting");
        long term = routers.leader().status().term();
        routers.runFor(90_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.leader()).isSameAs(able);
        assertThat(able.status().term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWhosePathPassesOnlyLogonsHandsOver(boolean feedFrozen) {
        restOnAlder();
        if (feedFrozen) {
            routers.play(new VenueEvent.FeedFreeze(null));
        }
        adapters.get(leader.id).passesOnlyLogons = true;

        routers.cancel("resting");

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.leader()).isNotSameAs(leader);
    }

    @Test
    void aCancelMovesTheLeadAlthoughNobodyHearsTheVenuesFeed() {
        restOnAlder();
        routers.play(new VenueEvent.FeedFreeze(null));
        cut(leader, true);
        routers.runFor(200);

        routers.cancel("resting");

        assertThat(routers.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"400, 1000", "700, 1000", "400, 2000", "1500, 2500"})
    void aFlickeringFeedDoesNotKeepTheLeadAtACutOrderPort(int silentMillis, int everyMillis) {
        cut(leader, true);

        for (int passed = 0; passed < 30_000; passed += everyMillis) {
            routers.play(new VenueEvent.FeedFreeze(silentMillis / 1_000.0));
            routers.runFor(everyMillis);
        }

        assertThat(routers.leader()).isNotSameAs(leader);
    }

    @Test
    void aLeaderThatHearsAFeedOnlyNowAndThenHandsOver() {
        FaultyAdapter adapter = adapters.get(leader.id);

        for (int flicker = 0; flicker < 15; flicker++) {
            adapter.feedSilent = true;
            routers.runFor(1_800);
            adapter.feedSilent = false;
            routers.runFor(200);
        }

        assertThat(routers.leader()).isNotSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 400, 700})
    void aFeedThatFlickersForEveryoneMovesNoLead(int silentMillis) {
        long term = leader.status().term();

        for (int flicker = 0; flicker < 100; flicker++) {
            routers.play(new VenueEvent.FeedFreeze(silentMillis / 1_000.0));
            routers.runFor(silentMillis + 100 + flicker);
        }

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    @Test
    void ifAVenueRefusesEveryoneEachReplicaTriesEverMoreSeldom() {
        long term = leader.status().term();
        routers.nodes.forEach(node -> cut(node, true));

        routers.runFor(1_000_000);

        assertThat(routers.leader().status().term() - term).isBetween(2L, 9L);
        assertThat(routers.trade("on birch", 100).filled()).isEqualTo(100_00);
    }

    @Test
    void theLeadFindsAFollowerWhosePathAloneHasHealed() {
        routers.nodes.forEach(node -> cut(node, true));
        routers.runFor(30_000);
        Routers.Node healed = routers.follower();

        cut(healed, false);
        routers.runFor(90_000);

        assertThat(routers.leader()).isSameAs(healed);
    }

    @Test
    void anOutageOfTheVenueIsHeldAgainstNobodyAfterwards() {
        routers.nodes.forEach(node -> cut(node, true));
        routers.runFor(100_000);
        routers.nodes.forEach(node -> cut(node, false));
        routers.runFor(1_000);
        restOnAlder();

        cut(routers.leader(), true);
        routers.runFor(200);
        routers.cancel("resting");

        assertThat(routers.liveAtVenue()).isZero();
    }

    private void restOnAlder() {
        routers.rest("resting");
        assertThat(routers.liveAtVenue()).isEqualTo(1);
    }

    private void cut(Routers.Node node, boolean cut) {
        adapters.get(node.id).orderPortCut = cut;
    }
}
