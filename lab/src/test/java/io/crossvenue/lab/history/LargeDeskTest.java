package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LargeDeskTest {
    /** With these titles they take 18 MB, which is more than a log entry can hold. */
    private static final int CONTRACTS = 20_000;

    @Test
    void aChangeLargerThanAnEntryReachesEveryShardAndARouterThatWasAway() {
        Routers routers = Routers.sharded(1, 2);
        Routers.Node away = routers.nodes.get(2);
        away.host.kill();
        routers.awaitReady();

        Desk desk = routers.ask(front -> front.change("operator", contracts(0, CONTRACTS)));
        away.start();
        routers.awaitReady();

        assertThat(desk.contracts()).hasSize(CONTRACTS + 2);
        assertThat(routers.result(away.send(Front::confirmDesk)).contract("X19999"))
                .isEqualTo(desk.contract("X19999"));
        assertThat(routers.trade("afterwards", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void aShardThatWasDownCatchesUpOnMoreRevisionsThanAnEntryCouldHold() {
        Routers routers = Routers.spread(1, 4, 6);
        List<Routers.Node> majorityOfC0sShard = routers.nodes.subList(4, 6);
        majorityOfC0sShard.forEach(node -> node.host.kill());
        routers.runFor(3_000);

        for (int from = 0; from < CONTRACTS; from += DeskChanges.SLICE_ROWS) {
            DeskChange step = contracts(from, from + DeskChanges.SLICE_ROWS);
            assertThat(routers.refusal(routers.nodes.get(0).send(front -> front.change("operator", step))))
                    .isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN);
        }
        majorityOfC0sShard.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(routers.ask(front -> front.change("operator", contracts(0, 1)))
                        .contracts())
                .hasSize(CONTRACTS + 2);
        assertThat(routers.trade("afterwards", 5).filled()).isEqualTo(5_00);
        assertThat(routers.nodes).allMatch(node -> node.host.alive());
    }

    private static DeskChange contracts(int from, int to) {
        String title = "雪".repeat(300);
        return new DeskChange.PutContracts(IntStream.range(from, to)
                .mapToObj(n -> new Contract("X" + n, title, List.of(new Listing("alder", "S" + n, Outcome.YES))))
                .toList());
    }
}
