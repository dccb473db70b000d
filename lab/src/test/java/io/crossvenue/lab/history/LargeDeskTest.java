package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDeskTest {
    /** With these titles they take 18 MB, which is more than a log entry can hold. */
    private static final int CONTRACTS = 20_000;

    private final Routers routers = Routers.sharded(1, 2);

    @Test
    void aChangeLargerThanAnEntryReachesEveryShardAndARouterThatWasAway() {
        Routers.Node away = routers.nodes.get(2);
        away.host.kill();
        routers.awaitReady();

        Desk desk = routers.ask(front -> front.change("operator", contracts()));
        away.start();
        routers.awaitReady();

        assertThat(desk.contracts()).hasSize(CONTRACTS + 2);
        assertThat(routers.result(away.send(Front::confirmDesk)).contract("X19999"))
                .isEqualTo(desk.contract("X19999"));
        assertThat(routers.trade("afterwards", 5).filled()).isEqualTo(5);
    }

    private static DeskChange contracts() {
        String title = "雪".repeat(300);
        return new DeskChange.PutContracts(IntStream.range(0, CONTRACTS)
                .mapToObj(n -> new Contract("X" + n, title, List.of(new Listing("alder", "S" + n, Outcome.YES))))
                .toList());
    }
}
