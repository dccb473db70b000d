package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.router.call.Timing;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A backup holds a stop that waits, and so has no child. Alder sells at 0.50, and birch at 0.55. */
@Tag("slow")
class RestoredOrdersTest {
    private static final Terms STOP = new Terms(Side.BUY, Outcome.YES, Sizes.of(100), 9_000, TimeInForce.GTC, 0)
            .with(OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(5_200)));

    private final FaultyAdapter adapter = new FaultyAdapter();
    private final Routers routers = Routers.withBirch(1, 1, router -> adapter);
    private final List<Storage.Image> backups = backUpAStop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStopThatMayHaveTradedAtAWaivedVenueTradesNowhere(boolean cannotList) {
        routers.offerAt("0.53");
        routers.await(() -> routers.order("stop").isFinal());
        assertThat(routers.childrenAtVenue()).isOne();
        adapter.cannotList = cannotList;
        if (!cannotList) {
            routers.play(new VenueEvent.Cut(60.0));
        }

        restore(routers.nodes, false);
        routers.awaitReady();
        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        routers.ask(front -> front.waive("ops", cannotList ? "birch" : "alder", Timing.NONE));
        routers.runFor(90_000);

        assertThat(routers.birch.stats().orders()).isZero();
        assertThat(routers.childrenAtVenue()).isOne();
        assertThat(routers.order("stop").status()).isEqualTo(cannotList ? Status.PAUSED : Status.CANCELLED);
    }

    @Test
    void aCancelledStopDoesNotComeBackFromBackupsThatAreMarked() {
        routers.cancel("stop");
        routers.offerAt("0.53");

        restore(routers.nodes, true);
        routers.runFor(10_000);
        Routers.Node first = routers.nodes.get(0);
        assertThat(first.status().waitingFor()).endsWith("vouch 0 --accept-loss");
        routers.result(first.router.vouchWithout(0));
        routers.awaitReady();
        routers.runFor(5_000);

        assertThat(routers.order("stop").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.shards().desk().kills()).contains(Kill.DESK);
        assertThat(routers.childrenAtVenue()).isZero();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }

    @Test
    @ExpectedToFail(
            value = "an order that the backup has is answered for, though its children were forgotten",
            withExceptions = MultipleFailuresError.class)
    void aStopThatFilledAfterTheBackupIsNotShownAsUnfilled() {
        routers.offerAt("0.53");
        routers.await(() -> routers.order("stop").status() == Status.FILLED);

        restore(routers.nodes, false);
        routers.awaitReady();
        routers.runFor(10_000);

        String answer = routers.ask(front -> front.order(Routers.ANN, new OrderRef.ByKey(Routers.key("stop")))
                .handle((order, refused) -> order == null ? "refused" : order.status() + " with " + order.filled()));
        assertSoftly(promise -> promise.assertThat(answer).isNotEqualTo("CANCELLED with 0"));
    }

    @Test
    void oneMarkedBackupNeedsNoOperator() {
        restore(routers.nodes.subList(0, 1), true);
        routers.awaitReady();

        routers.offerAt("0.53");

        routers.await(() -> routers.order("stop").status() == Status.FILLED);
    }

    private List<Storage.Image> backUpAStop() {
        routers.ask(front -> front.submit(Routers.key("stop"), STOP));
        routers.runFor(1_000);
        return routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }

    /** Every router loses power. */
    private void restore(List<Routers.Node> restored, boolean marked) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        for (Routers.Node node : restored) {
            node.machine.disk().restore(backups.get(node.id));
            if (marked) {
                WholeFiles.replace(node.machine.start().disk(), Path.of("/data"), "restored", new byte[0]);
            }
        }
        routers.nodes.forEach(Routers.Node::start);
    }
}
