package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A child that outlives its order's retention is no sign of lost history. */
@Tag("slow")
class OutlivedOrderTest {
    private static final long RETENTION_MILLIS = 65_000;
    private static final long REMOVED_AFTER_MILLIS = 95_000;

    private final Routers routers = Routers.keepingOrdersFor(1, RETENTION_MILLIS);

    @Test
    void aChildSettledByHandIsCancelledAloneWhenItsVenueReturns() {
        routers.rest("bystander");
        Order settled = routers.rest("settled");
        routers.play(new VenueEvent.Cut(110.0));
        routers.runFor(4_000);
        routers.ask(front -> front.settleByHand("ops", settled.children().get(0).id(), List.of(), "by phone", false));
        awaitRemoval("settled");
        Routers.Node leader = routers.leader();
        leader.host.kill();
        leader.start();

        routers.runFor(40_000);

        assertThat(routers.count(RouterEvent.HISTORY_LOST)).isZero();
        assertThat(routers.order("bystander").status()).isEqualTo(Status.WORKING);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        long cancels = routers.venue.stats().cancels();
        routers.runFor(40_000);
        assertThat(routers.venue.stats().cancels())
                .as("cancels after the venue's last word")
                .isEqualTo(cancels);
    }

    /** As one that the first release settled, which kept no strays. */
    @Test
    void aLiveChildOfARemovedOrderIsCancelledWithAnAlertThoughNobodyFollowedIt() {
        routers.rest("bystander");
        String childId = routers.trade("old", 1).id() + "-2";
        awaitRemoval("old");

        Stranger.rest(routers, childId);
        routers.await(() -> routers.liveAtVenue() == 2);
        routers.runFor(25_000);

        assertThat(health().lostHistory()).isEmpty();
        assertThat(routers.order("bystander").status()).isEqualTo(Status.WORKING);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        assertThat(health().alerts())
                .extracting(Note::text)
                .singleElement()
                .asString()
                .contains("still live", childId);
    }

    /** Versions run ahead of numbers, so the forgotten order's number is below the last removed version. */
    @Test
    void aRestoreIsStillNoticedOnceOrdersHaveBeenRemoved() {
        IntStream.range(0, 20).forEach(i -> routers.trade("old" + i, 1));
        awaitRemoval("old19");
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        String forgotten = routers.trade("forgotten", 7).id();

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(health().lostHistory()).contains(forgotten);
    }

    private void awaitRemoval(String clientOrderId) {
        routers.runFor(REMOVED_AFTER_MILLIS);
        OrderRef order = new OrderRef.ByKey(Routers.key(clientOrderId));
        assertThat(routers.refusal(routers.leader().send(front -> front.order(Routers.ANN, order))))
                .isEqualTo(Refusal.Kind.NOT_FOUND);
    }

    private ShardHealth health() {
        return routers.ask(front -> front.health(0));
    }
}
