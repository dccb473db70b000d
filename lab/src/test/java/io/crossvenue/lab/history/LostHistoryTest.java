package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.platform.Disk;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.call.Timing;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The venues remember children that a cluster has forgotten, so no id may be given out again, and no submit taken again. */
@Tag("slow")
class LostHistoryTest {
    private Routers routers = Routers.trading(1);

    @Test
    void aClusterRestoredFromBackupsGivesOutNoIdAgain() {
        routers.trade("kept", 1);
        List<Storage.Image> backups = backUp();
        Order forgotten = routers.trade("forgotten", 7);

        restore(backups);

        assertNextIsNewAndArchived(forgotten);
    }

    @Test
    void aLostChildsFillsAreKnownAsItsVenueListedThemEvenToALaterLeader() {
        String kept = routers.trade("kept", 7).children().get(0).id();
        List<Storage.Image> backups = backUp();
        String lost = routers.trade("forgotten", 7).children().get(0).id();
        restore(backups);
        routers.runFor(120_000);
        routers.leader().host.kill();
        routers.awaitReady();
        LostFills truth = new LostFills(lost, "alder", "C0", Side.BUY, 7_00);

        assertThat(List.of(
                        truth,
                        new LostFills(kept, "alder", "C0", Side.BUY, 7_00),
                        new LostFills("ELSEWHERE-1", "alder", "C0", Side.BUY, 7_00),
                        new LostFills(lost, "birch", "C0", Side.BUY, 7_00),
                        new LostFills(lost, "alder", "C1", Side.BUY, 7_00),
                        new LostFills(lost, "alder", "C0", Side.SELL, 7_00),
                        new LostFills(lost, "alder", "C0", Side.BUY, 7_01)))
                .filteredOn(fills ->
                        routers.ask(front -> front.checkLostFills(fills).handle((listed, refusal) -> refusal == null)))
                .containsExactly(truth);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aLostChildsFillsDoNotPassOnceAnotherContractHasTakenTheirSymbol(boolean retires) {
        routers.trade("kept", 7);
        List<Storage.Image> backups = backUp();
        String lost = routers.trade("forgotten", 7).children().get(0).id();
        restore(backups);
        routers.runFor(120_000);
        for (DeskChange change : List.of(
                retires
                        ? new DeskChange.Retire(List.of(new Retired("C0", 0)))
                        : new DeskChange.PutContracts(
                                List.of(new Contract("C0", "", List.of(new Listing("alder", "OTHER", Outcome.YES))))),
                new DeskChange.PutContracts(
                        List.of(new Contract("NEXT", "", List.of(new Listing("alder", "C0", Outcome.YES))))))) {
            routers.ask(front -> front.change("ops", change));
        }
        routers.leader().host.kill();
        routers.awaitReady();
        LostFills truth = new LostFills(lost, "alder", "C0", Side.BUY, 7_00);

        assertThat(routers.<String>ask(
                        front -> front.checkLostFills(truth).handle((listed, refusal) -> String.valueOf(refusal))))
                .contains("C0 may still have had that symbol");
    }

    /** The correction comes before the restore, or long after the venue has listed the child. */
    @ParameterizedTest
    @CsvSource({"BUST, 100", "BUST, 60000", "PRICE_CORRECTION, 100", "PRICE_CORRECTION, 60000"})
    void aLostChildsFillsNoLongerPassOnceItsVenueHasCorrectedOne(Fault correction, double lateMs) {
        routers.trade("kept", 7);
        List<Storage.Image> backups = backUp();
        Faults late = new ObjectMapper().convertValue(Map.of("lateMs", List.of(lateMs, lateMs)), Faults.class);
        routers.play(new VenueEvent.SetFaults(late.with(correction, 1), 1.0));
        String lost = routers.trade("forgotten", 7).children().get(0).id();
        routers.runFor(1_000);
        restore(backups);
        routers.runFor(120_000);
        routers.leader().host.kill();
        routers.awaitReady();
        LostFills exported = new LostFills(lost, "alder", "C0", Side.BUY, 7_00);

        assertThat(routers.<String>ask(
                        front -> front.checkLostFills(exported).handle((listed, refusal) -> String.valueOf(refusal))))
                .contains("alder has corrected a fill");
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .filteredOn(alert -> alert.text().contains("has been corrected"))
                .hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"BUST", "PRICE_CORRECTION"})
    void norDoTheyPassBeforeTheCorrectionsHaveBeenRead(Fault correction) {
        routers.trade("kept", 7);
        List<Storage.Image> backups = backUp();
        Faults late = new ObjectMapper().convertValue(Map.of("lateMs", List.of(100, 100)), Faults.class);
        routers.play(new VenueEvent.SetFaults(late.with(correction, 1), 1.0));
        String lost = routers.trade("forgotten", 7).children().get(0).id();
        routers.runFor(1_000);
        restore(backups);
        LostFills exported = new LostFills(lost, "alder", "C0", Side.BUY, 7_00);

        List<String> answers = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            answers.add(routers.ask(front -> front.checkLostFills(exported)
                    .handle((listed, refusal) -> refusal == null ? "passed" : refusal.getMessage())));
            routers.runFor(100);
        }

