package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Stop;
import io.crossvenue.venue.config.VenueEvent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real adapter on a venue that speaks Kalshi's protocol, while routers fail. */
class KalshiFaultsTest {
    private final Routers routers = Routers.onKalshi(1);

    @Test
    void noChildLeavesBeforeItsMarketsFeeHasBeenRead() {
        routers.nodes.forEach(node -> node.host.kill());
        // At 0.50 this is 12.5 cents a contract, so a limit of 0.60 allows nothing.
        routers.restartVenueWith(Map.of("protocol", "kalshi", "fee", Map.of("taker", Map.of("quadratic", "0.5"))));
        routers.offerAt("0.50");
        routers.play(new VenueEvent.Cut(3.0));
        routers.nodes.forEach(Routers.Node::start);

        for (int i = 0; i < 200; i++) {
            OrderKey key = Routers.key("o" + i);
            var unused = routers.send(front -> front.submit(key, Routers.buy(10)));
            routers.runFor(30);
        }
        assertThat(routers.childrenAtVenue()).isZero();

        routers.offerAt("0.40");
        routers.runFor(100);
        assertThat(routers.trade("cheaper", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void aLeaderBeyondAPartitionStopsWhenItHearsOfAPullsCancels() {
        routers.rest("resting");
        Routers.Node leader = routers.leader();
        Routers.Node cutOff = routers.follower();
        routers.partition(cutOff);

        routers.result(cutOff.router.pull("ops"));

        routers.await(() -> kills(leader).contains(Kill.DESK));
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void theGroupsOfDeadLeadersAreDeletedOnceNothingRestsInThem() {
        long ofOneSession = groups();
        IntStream.range(0, 50).forEach(i -> routers.rest("o" + i));
        for (int i = 0; i < 3; i++) {
            Routers.Node leader = routers.leader();
            leader.host.kill();
            leader.start();
            routers.awaitReady();
        }

        routers.runFor(90_000);
        assertThat(groups()).isEqualTo(ofOneSession + 3);
        assertThat(routers.liveAtVenue()).isEqualTo(50);
        assertThat(routers.childrenAtVenue()).isEqualTo(50);

        IntStream.range(0, 50).forEach(i -> routers.cancel("o" + i));
        routers.runFor(70_000);
        assertThat(groups()).isEqualTo(ofOneSession);
    }

    @Test
    void aCancelByHandStopsOnlyItsOrderWhileAllRoutersAreInTouch() {
        routers.runFor(2_000);
        routers.rest("resting");

        routers.play(new VenueEvent.CancelByHand(null));
        routers.runFor(3_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(kills(routers.leader())).isEmpty();
    }

    @Test
    void aCloseThatNoLeaderHeardOfIsNotTakenForAPull() {
        routers.rest("resting");

        routers.leader().host.kill();
        routers.play(new VenueEvent.Close("C0"));
        routers.runFor(5_000);

        assertThat(routers.order("resting").isFinal()).isTrue();
        assertThat(routers.order("resting").stop()).isNotEqualTo(Stop.OPERATOR);
        assertThat(kills(routers.leader())).isEmpty();
    }

    private long groups() {
        List<String> record = routers.venueRecord().lines().toList();
        return record.stream().filter(line -> line.contains("groupMade")).count()
                - record.stream().filter(line -> line.contains("groupDeleted")).count();
    }

    private List<Kill> kills(Routers.Node node) {
        return routers.result(node.send(
                front -> CompletableFuture.completedFuture(front.desk().kills())));
    }
}
