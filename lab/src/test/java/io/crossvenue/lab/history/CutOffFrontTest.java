package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a router last heard before a partition is no ground for an answer. */
class CutOffFrontTest {
    private final Routers routers = Routers.sharded(1, 2);
    private final Routers.Node away = routers.follower();

    @Test
    void theKillOfATraderWhoWasAddedMeanwhileIsNotRefusedForGood() {
        routers.partition(away);
        routers.runFor(3_000);
        Routers.Node other = routers.others(away).iterator().next();
        DeskChange added = new DeskChange.PutTraders(List.of(new Trader("bob", Role.TRADER, List.of(), Limits.UNSET)));
        routers.result(other.send(front -> front.change("ops", added)));

        DeskChange kill = new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "bob"), true);

        assertThat(routers.refusal(away.send(front -> front.change("ops", kill))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
    }

    @Test
    void noBookIsGivenFromALedgerThatMayBeBehind() {
        routers.partition(away);

        CompletableFuture<?> book = away.send(front -> front.book("C0", Outcome.YES));

        assertThat(routers.refusal(book)).isEqualTo(Refusal.Kind.UNAVAILABLE);
    }
}
