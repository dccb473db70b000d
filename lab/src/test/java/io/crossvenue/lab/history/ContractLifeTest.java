package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ContractLifeTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final Contract SUCCESSOR =
            new Contract("C0", "", List.of(new Listing("alder", "NEXT", Outcome.YES)));
    private static final DeskChange RESOLVE = new DeskChange.Resolve(List.of(new Payout("C0", "", 10_000, false, 0)));

    private final Routers routers = Routers.keepingOrdersFor(1, RETENTION_MILLIS);

    @Test
    void anAdjustmentCountsOnceTowardsTheLimitThroughRetentionAndARestartOfAll() {
        change(new DeskChange.SetLimits("ann", new Limits(0, 0, 0, 1_000, 0, 0)));
        routers.trade("known", 200);
        change(adjust("lost", 700));
        routers.leader().host.kill();
        change(adjust("lost", 700));
        routers.runFor(2 * RETENTION_MILLIS);
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);

        assertThat(refusal(front -> front.submit(Routers.key("over"), Routers.buy(101))))
                .contains("could reach 1001");
        assertThat(routers.trade("within", 100).filled()).isEqualTo(100_00);
        assertThat(refusal(front -> front.change("ops", adjust("lost", 600)))).contains("other terms");
    }

    @Test
    void aNameStaysWithItsMarketWhileAnyoneHoldsIt() {
        routers.trade("bought", 250);
        assertThat(refusal(front -> front.checkListings(List.of(SUCCESSOR)))).contains("ann holds 250 in C0");
        routers.runFor(2 * RETENTION_MILLIS);
        assertThat(refusal(front -> front.checkListings(List.of(SUCCESSOR)))).contains("ann holds 250 in C0");

        change(adjust("out", -250));

        routers.ask(front -> front.checkListings(List.of(SUCCESSOR)));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aListingIsNotTurnedUnderAPositionOrAFillThatMayBeBusted(boolean resolved) {
        List<Contract> turned = List.of(new Contract("C0", "", List.of(new Listing("alder", "C0", Outcome.NO))));
        routers.trade("bought", 250);
        if (resolved) {
            routers.runFor(RETENTION_MILLIS / 2);
            change(RESOLVE);
        }
        assertThat(refusal(front -> front.checkListings(turned))).contains("ann holds 250 on alder", "opposite");

        change(adjust("out", -250));
        assertThat(refusal(front -> front.checkListings(turned))).contains("may yet be busted");

        routers.runFor(resolved ? RETENTION_MILLIS / 2 : RETENTION_MILLIS);
        routers.ask(front -> front.checkListings(turned));
    }

    @Test
    void aContractRetiresOnlyWithNoOpenOrderAndNoUnpaidPosition() {
        routers.trade("bought", 250);
        Order resting = routers.rest("resting");
        assertThat(refusal(front -> front.checkRetirement("C0"))).contains("order " + resting.id() + " is open");
        routers.cancel("resting");
        assertThat(refusal(front -> front.checkRetirement("C0"))).contains("ann holds 250");

        change(RESOLVE);

        routers.ask(front -> front.checkRetirement("C0"));
    }

    @Test
    void aRepeatAndALateBustAreRecognisedAfterItHasRetired() {
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), 0.2));
        Order bought = routers.trade("bought", 250);
        change(RESOLVE);
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        assertThat(routers.order("bought").corrections()).isEmpty();
        routers.leader().host.kill();
        routers.awaitReady();

        assertThat(routers.ask(front -> front.submit(Routers.key("bought"), Routers.buy(250)))
                        .order()
                        .id())
                .isEqualTo(bought.id());
        assertThat(refusal(front -> front.submit(Routers.key("new"), Routers.buy(1))))
                .contains("C0 has retired");

        routers.await(() -> routers.order("bought").netFilled() == 0);
    }

    @Test
    void aVenuesCorrectionAfterRetirementRaisesAnAlertAndCanBeBooked() {
        routers.trade("bought", 10);
        routers.play(new VenueEvent.Resolve("C0", BigDecimal.ONE));
        routers.await(() -> !desk().ends().resolution("C0").isEmpty());
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        long paid = retiredCashMicros();
        routers.leader().host.kill();
        routers.awaitReady();

        routers.play(new VenueEvent.Resolve("C0", BigDecimal.ZERO));

        routers.await(() -> routers.ask(front -> front.health(0)).alerts().stream()
                .anyMatch(alert -> alert.text().endsWith("admin resolve C0 --venue alder --payout 0.00")));
        change(new DeskChange.CorrectResult(new Payout("C0", "alder", 0, false, 0)));
        assertThat(retiredCashMicros()).isEqualTo(paid - 10_000_000);

        routers.play(new VenueEvent.Resolve("C0", BigDecimal.ONE));

        routers.await(() -> routers.ask(front -> front.health(0)).alerts().stream()
                .anyMatch(alert -> alert.text().endsWith("admin resolve C0 --venue alder --payout 1.00")));
    }

    private long retiredCashMicros() {
        return Objects.requireNonNull(
                        routers.ask(front -> front.positions("ann", "", "", 10)).retired())
                .cashMicros();
    }

    @Test
    void aResolvedContractRetiresByItselfAndItsNameReturnsOnceItsOrdersHaveGone() {
        routers.rest("resting");
        change(RESOLVE);
        routers.await(() -> routers.order("resting").isFinal());
        routers.leader().host.kill();
        routers.runFor(RETENTION_MILLIS - 2_000);
        assertThat(desk().contract("C0")).isNotNull();

        routers.await(() -> desk().contract("C0") == null);
        routers.runFor(RETENTION_MILLIS - 2_000);
        assertThat(refusal(front -> front.change("ops", listAgain()))).contains("cannot return");
        routers.await(() -> desk().ends().retired("C0") == null);

        routers.ask(front -> front.checkListings(List.of(SUCCESSOR)));
        change(listAgain());
        routers.runFor(500);
        assertThat(routers.trade("resting", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void aNameThatWasHeldAtItsEndReturnsWithNoPosition() {
        change(new DeskChange.SetLimits("ann", new Limits(0, 0, 0, 300, 0, 0)));
        routers.trade("bought", 250);
        change(RESOLVE);
        routers.runFor(3 * RETENTION_MILLIS);
        assertThat(desk().contracts()).isEmpty();
        assertThat(desk().ends().retired()).isEmpty();
        routers.ask(front -> front.checkListings(List.of(SUCCESSOR)));
        change(listAgain());
        routers.runFor(500);
        assertThat(routers.trade("again", 300).filled()).isEqualTo(300_00);
        assertThat(refusal(front -> front.submit(Routers.key("over"), Routers.buy(1))))
                .contains("could reach 301");
    }

    @Test
    void aVenuesResultReachesTheDeskFromAnotherShardAndNeverUndoesAnOperatorsCorrection() {
        Routers two = Routers.withBirch(2, 2);
        String name = Stream.of("C0", Routers.onAnotherShard(2))
                .filter(each -> OrderIds.shardOfContract(each, 2) == 1)
                .findFirst()
                .orElseThrow();
        two.ask(front -> front.change(
                "ops",
                new DeskChange.PutContracts(
                        List.of(new Contract(name, "", List.of(new Listing("birch", name, Outcome.NO)))))));
        Supplier<Resolution> saved = () -> two.ask(Front::confirmDesk).ends().resolution(name);

        two.birch.loop().execute(() -> two.birch.play(new VenueEvent.Resolve(name, BigDecimal.ONE)));
        two.leader().host.kill();
        two.await(() -> !saved.get().isEmpty());
        assertThat(saved.get().on("birch").price()).isZero();

        two.ask(front ->
                front.change("ops", new DeskChange.Resolve(List.of(new Payout(name, "birch", 5_000, false, 0)))));
        two.birch.loop().execute(() -> two.birch.play(new VenueEvent.Resolve(name, BigDecimal.ZERO)));
        two.await(() -> saved.get().reportedBy("birch").price() == 10_000);
        int revision = two.ask(Front::confirmDesk).revision();
        two.birch.loop().execute(() -> two.birch.play(new VenueEvent.FeedGap()));
        two.runFor(3_000);

        assertThat(saved.get().on("birch").price()).isEqualTo(5_000);
        assertThat(two.ask(Front::confirmDesk).revision()).isEqualTo(revision);
        assertThat(two.ask(front -> front.health(1)).alerts())
                .anyMatch(alert -> alert.text().contains(name + " pays 1.00 on birch"));
    }

    @ParameterizedTest
    @CsvSource({"3000, false", "3000, true", "200, true"})
    void removingASymbolNeverTakesItsResultAwayOrReopensTheContract(int tradedForMillis, boolean failover) {
        Routers two = Routers.withBirch(2, 1);
        two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("birch")))));
        two.runFor(2_100);
        two.ask(front -> front.change("ops", listAgain()));
        two.runFor(tradedForMillis);
        two.play(new VenueEvent.Resolve("C0", BigDecimal.ONE));
        two.await(() -> !two.ask(Front::confirmDesk).ends().resolution("C0").isEmpty());
        if (failover) {
            two.leader().host.kill();
            two.awaitReady();
        }

        two.ask(front -> front.checkListings(List.of(onlyOn("birch"))));
        Desk edited = two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("birch")))));

        assertThat(edited.ends().resolution("C0").words())
                .extracting(Payout::price)
                .containsExactly(10_000);
        assertThat(refusal(two, front -> front.submit(Routers.key("late"), Routers.buy(1))))
                .contains("C0 is closed");
    }

    @Test
    void theResultOfAWrongSymbolCanBeWithdrawnOnceTheSymbolIsRemoved() {
        Routers two = Routers.withBirch(2, 1);
        two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("alder")))));
        two.birch.loop().execute(() -> two.birch.play(new VenueEvent.Resolve("C0", BigDecimal.ONE)));
        two.trade("held", 10);
        two.runFor(3_000);
        two.ask(front -> front.change("ops", listAgain()));
        two.await(() -> !two.ask(Front::confirmDesk).ends().resolution("C0").isEmpty());

        two.ask(front -> front.change("ops", new DeskChange.WithdrawResults("C0")));
        assertThat(two.ask(Front::confirmDesk).ends().resolution("C0").words()).hasSize(1);

        two.ask(front -> front.checkListings(List.of(onlyOn("alder"))));
        two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("alder")))));

        two.ask(front -> front.change("ops", new DeskChange.WithdrawResults("C0")));

        assertThat(two.trade("again", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void anOperatorsResultCanBeWithdrawn() {
        change(RESOLVE);
        change(new DeskChange.WithdrawResults("C0"));
        routers.leader().host.kill();
        routers.awaitReady();

        assertThat(routers.trade("again", 5).filled()).isEqualTo(5_00);
    }

    @Test
    void sizeOnAVenueKeepsOutEverySymbolThereButTheOneThatItIsHeldUnder() {
        Routers two = Routers.withBirch(2, 1);
        two.trade("held", 10);
        List<Contract> next = List.of(new Contract(
                "C0", "", List.of(new Listing("alder", "NEXT", Outcome.YES), new Listing("birch", "C0", Outcome.YES))));

        assertThat(refusal(two, front -> front.checkListings(next))).contains("ann holds 10");

        two.ask(front -> front.checkListings(List.of(onlyOn("birch"))));
        two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("birch")))));
        two.leader().host.kill();
        two.awaitReady();
        two.runFor(3_000);
        assertThat(refusal(two, front -> front.checkListings(next))).contains("ann holds 10");
        two.ask(front -> front.checkListings(List.of(new Contract("C0", "", List.of()))));

        two.ask(front -> front.change("ops", adjust("out", -10)));
        assertThat(refusal(two, front -> front.checkListings(next))).contains("may yet be busted");
    }

    @Test
    void aFlatContractTakesAnotherSymbolOnceItsFillsAreTooOldToBeBusted() {
        routers.trade("bought", 250);
        change(adjust("out", -250));

        assertThat(refusal(front -> front.checkListings(List.of(SUCCESSOR)))).contains("may yet be busted");
        routers.runFor(RETENTION_MILLIS);
        routers.ask(front -> front.checkListings(List.of(SUCCESSOR)));
    }

    @Test
    void anOpeningPositionDoesNotKeepItsVenuesFirstSymbolOut() {
        Routers two = Routers.withBirch(2, 1);
        two.ask(front -> front.change("ops", new DeskChange.PutContracts(List.of(onlyOn("birch")))));
        two.ask(front -> front.change("ops", adjust("opening", 10)));

        assertThat(refusal(two, front -> front.checkListings(List.of(new Contract("C0", "", List.of())))))
                .isEqualTo("null");
    }

    @Test
    void aResultThatItsVenuePutsBackStandsHoweverSoonThatIs() {
        Routers two = Routers.withBirch(2, 2);
        String name = OrderIds.shardOfContract("C0", 2) == 1 ? "C0" : Routers.onAnotherShard(2);
        Consumer<BigDecimal> report =
                payout -> two.birch.loop().execute(() -> two.birch.play(new VenueEvent.Resolve(name, payout)));
        report.accept(BigDecimal.ONE);
        two.runFor(3_000);
        StatementTest.slowDisks(two, 300);

        for (int millis = 100; millis <= 900; millis += 100) {
            report.accept(BigDecimal.ZERO);
            two.runFor(millis);
            report.accept(BigDecimal.ONE);
            two.runFor(8_000);

            assertThat(two.ask(Front::confirmDesk)
                            .ends()
                            .resolution(name)
                            .on("birch")
                            .price())
                    .isEqualTo(10_000);
        }
    }

    private static Contract onlyOn(String venue) {
        return new Contract("C0", "", List.of(new Listing(venue, "C0", Outcome.YES)));
    }

    private static DeskChange listAgain() {
        return new DeskChange.PutContracts(List.of(new Contract("C0", "", List.of())));
    }

    private static DeskChange adjust(String id, long size) {
        return new DeskChange.Adjust(
                List.of(new Adjustment(id, "ann", "C0", "alder", Sizes.of(size), 5_000, 0, "", "ops", 0)));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private Desk desk() {
        return routers.ask(Front::confirmDesk);
    }

    private String refusal(Function<Front, CompletableFuture<?>> call) {
        return refusal(routers, call);
    }

    private static String refusal(Routers routers, Function<Front, CompletableFuture<?>> call) {
        return routers.ask(front -> call.apply(front).handle((answer, failure) -> String.valueOf(failure)));
    }
}
