package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.RESTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.replica.Shard;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that one ledger applies behind the log's back stands for a bug, or for a fault in that machine's memory. */
@Tag("slow")
class StateCheckTest {
    private final Routers routers = Routers.trading(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatDiffersFromTheOthersRecoversTheirState(boolean leads) {
        Order resting = rest();
        Routers.Node odd = leads ? routers.leader() : routers.follower();

        applyBehindTheLog(odd, new OrderEdit.StopOrder(resting.number(), Stop.EXPIRY, ""));
        routers.trade("meanwhile", 1);
        routers.await(() -> routers.count(RouterEvent.STATE_DIFFERED) > 0);
        routers.awaitReady();
        routers.runFor(5_000);

        assertThat(routers.count(RouterEvent.STATE_DIFFERED)).isEqualTo(1);
        assertThat(routers.nodes)
                .allMatch(node ->
                        ledgerOf(node).orders().byNumber(resting.number()).stop() == null);
        assertThat(routers.trade("afterwards", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void noRouterKeepsADeskThatCameFromAReplicaWhichDiffers() throws ReflectiveOperationException {
        Limits right = routers.ask(Front::confirmDesk).limits();
        Field limits = Desk.class.getDeclaredField("limits");
        limits.setAccessible(true);
        Limits wrong = new Limits(1_118_577, 0, 0, 0, 0, 0);
        Routers.Node odd = routers.follower();
        for (Routers.Node node : routers.nodes) {
            limits.set(field(field(node.router, "desk"), "desk"), wrong);
            assertThat(routers.result(node.send(Front::confirmDesk)).limits()).isEqualTo(wrong);
        }
        limits.set(ledgerOf(odd).desk(), wrong);
        shardOf(odd).restore(shardOf(odd).snapshot().get());

        routers.await(() -> routers.count(RouterEvent.STATE_DIFFERED) > 0);
        routers.awaitReady();
        routers.runFor(2_000);

        assertThat(routers.nodes)
                .extracting(
                        node -> routers.result(node.send(Front::confirmDesk)).limits())
                .containsOnly(right);
    }

    @Test
    void anOrderThatAReplicaArchivedWhileItDifferedIsNotServedAfterItsRecovery() {
        List<Order> orders = List.of(routers.rest("archived"), routers.rest("open"));
        Routers.Node odd = routers.follower();
        routers.runFor(3_000);
        for (Routers.Node node : routers.nodes) {
            orders.forEach(order ->
                    applyBehindTheLog(node, new OrderEdit.Annotate(order.number(), node == odd ? "wrong" : "right")));
        }
        // Otherwise the leader would count versions differently, and evict through one that no finished order has.
        Ledger ahead = ((LeaderTerm) field(field(shardOf(routers.leader()), "service"), "term")).leader.ahead();
        orders.forEach(order -> ahead.apply(new OrderEdit.Annotate(order.number(), "right"), 0));

        routers.cancel("archived");
        routers.await(() -> routers.count(RouterEvent.STATE_DIFFERED) > 0);
        routers.awaitReady();
        routers.runFor(2_000);
        routers.trade("later", 1);
        routers.runFor(5_000);

        assertThat(ledgerOf(odd).orders().byNumber(orders.get(0).number())).isNull();
        Order served = routers.result(odd.send(front ->
                front.order(Routers.ANN, new OrderRef.ById(orders.get(0).id()))));
        assertThat(served.notes()).extracting(Note::text).contains("right").doesNotContain("wrong");
    }

    @Test
    void aWrongOrderThatLeavesTheLedgerBetweenTwoHashesIsNoticed() {
        Order order = routers.rest("brief");
        Routers.Node odd = routers.follower();
        routers.runFor(4_000 - routers.world.wallMicros() / 1_000 % 1_000);
        routers.rest("first of its second");

        for (Routers.Node node : routers.nodes) {
            applyBehindTheLog(node, new OrderEdit.Annotate(order.number(), node == odd ? "wrong" : "right"));
        }
        routers.cancel("brief");
        routers.await(() ->
                routers.nodes.stream().allMatch(node -> ledgerOf(node).orders().finishedCount() == 1));
        long ended = ledgerOf(odd).orders().byNumber(order.number()).version();
        routers.nodes.forEach(node -> applyBehindTheLog(node, new ShardCommand.Evict(ended)));
        routers.await(() -> routers.count(RouterEvent.STATE_DIFFERED) > 0);
        // Its replay lacks the commands that went behind the log, until the log itself evicts the order.
        routers.runFor(10_000);
        routers.awaitReady();

        Order served = routers.result(odd.send(front -> front.order(Routers.ANN, new OrderRef.ById(order.id()))));
        assertThat(served.notes()).extracting(Note::text).contains("right").doesNotContain("wrong");
    }

    /** Their sums of finished orders begin again alike, which must not count against the replica that went on. */
    @Test
    void followersThatTakeUpTheSameSnapshotDoNotCondemnTheLeader() {
        routers.trade("before", 1);
        routers.runFor(5_000);

        for (Routers.Node node : routers.nodes) {
            if (!node.leads()) {
                Shard shard = shardOf(node);
                shard.restore(shard.snapshot().get());
            }
        }
        routers.trade("after", 1);
        routers.runFor(5_000);

        assertThat(routers.count(RouterEvent.STATE_DIFFERED)).isZero();
    }

    @Test
    void replicasThatStartFromDifferentSnapshotsAgree() {
        rest();
        for (int n = 0; n < 30; n++) {
            routers.trade("o" + n, 1);
            if (n % 10 == 3) {
                Routers.Node node = routers.nodes.get(n / 10);
                node.host.kill();
                node.start();
                routers.awaitReady();
            }
        }
        routers.runFor(5_000);

        assertThat(routers.count(RouterEvent.STATE_DIFFERED)).isZero();
    }

    @Test
    void aRefusalThatAllShareEndsTheLeadersTermAndStopsNobody() {
        Order resting = rest();
        awaitSameEntry();
        for (Routers.Node node : routers.nodes) {
            applyBehindTheLog(node, new ShardCommand.Evict(Long.MAX_VALUE)); // Every check for a repeat is now too old.
        }

        routers.refusal(routers.follower().send(front -> front.submit(Routers.key("refused"), RESTING)));
        routers.awaitReady();
        routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ById(resting.id())));
        routers.runFor(3_000);

        assertThat(routers.count(RouterEvent.PROPOSAL_REFUSED)).isEqualTo(1);
        assertThat(routers.count(RouterEvent.STATE_DIFFERED)).isZero();
        assertThat(routers.nodes).allMatch(node -> node.host.alive());
        assertThat(routers.order("resting").status()).isEqualTo(Status.CANCELLED);
    }

    /** A change that one replica makes before an entry and another after it is a real difference at that entry. */
    private void awaitSameEntry() {
        routers.await(() -> routers.nodes.stream()
                        .map(node -> shardOf(node).replica().status().appliedIndex())
                        .distinct()
                        .count()
                == 1);
    }

    private Order rest() {
        routers.ask(front -> front.submit(Routers.key("resting"), RESTING));
        routers.runFor(500);
        return routers.order("resting");
    }

    private static void applyBehindTheLog(Routers.Node node, Command command) {
        ledgerOf(node).apply(command, 0);
        if (field(shardOf(node), "service") != null) {
            node.secondLedger.applyBehindTheLog(command);
        }
    }

    private static Ledger ledgerOf(Routers.Node node) {
        return (Ledger) field(shardOf(node), "ledger");
    }

    private static Shard shardOf(Routers.Node node) {
        return (Shard) field(((Map<?, ?>) field(node.router, "held")).get(0), "shard");
    }

    private static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
