package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import io.crossvenue.platform.Disk;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The venues remember children that a cluster has forgotten, so no id may be given out again. */
class LostHistoryTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void aClusterRestoredFromBackupsGivesOutNoIdAgain() {
        routers.trade("kept", 1);
        List<Storage.Image> backups = backUp();
        Order forgotten = routers.trade("forgotten", 7);

        restore(backups);

        assertNextIsNewAndArchived(forgotten);
    }

    @Test
    void vouchingAwayTheOnlyLogsThatHeldAnOrderLeavesNoHoleInASurvivingArchive() {
        routers.nodes.get(2).host.kill();
        routers.awaitReady();
        Order forgotten = routers.trade("forgotten", 7);
        routers.runFor(1_000);

        Routers.Node survivor = routers.nodes.get(0);
        routers.nodes.get(1).machine.powerOff();
        survivor.machine.powerOff();
        Disk disk = survivor.machine.start().disk();
        Path shard = Path.of("/data/shard-0");
        disk.list(shard).stream()
                .filter(name -> !name.equals("archive"))
                .forEach(name -> disk.delete(shard.resolve(name)));
        survivor.start();
        routers.nodes.get(2).start();
        routers.runFor(2_000);
        survivor.router.vouchWithout(1);
        routers.awaitReady();

        assertNextIsNewAndArchived(forgotten);
    }

    @Test
    @ExpectedToFail(
            value = "Only an enterBy within 10 minutes of the loss counts as one that may have been lost",
            withExceptions = MultipleFailuresError.class)
    void aForgottenOrderWithADistantEnterByIsNotSaidNeverToHaveEntered() {
        Terms terms = enterWithin(Duration.ofMinutes(20));
        tradeAndForget(terms);
        routers.nodes.forEach(node -> node.host.skewClock(Duration.ofMinutes(21).toMillis()));
        routers.runFor(1_000);

        Kind answer = routers.refusal(routers.leader().send(front -> front.submit(key("forgotten"), terms)));

        assertSoftly(promise -> promise.assertThat(answer).isEqualTo(Kind.FORGOTTEN));
    }

    @Test
    @ExpectedToFail(
            value = "For 10 minutes after a loss, every late submit counts as one that may have been lost",
            withExceptions = MultipleFailuresError.class)
    void aLateSubmitThatWasDecidedAfterALossIsToldThatItNeverEntered() {
        tradeAndForget(buy(7));
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(5_000);
        long decidedMicros = routers.leader().router.clockMicros();
        Terms terms = buy(7).with(OrderOptions.NONE.withEnterByMicros(decidedMicros + 100_000));
        routers.runFor(1_000);

        Kind answer = routers.refusal(routers.leader()
                .send(front -> front.submit(key("new"), terms, front.now().decidedAt(decidedMicros))));

        assertSoftly(promise -> promise.assertThat(answer).isEqualTo(Kind.NEVER_ENTERED));
    }

    @Test
    @ExpectedToFail(
            value = "A venue's list names a forgotten child, but not its order's key",
            withExceptions = MultipleFailuresError.class)
    void aRepeatOfAForgottenOrderWithNoEnterByDoesNotTradeAgain() {
        Terms terms = buy(7);
        tradeAndForget(terms);

        CompletableFuture<?> repeat = routers.leader().send(front -> front.submit(key("forgotten"), terms));
        routers.await(repeat::isDone);
        routers.runFor(1_000);

        assertSoftly(promise -> promise.assertThat(routers.childrenAtVenue()).isOne());
    }

    private Terms enterWithin(Duration time) {
        return buy(7).with(OrderOptions.NONE.withEnterByMicros(routers.world.wallMicros() + 1_000 * time.toMillis()));
    }

    /** The cluster is restored from before the order, and an operator lifts the kill switch. */
    private void tradeAndForget(Terms terms) {
        List<Storage.Image> backups = backUp();
        routers.ask(front -> front.submit(key("forgotten"), terms));
        routers.await(() -> routers.order("forgotten").filled() == terms.size());
        restore(backups);
        acceptTheLoss();
    }

    private List<Storage.Image> backUp() {
        routers.runFor(1_000);
        return routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }

    private void restore(List<Storage.Image> backups) {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }

    private void acceptTheLoss() {
        assertThat(routers.ask(front -> front.health(0)).lostHistory()).contains("may be missing");
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
    }

    private void assertNextIsNewAndArchived(Order forgotten) {
        acceptTheLoss();
        Order next = routers.trade("next", 100);

        assertThat(next.number()).isGreaterThan(forgotten.number());
        assertThat(next.version()).isGreaterThan(forgotten.version());
        assertThat(next.filled()).isEqualTo(100);
        routers.runFor(2_000);
        assertThat(routers.order("next")).isEqualTo(next);
    }
}
