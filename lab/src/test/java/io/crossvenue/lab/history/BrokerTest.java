package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.position.Settlement;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokerTest {
    private static final List<String> ANN = List.of("ann");

    private final Routers routers = Routers.sharded(1, 2);

    @Test
    void aRoleCannotChangeBesideAnOrderOrAPositionAndARefusalStopsNobody() {
        routers.rest("r");
        assertThat(roleRefusal()).contains("is open");
        routers.cancel("r");
        routers.trade("bought", 10);
        assertThat(roleRefusal()).contains("holds 10 of C0");

        routers.trade("more", 10);
        change(new DeskChange.Resolve(List.of(new Payout("C0", "", 0, false, 0))));
        routers.ask(front -> front.checkRoles(ANN));
    }

    @Test
    void noOrderSlipsInBetweenTheCheckAndTheChange() {
        change(new DeskChange.PutTraders(List.of(Routers.ANN)));
        routers.ask(front -> front.checkRoles(ANN));
        routers.leader().machine.powerOff();
        routers.runFor(2_000);
        assertThat(routers.refused(routers.send(front -> front.submit(Routers.key("a"), Routers.buy(10))))
                        .detail())
                .contains("the role of ann is being changed");

        change(new DeskChange.PutTraders(List.of(Routers.ANN.with(Role.BROKER))));
        Terms terms = Routers.buy(10);
        routers.ask(front ->
                front.submit(Routers.key("b"), terms.with(terms.options().withAccount("x"))));
        routers.await(() -> routers.order("b").isFinal());
        assertThat(roleRefusal()).contains("holds 10 of C0");
    }

    @Test
    void aNewLeaderGoesOnPayingACrowdAndPaysNobodyTwice() {
        int customers = 5_000;
        change(new DeskChange.PutTraders(List.of(Routers.ANN.with(Role.BROKER))));
        change(new DeskChange.Adjust(IntStream.range(0, customers)
                .mapToObj(
                        n -> new Adjustment("a" + n, "ann", "C0", "alder", 100, 5_000, 0, "", "ops", 0, false, "c" + n))
                .toList()));
        change(new DeskChange.Resolve(List.of(new Payout("C0", "", 100, false, 0))));
        int shard = routers.ask(front -> CompletableFuture.completedFuture(front.shardOf("C0")));
        assertThat(end(shard).number()).isBetween(1L, customers - 1L);

        for (Routers.Node node : routers.nodes) {
            node.machine.powerOff();
            node.start();
            routers.awaitReady();
        }
        routers.await(() -> end(shard).number() == customers);
        routers.runFor(1_000);

        List<Settlement> rows = new ArrayList<>();
        for (SettlementMark at = SettlementMark.START; !at.equals(end(shard)); ) {
            SettlementMark after = at;
            Settlements.Run run = routers.ask(
                    front -> front.settlements(shard, "ann", "", after, Long.MAX_VALUE, Settlements.BY_CURSOR));
            rows.addAll(run.rows());
            at = run.through();
        }
        assertThat(rows).hasSize(customers).extracting(Settlement::holder).doesNotHaveDuplicates();
    }

    @Test
    void aCursorFromBeforeAShardWasAddedIsRefusedOnceThatShardHasDroppedRows() {
        Routers brief = Routers.keepingOrdersFor(1, 10_000);
        brief.ask(front -> front.change("ops", new DeskChange.PutTraders(List.of(Routers.ANN.with(Role.BROKER)))));
        List<SettlementMark> cursor = List.of(SettlementMark.START);
        brief.addShard(true);
        List<Adjustment> held = IntStream.range(0, 600)
                .mapToObj(n ->
                        new Adjustment("a" + n, "ann", "NEW", "alder", 100, 5_000, 0, "", "ops", 0, false, "c" + n))
                .toList();
        for (DeskChange change : List.of(
                new DeskChange.PutContracts(List.of(new Contract("NEW", "", List.of()).onShard(1))),
                new DeskChange.Adjust(held),
                new DeskChange.Resolve(List.of(new Payout("NEW", "", 100, false, 0))))) {
            brief.ask(front -> front.change("ops", change));
        }
        brief.runFor(1_000);
        Settlements.Run added = brief.ask(front -> front.settlementsAt(cursor)).get(1);
        assertThat(added.through()).isEqualTo(SettlementMark.START);
        assertThat(added.end().number()).isEqualTo(600);

        brief.ask(front -> front.change("ops", new DeskChange.Retire(List.of(new Retired("NEW", 0)))));
        brief.runFor(45_000);

        assertThat(brief.refused(brief.send(front -> front.settlementsAt(cursor)))
                        .detail())
                .contains("no longer kept");
    }

    /** A restore can forget an added shard. */
    @Test
    void aCursorWithAShardThatTheClusterLacksIsAConflict() {
        List<SettlementMark> cursor = Collections.nCopies(3, SettlementMark.START);

        Refusal refusal = routers.refused(routers.send(front -> front.settlementsAt(cursor)));

        assertThat(refusal.kind()).isEqualTo(Refusal.Kind.CONFLICT);
        assertThat(refusal.detail()).contains("Read them all again");
    }

    private SettlementMark end(int shard) {
        return routers.ask(front -> front.settlementsAt(List.of())).get(shard).end();
    }

    private String roleRefusal() {
        Refusal refusal = routers.refused(routers.send(front -> front.checkRoles(ANN)));
        assertThat(refusal.kind()).isEqualTo(Refusal.Kind.CONFLICT);
        return refusal.detail();
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }
}
