package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.RESTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Only shard 0 hears a Logon, and yet every shard must keep the earlier connection's orders out. */
@Tag("slow")
class EpochsAcrossShardsTest {
    private static final FixSession.Id ENGINE = new FixSession.Id("ann", "engine");
    private static final String ON_SHARD_1 = OrderIds.shardOfContract("C0", 2) == 1 ? "C0" : Routers.onAnotherShard(2);

    private final Routers routers = Routers.spread(1, 2, 5);
    private final SessionEpoch first = logOn();

    @Test
    void aLogonIsAnsweredOnceEveryShardHasIt() {
        logOn();

        assertThat(refusalOfAnOrderFromTheFirst()).isEqualTo(RefusalCode.SUPERSEDED);
    }

    @Test
    void aShardThatIsDownHoldsNoLogonUpAndHearsOfItLater() {
        List<Routers.Node> away = routers.majorityOnlyOf(1);
        away.forEach(node -> node.host.kill());
        logOn();
        routers.runFor(10_000);

        away.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(3_000);

        assertThat(refusalOfAnOrderFromTheFirst()).isEqualTo(RefusalCode.SUPERSEDED);
    }

    @Test
    void evenARepeatedMassCancelTellsAShardOfALogonThatItMissedAndAnOldOneIsNotRefused() {
        cancelAll(first, new RequestName(7, false, null));

        cancelAll(new SessionEpoch(ENGINE, first.logon() + 1, 0), new RequestName(7, true, null));

        assertThat(refusalOfAnOrderFromTheFirst()).isEqualTo(RefusalCode.SUPERSEDED);
        cancelAll(first, new RequestName(8, false, null));
    }

    private SessionEpoch logOn() {
        return routers.ask(front -> front.openSession(ENGINE, 1, true, front.now()))
                .epoch();
    }

    private void cancelAll(SessionEpoch epoch, RequestName name) {
        routers.ask(front -> front.cancelAll(
                OrderSelection.allOf("ann"), name, TokenRange.NONE, front.now().in(epoch)));
    }

    private RefusalCode refusalOfAnOrderFromTheFirst() {
        OrderKey key = new OrderKey("ann", ON_SHARD_1, "held");
        return routers.refused(routers.send(
                        front -> front.submit(key, RESTING, front.now().in(first))))
                .code();
    }
}
