package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Note;
import io.crossvenue.platform.LinkQuality;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class QuickestLeaderTest {
    private Routers routers = Routers.trading(1);
    private Routers.Node first = routers.leader();
    private int orders;

    @ParameterizedTest
    @CsvSource({"35, 0, true", "6, 0, true", "6, 0, false", "0, 0.02, true", "0, 0.2, false"})
    void aLeaderWithSlowLinksHandsOverOnceAndSaysWhy(double ms, double loss, boolean toRoutersToo) {
        long term = first.status().term();
        slow(first, LinkQuality.ofMillis(ms, loss), toRoutersToo);

        trade(15);
        assertThat(routers.leader()).isNotSameAs(first);
        trade(30);

        assertThat(routers.leader().status().term()).isEqualTo(term + 1);
        if (loss == 0) { // A lost heartbeat may bring an election first.
            assertThat(alerts())
                    .singleElement()
                    .asString()
                    .contains("Router " + first.id + " hands over to a quicker router");
        }
    }

    @Test
    void soDoesOneWithASlowDisk() {
        first.machine.disk().setSyncDelay(Routers.exactly(50));

        trade(15);

        assertThat(routers.leader()).isNotSameAs(first);
        assertThat(alerts()).singleElement().asString().contains("need 50.");
    }

    @Test
    void oneThatIsVerySlowGoesWithinFiveSeconds() {
        trade(5);
        slow(first, LinkQuality.ofMillis(35, 0), true);

        routers.runFor(5_000);

        assertThat(routers.leader()).isNotSameAs(first);
    }

    @Test
    void theLeadComesToRestIfRepliesAreAsLateForEveryRouter() {
        routers.nodes.forEach(node -> slow(node, LinkQuality.ofMillis(0, 0.2), false));
        trade(40);
        long term = routers.leader().status().term();

        trade(60);

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    @Test
    void theLeadStaysIfAllAreAsFarOrTheTroubleIsBrief() {
        long term = first.status().term();
        slow(first, LinkQuality.ofMillis(10, 0), false);
        trade(3);
        routers.nodes.forEach(node -> slow(node, LinkQuality.ofMillis(10, 0), true));

        trade(30);

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    /** Its load would follow the lead. */
    @ParameterizedTest
    @ValueSource(ints = {8, 40})
    void aLeaderThatIsOnlyBusyKeepsTheLead(int msBetweenTurns) {
        first.host.starve(Routers.exactly(msBetweenTurns));

        trade(30);

        assertThat(alerts()).noneMatch(alert -> alert.text().contains("quicker router"));
        assertThat(routers.leader()).isSameAs(first);
    }

    @Test
    void aFarFirstChoiceDoesNotTakeItsShardBack() {
        routers = Routers.sharded(1, 3);
        first = routers.leader();
        slow(first, LinkQuality.ofMillis(10, 0), true);
        routers.runFor(15_000);
        first.host.kill();
        first.start();
        long term = routers.leader().status().term();

        routers.runFor(60_000);

        assertThat(routers.leader()).isNotSameAs(first);
        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSuccessorThatAnOperatorNamesKeepsTheLeadEvenIfItIsSlow(int which) {
        Routers.Node named = routers.others(first).get(which);
        slow(named, LinkQuality.ofMillis(10, 0), false);
        trade(10);

        first.router.handOverTo(named.id);
        trade(30);

        assertThat(routers.leader()).isSameAs(named);
    }

    private void slow(Routers.Node node, LinkQuality quality, boolean toRoutersToo) {
        node.machine.setQualityTo(routers.world.machine("alder"), quality);
        if (toRoutersToo) {
            routers.others(node).forEach(other -> node.machine.setQualityTo(other.machine, quality));
        }
    }

    private void trade(int seconds) {
        for (long endNs = routers.world.nowNs() + seconds * 1_000_000_000L; routers.world.nowNs() < endNs; ) {
            routers.trade("o" + orders++, 1);
            routers.runFor(300);
        }
    }

    private List<Note> alerts() {
        return routers.ask(front -> front.health(0)).alerts();
    }
}