        assertThat(answers).doesNotContain("passed").last().asString().contains("alder has corrected a fill");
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
        var unused = survivor.router.vouchWithout(1);
        routers.awaitReady();

        assertNextIsNewAndArchived(forgotten);
    }

    @Test
    void aForgottenOrderWithADistantEnterByIsNotSaidNeverToHaveEntered() {
        Terms terms = enterWithin(Duration.ofMinutes(20));
        tradeAndForget(terms);
        routers.nodes.forEach(node -> node.host.skewClock(Duration.ofMinutes(21).toMillis()));
        routers.runFor(1_000);

        Kind answer = routers.refusal(routers.leader().send(front -> front.submit(key("forgotten"), terms)));

        assertSoftly(promise -> promise.assertThat(answer).isEqualTo(Kind.FORGOTTEN));
    }

    @Test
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
    void aRepeatOfAForgottenOrderWithNoEnterByDoesNotTradeAgain() {
        Terms terms = buy(7);
        tradeAndForget(terms);

        CompletableFuture<?> repeat = routers.leader().send(front -> front.submit(key("forgotten"), terms));
        routers.await(repeat::isDone);
        routers.runFor(1_000);

        assertSoftly(promise -> promise.assertThat(routers.childrenAtVenue()).isOne());
    }

    @Test
    void aForgottenOrderIsNamedByEveryLaterLeaderAndAfterASecondRestore() {
        List<Storage.Image> backups = backUp();
        Order forgotten = routers.rest("forgotten");
        restore(backups);
        acceptTheLoss();
        IntStream.range(0, 30).forEach(i -> routers.trade("past a snapshot " + i, 1));
        routers.runFor(30_000);
        List<Storage.Image> later = backUp();
        routers.trade("forgotten later", 1);

        restore(later);
        acceptTheLoss();

        assertThatThrownBy(() -> routers.rest("forgotten")).hasMessageContaining(forgotten.id());
        assertThat(submit("forgotten later", buy(1))).isEqualTo(Kind.FORGOTTEN);
        assertThat(routers.refusal(
                        routers.leader().send(front -> front.ruleOut(Routers.EPOCH, key("forgotten"), buy(1), null))))
                .isEqualTo(Kind.FORGOTTEN);
        assertThat(routers.childrenAtVenue()).isEqualTo(32);
    }

    @Test
    void noForgottenOrderIsDeniedThoughNoneIsNamed() {
        Terms terms = forgetUnnamed();

        assertThat(submit("o999", buy(7))).isEqualTo(Kind.FORGOTTEN);
        assertThat(submit("o400", terms)).isEqualTo(Kind.FORGOTTEN);
    }

    @Test
    void anUndatedRepeatOfOneOfThemDoesNotTradeAgain() {
        forgetUnnamed();
        long before = routers.childrenAtVenue();

        assertThatThrownBy(() -> routers.trade("o400", 7)).hasMessageContaining("Crossvenue-Decided");
        routers.leader().host.kill();
        routers.awaitReady();
        assertThat(submit("o400", buy(7))).isEqualTo(Kind.FORGOTTEN);
        assertThat(submit("o400", overFix(0))).as("resent over FIX").isEqualTo(Kind.FORGOTTEN);
        routers.runFor(1_000);

        assertThat(routers.childrenAtVenue()).isEqualTo(before);
    }

    @Test
    void noRepeatOfAnyOfThemTradesAgainThoughItHasANewDate() {
        forgetUnnamed();
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(5_000);
        long before = routers.childrenAtVenue();

        for (int i = 0; i < 1_000; i++) {
            OrderKey key = key("o" + i);
            assertThat(routers.refusal(routers.send(front -> front.submit(
                            key,
                            buy(7),
                            front.now().decidedAt(front.clockMicros()).perhapsRepeated()))))
                    .isEqualTo(Kind.FORGOTTEN);
        }
        routers.runFor(1_000);

        assertThat(routers.childrenAtVenue()).isEqualTo(before);
    }

    @Test
    void ordersThatSayTheyAreNewStillEnterAndSoDoAllAfterRetention() {
        forgetUnnamed();
        routers.nodes.forEach(node -> node.host.skewClock(0));
        routers.runFor(5_000);
        long before = routers.childrenAtVenue();
        long decidedMicros = routers.leader().router.clockMicros();

        routers.ask(front -> front.submit(key("dated"), buy(7), front.now().decidedAt(decidedMicros)));
        routers.ask(front -> front.submit(key("first sent"), overFix(1)));
        routers.runFor(125_000);
        routers.restartKeepingOrdersFor(120_000);
        routers.trade("undated", 7);

        assertThat(routers.childrenAtVenue()).isEqualTo(before + 3);
    }

    private static Terms overFix(long token) {
        return buy(7).with(OrderOptions.NONE.withFix(new FixOrigin(token, 0, List.of(), null, 0, null)));
    }

    private Terms forgetUnnamed() {
        FaultyAdapter adapter = new FaultyAdapter();
        routers = Routers.trading(1, Finality.ORDERED, ArchiveOptions.DEFAULT, 1, 3, router -> adapter, "alder");
        List<Storage.Image> backups = backUp();
        Terms terms = enterWithin(Duration.ofMinutes(1));
        for (int i = 0; i < 1_000; i++) {
            OrderKey key = key("o" + i);
            routers.ask(front -> front.submit(key, terms));
            routers.runFor(20);
        }
        adapter.cannotList = true;
        restore(backups);
        routers.ask(front -> front.waive("ops", "alder", Timing.NONE));
        routers.runFor(60_000);
        return terms;
    }

    @Test
    void anOrderThatEveryArchiveHasLostDoesNotTradeAgain() {
        routers.trade("forgotten", 7);
        routers.runFor(60_000);
        IntStream.range(0, 30).forEach(i -> routers.trade("past a snapshot " + i, 1));
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.machine.start().disk().delete(Path.of("/data/shard-0/archive"));
            node.start();
        }
        routers.runFor(5_000);
        var unused = routers.nodes.get(1).router.vouchWithout(1);
        routers.awaitReady();
        acceptTheLoss();

        assertThat(submit("forgotten", buy(7))).isEqualTo(Kind.FORGOTTEN);
        assertThat(routers.trade("new", 7).filled()).isEqualTo(7_00);
    }

    @Test
    void aForgottenOrdersIdIsFreeOnceOrdersOfItsAgeAreNoLongerKept() {
        routers = Routers.keepingOrdersFor(1, 120_000);
        Terms terms = enterWithin(Duration.ofSeconds(50));
        tradeAndForget(terms);
        routers.runFor(110_000);
        assertThat(submit("forgotten", buy(7))).isEqualTo(Kind.FORGOTTEN);
        routers.runFor(20_000);

        routers.restartKeepingOrdersFor(1_000_000);

        assertThat(submit("forgotten", terms)).isEqualTo(Kind.FORGOTTEN);
        assertThat(submit("forgotten", buy(7)))
                .as("the longer retention reaches back to the loss")
                .isEqualTo(Kind.FORGOTTEN);
        routers.ask(front -> front.submit(key("forgotten"), buy(7), front.now().decidedAt(front.clockMicros())));
        routers.await(() -> routers.order("forgotten").filled() == 7_00);
    }

    @Test
    void aReadOrCancelOfAForgottenOrderSaysThatItIsLost() {
        List<Storage.Image> backups = backUp();
        Order forgotten = routers.trade("forgotten", 7);
        restore(backups);
        acceptTheLoss();

        assertReadAndCancelGet(new OrderRef.ById(forgotten.id()), Kind.FORGOTTEN);
        assertThatThrownBy(() -> routers.ask(front -> front.order(Routers.ANN, new OrderRef.ById(forgotten.id()))))
                .rootCause()
                .hasFieldOrPropertyWithValue("code", RefusalCode.LOST);
        assertReadAndCancelGet(new OrderRef.ByKey(forgotten.key()), Kind.FORGOTTEN);
        assertReadAndCancelGet(new OrderRef.ByKey(key("never sent")), Kind.NOT_FOUND);
    }

    @Test
    void noClOrdIdIsCalledUnknownAfterALossSinceItMayBeALostReplacements() {
        List<Storage.Image> backups = backUp();
        routers.trade("forgotten", 7);
        assertThat(routers.refusal(routers.leader().send(front -> front.ruleOut(Routers.EPOCH, key("g0"), null, null))))
                .isEqualTo(Kind.NEVER_ENTERED);
        restore(backups);
        acceptTheLoss();

        assertThat(routers.refusal(routers.leader().send(front -> front.ruleOut(Routers.EPOCH, key("g1"), null, null))))
                .isEqualTo(Kind.FORGOTTEN);
    }

    private void assertReadAndCancelGet(OrderRef ref, Kind kind) {
        for (Routers.Node node : routers.nodes) {
            assertThat(routers.refusal(node.send(front -> front.order(Routers.ANN, ref))))
                    .isEqualTo(kind);
            assertThat(routers.refusal(node.send(front -> front.cancel(Routers.ANN, ref, null))))
                    .isEqualTo(kind);
        }
    }

    @Test
    void anIdWithAnotherTagNamesNoOrder() {
        String id = routers.trade("kept", 1).id();
        OrderRef mistyped = new OrderRef.ById(id.substring(0, id.length() - 1) + (id.endsWith("A") ? "B" : "A"));

        assertThat(routers.refusal(routers.leader().send(front -> front.order(Routers.ANN, mistyped))))
                .isEqualTo(Kind.NOT_FOUND);
    }

    private Kind submit(String id, Terms terms) {
        return routers.refusal(routers.leader().send(front -> front.submit(key(id), terms)));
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
        assertThat(next.filled()).isEqualTo(100_00);
        routers.runFor(2_000);
        assertThat(routers.order("next")).isEqualTo(next);
    }
}
