package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.api.http.StatementReader;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Conditions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class StatementTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Routers routers = Routers.keepingOrdersFor(1, RETENTION_MILLIS);

    @Test
    void aDayThatIsOverStaysTheSameThroughAResultItsCorrectionARetirementAndARestart() {
        long first = cut();
        adjust("in", 100, 4_000);
        adjust("out", -40, 5_000);
        long second = cut();
        resolve(10_000);
        long third = cut();
        resolve(2_500);
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);

        assertThat(rows(routers, first, second)).containsExactly("C0,alder,0,2,100,40,0.00,0.00,-20.00,60,24.00,4.00");
        assertThat(rows(routers, second, third)).containsExactly("C0,alder,60,0,0,0,0.00,60.00,60.00,0,0.00,36.00");
        assertThat(rows(routers, third, cut())).containsExactly("C0,alder,0,0,0,0,0.00,-45.00,-45.00,0,0.00,-45.00");
        var positions = routers.ask(front -> front.positions("ann", "", "", 10));
        assertThat(positions.rows()).isEmpty();
        assertThat(positions.retired().realizedMicros()).isEqualTo(-5_000_000);

        routers.runFor(2 * RETENTION_MILLIS);
        long late = cut();
        assertThat(routers.ask(front -> front.stakes("ann", late)).get(0).all()).isEmpty();
    }

    @Test
    void aWithdrawnResultIsTakenBackOnTheDayOfItsWithdrawal() {
        adjust("in", 100, 4_000);
        long first = cut();
        resolve(10_000);
        long second = cut();
        change(new DeskChange.WithdrawResults("C0"));
        long third = cut();
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);
        resolve(0);

        assertThat(rows(routers, first, second)).containsExactly("C0,alder,100,0,0,0,0.00,100.00,100.00,0,0.00,60.00");
        assertThat(rows(routers, second, third))
                .containsExactly("C0,alder,0,0,0,0,0.00,-100.00,-100.00,100,40.00,-60.00");
        assertThat(rows(routers, third, cut())).containsExactly("C0,alder,100,0,0,0,0.00,0.00,0.00,0,0.00,-40.00");
    }

    @ParameterizedTest
    @CsvSource({"100", "-4", "-10", "-100"})
    void anUndoRestoresTheCostAndLeavesEarlierDaysAlone(long wrong) {
        long first = cut();
        adjust("right", 10, 4_000);
        adjust("wrong", wrong, 500);
        long second = cut();
        List<String> firstDay = rows(routers, first, second);

        Adjustment booked = routers.ask(Front::confirmDesk).adjustments().get("wrong");
        change(new DeskChange.Adjust(List.of(booked.undo("ops"))));
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);

        assertThat(rows(routers, first, second)).isEqualTo(firstDay);
        assertThat(rows(routers, first, cut())).containsExactly("C0,alder,0,2,10,0,0.00,0.00,-4.00,10,4.00,0.00");
    }

    @Test
    void aBustAfterRetirementTakesItsPayoutBack() {
        long first = cut();
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), 0.2));
        routers.trade("bought", 100);
        resolve(10_000);
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        long second = cut();
        routers.await(() -> routers.order("bought").netFilled() == 0);

        assertThat(rows(routers, first, second)).containsExactly("C0,alder,0,1,100,0,0.00,100.00,50.00,0,0.00,50.00");
        assertThat(rows(routers, second, cut()))
                .containsExactly("C0,alder,0,0,-100,0,0.00,-100.00,-50.00,0,0.00,-50.00");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"100; 200,120.00,0.00", "-40; 60,30.00,8.00", "-100; 0,0.00,20.00", "-150; -50,-35.00,20.00"})
    void aPositionThatIsOlderThanItsKeptOrdersHasItsCost(long traded, String closingCostAndProfit) {
        routers.trade("bought", 100);
        routers.runFor(3 * RETENTION_MILLIS);
        long from = cut();
        adjust("today", traded, 7_000);

        assertThat(rows(routers, from, cut()))
                .singleElement()
                .asString()
                .startsWith("C0,alder,100,")
                .endsWith("," + closingCostAndProfit);
    }

    @Test
    void anAdjustmentRecordsTheCostThatLaterTradesLeaveNoTraceOf() {
        routers.trade("bought", 100);
        routers.runFor(3 * RETENTION_MILLIS);
        long from = cut();
        adjust("out", -150, 7_000);
        adjust("flat", 50, 7_000);

        assertThat(rows(routers, from, cut())).containsExactly("C0,alder,100,2,50,150,0.00,0.00,70.00,0,0.00,20.00");
    }

    /** A new leader's versions begin a new block of the archive's index, as a few thousand orders would. */
    @Test
    void theOrdersOfEarlierDaysAreNotRead() {
        routers.trade("old", 100);
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);
        routers.offerAt("0.40");
        long from = cut();
        routers.trade("today", 100);
        long to = cut();
        routers.trade("tomorrow", 50);
        routers.runFor(2_000);
        List<Order> read = new ArrayList<>();

        assertThat(rows(routers, from, to, read))
                .containsExactly("C0,alder,100,1,100,0,0.00,0.00,-40.00,200,90.00,0.00");
        assertThat(read).extracting(order -> order.key().clientOrderId()).containsExactly("today", "tomorrow");
    }

    @Test
    void aFillRecordsTheCostThatLaterTradesLeaveNoTraceOf() {
        adjust("short", -300, 7_000);
        routers.trade("forgotten", 100);
        routers.runFor(3 * RETENTION_MILLIS);
        long from = cut();
        routers.trade("through-zero", 250);
        adjust("flat", -50, 5_000);
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);

        assertThat(rows(routers, from, cut())).containsExactly("C0,alder,-200,2,250,50,0.00,0.00,-100.00,0,0.00,40.00");
    }

    @Test
    void anAdjustmentRecordsACostFromBeforeARestart() {
        routers.trade("old", 100);
        routers.restartKeepingOrdersFor(RETENTION_MILLIS);
        long from = cut();
        adjust("out", -150, 7_000);
        routers.trade("flat", 50);

        assertThat(rows(routers, from, cut())).containsExactly("C0,alder,100,2,50,150,0.00,0.00,80.00,0,0.00,30.00");
    }

    @Test
    void aFillThatItsVenueDatesBeforeTheDayIsOnTheDayOfItsBooking() {
        routers.restartVenueWith(Map.of("clockOffsetMs", -15_000));
        routers.offerAt("0.50");
        routers.runFor(2_000);
        long from = cut();
        routers.trade("first", 100);
        routers.trade("second", 100);
        routers.runFor(2_000);

        assertThat(rows(routers, from, cut())).singleElement().asString().startsWith("C0,alder,0,2,200,");
    }

    @Test
    void aDayWhoseOrdersHaveGoneIsRefusedEvenIfTheRetentionIsRaised() {
        long from = cut();
        routers.trade("bought", 100);
        long to = cut();
        routers.runFor(3 * RETENTION_MILLIS);
        routers.restartKeepingOrdersFor(100 * RETENTION_MILLIS);

        assertThatThrownBy(() -> rows(routers, from, to)).hasMessageContaining("no longer kept");
        assertThat(rows(routers, to, cut())).containsExactly("C0,alder,100,0,0,0,0.00,0.00,0.00,100,50.00,0.00");
    }

    @Test
    void aRouterThatCopiesTheArchiveLearnsWhatHasGone() {
        long from = cut();
        for (int n = 0; n < 40; n++) { // So many that the log no longer has the first.
            routers.trade("o" + n, 1);
        }
        routers.runFor(3 * RETENTION_MILLIS);
        routers.restartKeepingOrdersFor(100 * RETENTION_MILLIS);
        Routers.Node asked = routers.nodes.get(0);
        asked.host.kill();
        asked.machine.disk().erase();
        asked.start();
        routers.awaitReady();

        assertThatThrownBy(() -> rows(routers, from, cut())).hasMessageContaining("no longer kept");
    }

    @Test
    void aDayWhoseContractHasBeenForgottenIsRefusedToo() {
        long from = cut();
        adjust("in", 100, 4_000);
        resolve(10_000);
        long to = cut();
        routers.runFor(4 * RETENTION_MILLIS);
        routers.restartKeepingOrdersFor(100 * RETENTION_MILLIS);

        assertThatThrownBy(() -> rows(routers, from, to)).hasMessageContaining("no longer kept");
    }

    @Test
    void aLateBookingKeepsARetiredNameForAsLongAgainAndUnpaidSizeUntilItIsGone() {
        routers.trade("bought", 100);
        adjust("out", -100, 5_000);
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        adjust("late", -100, 5_000);
        routers.runFor(3 * RETENTION_MILLIS);
        assertThat(routers.ask(front -> front.positions("ann", "", "", 10)).rows())
                .singleElement()
                .matches(held -> held.size() == -100_00);

        long from = cut();
        adjust("back", 100, 4_000);
        long to = cut();
        routers.runFor(RETENTION_MILLIS * 3 / 4);
        assertThat(rows(routers, from, to)).containsExactly("C0,alder,-100,1,100,0,0.00,0.00,-40.00,0,0.00,10.00");
        routers.await(() -> !routers.ask(Front::confirmDesk).knowsContract("C0"));
    }

    @ParameterizedTest
    @CsvSource({"0", "1"})
    void aDayThatIsReadAtItsCutOffHasWhatWasStillBeingSaved(int shard) {
        Routers two = Routers.sharded(1, 2);
        String name = OrderIds.shardOfContract("C0", 2) == shard ? "C0" : Routers.onAnotherShard(2);
        long from = two.world.wallMicros();
        slowDisks(two, 200);
        var unused = two.send(front -> front.change(
                "ops",
                new DeskChange.Adjust(
                        List.of(new Adjustment("in", "ann", name, "alder", 100, 4_000, 0, "", "ops", 0)))));
        two.runFor(50);

        assertThat(rows(two, from, two.world.wallMicros() - 10_000)).hasSize(1);
    }

    static void slowDisks(Routers routers, long syncMillis) {
        Conditions calm = Conditions.CALM;
        routers.world.setConditions(new Conditions(
                calm.network(), calm.handoff(), calm.worker(), Routers.exactly(syncMillis), calm.splitShare()));
    }

    static List<String> rows(Routers routers, long fromMicros, long toMicros) {
        return rows(routers, fromMicros, toMicros, new ArrayList<>());
    }

    private static List<String> rows(Routers routers, long fromMicros, long toMicros, List<Order> read) {
        StatementReader reader = routers.ask(front -> StatementReader.Span.find(front, fromMicros, toMicros)
                .thenCompose(span -> StatementReader.open(front, "ann", span)));
        Front.Page page;
        List<String> rows = new ArrayList<>();
        try {
            do {
                page = routers.ask(front -> reader.page());
                reader.add(page.orders());
                read.addAll(page.orders());
            } while (page.next() != null);
            reader.takeRows((account, cells) -> rows.add(String.join(",", cells)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows;
    }

    private long cut() {
        routers.runFor(5);
        long micros = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros()));
        routers.runFor(5);
        return micros;
    }

    private void adjust(String id, long contracts, int price) {
        change(new DeskChange.Adjust(
                List.of(new Adjustment(id, "ann", "C0", "alder", 100 * contracts, price, 0, "", "ops", 0))));
    }

    private void resolve(int price) {
        change(new DeskChange.Resolve(List.of(new Payout("C0", "", price, false, 0))));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }
}
