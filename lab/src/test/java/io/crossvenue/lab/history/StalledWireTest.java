package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.lab.policy.ForwardingAdapter;
import io.crossvenue.venuefix.FixAdapter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Raft does not see the thread that has a leader's sockets. */
class StalledWireTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void aLeaderWhoseWireThreadHasStalledHandsOver() {
        Routers.Node stalled = routers.leader();
        Routers.Node other = routers.follower();

        stalled.host.stall("wire-0", Duration.ofMinutes(5));
        routers.runFor(3_000);

        assertThat(routers.leader()).isNotSameAs(stalled);
        routers.result(other.send(front -> front.submit(Routers.key("a"), Routers.buy(10))));
        routers.await(() -> routers.childrenAtVenue() == 1);
    }

    @ParameterizedTest
    @CsvSource({"shard-0, 1", "wire-0, 1", "shard-0, 2", "wire-0, 2"})
    void aCancelWaitsAsBrieflyWhicheverThreadIsBlocked(String thread, int shards) {
        Routers desk = Routers.sharded(1, shards);
        desk.runFor(30_000);
        desk.rest("a");
        desk.await(() -> desk.liveAtVenue() == 1);
        Routers.Node other = desk.follower();

        desk.leader().host.stall(thread, Duration.ofMinutes(5));
        var answer = other.send(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("a"))));
        desk.runFor(350);

        assertThat(answer).isCompleted();
        assertThat(desk.liveAtVenue()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "2, 0", "2, 1"})
    void twoBlockedWiresLeaveTheLeadToTheThird(int shards, int which) {
        Routers desk = Routers.sharded(1, shards);
        desk.runFor(30_000);
        long term = desk.leader().status().term();
        Routers.Node sound = desk.others(desk.leader()).get(which);

        desk.others(sound).forEach(node -> node.host.stall("wire-0", Duration.ofMinutes(5)));
        desk.runFor(5_000);

        assertThat(sound.status().term()).isLessThanOrEqualTo(term + 2);
        assertThat(sound.leads()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLeadDoesNotGoRoundIfEveryWireIsBlocked(int shards) {
        Routers desk = Routers.sharded(1, shards);
        desk.runFor(30_000);
        long term = desk.leader().status().term();

        desk.nodes.forEach(node -> node.host.stall("wire-0", Duration.ofSeconds(3)));
        desk.runFor(5_000);

        assertThat(desk.leader().status().term()).isLessThanOrEqualTo(term + 2);
        assertThat(desk.trade("a", 10).filled()).isEqualTo(Sizes.of(10));
    }

    @Test
    void aCancelDoesNotWaitForAWireThreadThatIsSlowButNeverSilentForASecond() {
        Routers desk = Routers.sharded(1, 2);
        desk.runFor(30_000);
        desk.rest("a");
        Routers.Node slow = desk.leader();

        slow.host.keepBusy("wire-0", Duration.ofMillis(900));
        var unused = slow.send(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(Routers.key("a"))));
        desk.runFor(400);

        assertThat(desk.liveAtVenue()).isZero();
    }

    @Test
    void newOrdersGiveWayToASlowWireThread() {
        Routers desk = Routers.sharded(1, 2);
        desk.runFor(30_000);
        Routers.Node slow = desk.leader();
        slow.host.keepBusy("wire-0", Duration.ofMillis(600));
        desk.runFor(300);

        List<? extends Future<?>> answers = IntStream.range(0, 300)
                .mapToObj(i -> slow.send(front -> front.submit(Routers.key("o" + i), Routers.RESTING)))
                .toList();
        desk.runFor(100);
        assertThat(answers).filteredOn(Future::isDone).hasSizeLessThan(100);

        desk.runFor(2_000);
        assertThat(desk.liveAtVenue()).isEqualTo(300);
    }

    @Test
    void aBrieferStallMovesNothing() {
        routers.runFor(30_000);
        long term = routers.leader().status().term();

        routers.leader().host.stall("wire-0", Duration.ofMillis(190));
        routers.runFor(3_000);

        assertThat(routers.leader().status().term()).isEqualTo(term);
    }

    @Test
    void aLeaderWhoseShardThreadHasStalledLeavesTheVenueToItsSuccessor() {
        routers.restartVenueWith(Map.of("secondLogon", "refused"));
        routers.offerAt("0.50");
        routers.runFor(3_000);
        Routers.Node other = routers.follower();

        routers.leader().host.stall("shard-0", Duration.ofMinutes(5));
        routers.runFor(4_000);

        routers.result(other.send(front -> front.submit(Routers.key("a"), Routers.RESTING)));
        routers.await(() -> routers.childrenAtVenue() == 1);
    }

    @Test
    void aLeaderWithNoSessionOnItsStalledWireThreadHandsOverToo() {
        Routers sharded = Routers.withBirch(1, 2, router -> new ForwardingAdapter(new FixAdapter()) {
            @Override
            public boolean ordersRunApart() {
                return false;
            }
        });
        Routers.Node stalled = sharded.leader();

        stalled.host.stall("wire-0", Duration.ofMinutes(5));
        sharded.runFor(3_000);

        assertThat(sharded.leader()).isNotSameAs(stalled);
    }

    @Test
    void aFollowerWhoseWireThreadStalledServesAgain() {
        Routers.Node stalled = routers.follower();

        stalled.host.stall("wire-0", Duration.ofSeconds(4));
        routers.runFor(5_000);

        assertThat(routers.trade("a", 10).filled()).isEqualTo(Sizes.of(10));
    }
}
