package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aCloseGoesOnlyWhereThePositionIsHeldAndCancelsTheRest() {
        hold("first", "A", 60);
        shard.a.shows(true, 4_000, 500);
        shard.b.shows(true, 4_500, 500);

        long order = shard.submit(sell(100, 3_000, TimeInForce.IOC, true));
        assertThat(shard.order(order).children())
                .extracting(Child::venue, child -> child.intent().size())
                .containsExactly(org.assertj.core.groups.Tuple.tuple("A", 60_00L));
        shard.a.reports(ChildState.FILLED, 60, new Execution("e1", 4_000, 60_00, 0));

        assertThat(shard.order(order).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.ledger.positions().of("T", "C").size()).isZero();
        assertThatThrownBy(() -> shard.submit(sell(1, 3_000, TimeInForce.IOC, true)))
                .hasMessageContaining("T is not long of C");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnansweredChildKeepsItsShareOfThePositionThroughAFailover(boolean firstCloses) {
        hold("first", "A", 60);
        shard.a.shows(true, 4_000, 500);
        shard.submit(sell(40, 3_000, TimeInForce.IOC, firstCloses));
        shard.newLeader();

        long second = shard.submit(sell(60, 3_000, TimeInForce.IOC, true));

        Intent sent = shard.order(second).children().get(0).intent();
        assertThat(sent.size()).isEqualTo(20_00);
        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(second, sent)))
                .hasMessageContaining("close more than is held");
        assertThatThrownBy(() -> shard.submit(sell(1, 3_000, TimeInForce.IOC, true)))
                .hasMessageContaining("open orders may already close");
    }

    @Test
    void aRestingCloseShrinksWithThePosition() {
        hold("first", "A", 60);
        hold("second", "B", 30);
        long order = shard.submit(sell(100, 7_000, TimeInForce.GTC, true));
        shard.a.reports(ChildState.WORKING, 0);

        hold("third", "A", -50);
        shard.waitMillis(1);
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(300);

        assertThat(shard.order(order).unsettledChildren())
                .extracting(child -> child.intent().size())
                .containsExactly(30_00L, 10_00L);
    }

    @ParameterizedTest
    @CsvSource({"3000, IOC", "6000, GTC"})
    void aLaterOrdinaryOrderWaitsUntilARestingCloseHasLeft(int limit, TimeInForce timeInForce) {
        long close = restingCloseOf60();

        long later = shard.submit(onlyOnA(sell(50, limit, timeInForce, false)));
        shard.waitMillis(5);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.order(later).children()).isEmpty();

        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(5);

        assertThat(sizesOut(later)).containsExactly(50_00L);
        assertThat(sizesOut(close)).containsExactly(10_00L);
    }

    @Test
    void twoOrdersThatWaitForACloseDoNotWakeEachOtherThroughAnEarlierOne() {
        restingCloseOf60();
        hold("second", "B", 30);
        shard.a.shows(true, 4_000, 30);
        shard.a.shows(true, 3_900, 30);
        shard.b.shows(true, 4_500, 30);
        shard.leader.submit(new OrderKey("U", "C", "claims"), sell(30, 3_000, TimeInForce.IOC, false), TestShard.NEW);
        shard.commit();
        shard.b.shows(true, 4_500, 20);
        shard.submit(sell(100, 3_000, TimeInForce.IOC, true));
        shard.submit(onlyOnA(sell(30, 3_000, TimeInForce.IOC, false)));
        long last = shard.submit(onlyOnA(sell(30, 3_000, TimeInForce.IOC, false)));
        shard.events.clear();

        assertTimeoutPreemptively(Duration.ofSeconds(20), () -> shard.waitMillis(10));

        assertThat(shard.events).filteredOn(RoutingEvent.ORDER_PLANNED::equals).hasSizeLessThan(100);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(5);
        assertThat(sizesOut(last)).containsExactly(30_00L);
    }

    @Test
    void aRestingCloseReturnsIfTheTakerThatItMadeWayForMisses() {
        long close = restingCloseOf60();
        shard.submit(onlyOnA(sell(60, 3_000, TimeInForce.IOC, false)));
        shard.waitMillis(5);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(5);

        shard.a.shows(true, 4_000, 0);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(300);

        assertThat(sizesOut(close)).containsExactly(60_00L);
    }

    @ParameterizedTest
    @CsvSource({"50, B", "0, ''"})
    void ifTheClosesCancelIsNotAnsweredAnOrdinaryOrderGoesElsewhereWithWhatTheCloseLeaves(long heldOnB, String venue) {
        restingCloseOf60();
        if (heldOnB > 0) {
            hold("second", "B", heldOnB);
        }
        shard.b.shows(true, 3_500, 500);

        long later = shard.submit(sell(50, 3_000, TimeInForce.IOC, false));
        shard.waitMillis(1_200);

        assertThat(shard.order(later).children().stream().map(Child::venue).collect(Collectors.joining()))
                .isEqualTo(venue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "B"})
    void theLedgerRefusesAnOrdinaryChildThatCouldTakeAClosesPosition(String venue) {
        restingCloseOf60();
        long later = shard.submit(sell(60, 7_000, TimeInForce.GTC, false));

        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(later, resting(venue, 60))))
                .hasMessageContaining("a close could then pass flat");
    }

    @ParameterizedTest
    @CsvSource({"3000, IOC", "7000, GTC"})
    void aCloseStopsAtTheNetPosition(int limit, TimeInForce timeInForce) {
        hold("first", "A", 100);
        hold("second", "B", -70);
        shard.a.shows(true, 4_000, 500);
        Terms terms = sell(100, limit, timeInForce, true);

        long close = shard.submit(terms);
        shard.waitMillis(5);
        assertThat(sizesOut(close)).containsExactly(30_00L);
        shard.a.reports(ChildState.FILLED, 30, new Execution("e1", Math.max(4_000, limit), 30_00, 0));
        shard.waitMillis(5);

        assertThat(shard.order(close).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
        assertThatThrownBy(() -> shard.submit(terms)).hasMessageContaining("T is not long of C on all venues together");
    }

    @Test
    void aCloseIsPlannedForWhatAnEarlierOneThatGoesFirstLeaves() {
        hold("first", "A", 100);
        hold("second", "B", -40);
        shard.a.shows(true, 4_000, 10);
        shard.leader.submit(new OrderKey("U", "C", "claims"), sell(10, 3_000, TimeInForce.IOC, false), TestShard.NEW);
        shard.commit();
        long earlier = shard.submit(sell(50, 3_000, TimeInForce.IOC, true));
        long later = shard.submit(sell(50, 3_000, TimeInForce.IOC, true));

        shard.a.shows(true, 4_100, 500);
        long last = shard.submit(sell(50, 3_000, TimeInForce.IOC, true));
        shard.waitMillis(5);

        assertThat(shard.events).doesNotContain(RoutingEvent.INTENT_REFUSED);
        assertThat(Stream.of(earlier, later, last).map(this::sizesOut))
                .containsExactly(List.of(50_00L), List.of(10_00L), List.of());
    }

    @Test
    void theLedgerRefusesAClosesChildPastTheNetPosition() {
        hold("second", "B", -40);
        long close = restingCloseOf60();

        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(close, resting("A", 1))))
                .hasMessageContaining("past flat");
    }

    @Test
    void onlyAnImmediateOrderForOneVenueClosesItsPartBeyondTheNet() {
        hold("first", "A", 100);
        hold("second", "B", -100);
        shard.a.shows(true, 4_000, 500);

        assertThatThrownBy(() -> shard.submit(onlyOnA(sell(100, 3_000, TimeInForce.GTC, true))))
                .hasMessageContaining("send an ioc order that names only that venue");
        assertThat(sizesOut(shard.submit(onlyOnA(sell(500, 3_000, TimeInForce.IOC, true)))))
                .containsExactly(100_00L);
    }

    @Test
    void aSaleElsewhereWaitsUntilTheCloseHasLeft() {
        long close = restingCloseOf60();
        shard.b.shows(true, 4_500, 500);

        long later = shard.submit(sell(50, 3_000, TimeInForce.IOC, false));
        shard.waitMillis(5);
        assertThat(shard.order(later).children()).isEmpty();
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(5);

        assertThat(shard.order(later).children()).extracting(Child::venue).containsExactly("B");
        assertThat(sizesOut(close)).containsExactly(10_00L);
    }

    @Test
    void aRestingCloseLeavesWhenThePositionIsFlattenedElsewhere() {
        long close = restingCloseOf60();

        hold("second", "B", -60);
        shard.waitMillis(5);
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(5);

        assertThat(shard.order(close).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
    }

    @Test
    void aClosePassesTheLimitsThatItCanOnlyImprove() {
        hold("first", "A", 2_000);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 1_000_000, 0, 10, 0, 0)));

        assertThat(shard.order(shard.submit(sell(9_000, 100, TimeInForce.GTC, true)))
                        .reserved())
                .isEqualTo(2_000_00);
    }

    @ParameterizedTest
    @CsvSource({"IOC", "GTC"})
    void aCloseIsHeldToTheLimitOnSizeBecauseThePositionMayGrow(TimeInForce timeInForce) {
        hold("first", "A", 10);
        shard.change(new DeskChange.SetLimits("", new Limits(100, 0, 0, 0, 0, 0)));

        assertThatThrownBy(() -> shard.submit(sell(101, 9_700, timeInForce, true)))
                .hasMessageContaining("size is over the limit of 100");
    }

    @Test
    void anOversizedCloseCountsAgainstColleaguesOnlyForWhatIsHeld() {
        hold("first", "A", 10);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 0, 0, 1_000)));
        shard.submit(sell(1_000_000, 9_700, TimeInForce.GTC, true));
        hold("second", "A", 300);
        OrderKey theirs = new OrderKey("U", "C", "theirs");

        assertThat(shard.ledger.positions().of("T", "C").open(Side.SELL)).isEqualTo(310_00);
        assertThatThrownBy(() -> shard.leader.submit(theirs, sell(1_001, 9_800, TimeInForce.GTC, false), TestShard.NEW))
                .hasMessageContaining("could reach 1001,");
        shard.leader.submit(theirs, sell(1_000, 9_800, TimeInForce.GTC, false), TestShard.NEW);
    }

    @Test
    void closesThatTogetherTakeTheDeskPastZeroAreHeldToItsLimit() {
        hold("first", "A", 100);
        shard.change(new DeskChange.Adjust(List.of(
                new Adjustment("long", "U", "C", "A", 100_00, 5_000, 0, "", "ops", 0),
                new Adjustment("short", "U", "C", "B", -100_00, 5_000, 0, "", "ops", 0))));
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 0, 0, 10)));
        shard.submit(sell(100, 9_700, TimeInForce.GTC, true));
        Terms close = onlyOnA(sell(100, 9_700, TimeInForce.IOC, true));

        assertThatThrownBy(() -> shard.leader.submit(new OrderKey("U", "C", "theirs"), close, TestShard.NEW))
                .hasMessageContaining("the desk's position in C could reach 100,");
    }

    @ParameterizedTest
    @CsvSource({"T, 100, 0", "T, 0, 100", "U, 0, 100"})
    void aCloseBesideARestingSaleCannotTakeAPositionPastItsLimit(String seller, int ofTrader, int ofDesk) {
        hold("first", "A", 100);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, ofTrader, 0, 0, 0, ofDesk)));
        Terms sale = sell(200, 9_800, TimeInForce.GTC, false);
        shard.leader.submit(
                new OrderKey(seller, "C", "resting"),
                sale.with(sale.options().withVenues(List.of("B"))),
                TestShard.NEW);

        assertThatThrownBy(() -> shard.submit(onlyOnA(sell(100, 100, TimeInForce.IOC, true))))
                .hasMessageContaining("could reach 200,");
    }

    @Test
    void closingOneSideOfAHedgeCountsTowardsThePositionLimit() {
        hold("first", "A", 100);
        hold("second", "B", -100);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 10, 0, 0)));

        assertThatThrownBy(() -> shard.submit(onlyOnA(sell(500, 100, TimeInForce.IOC, true))))
                .hasMessageContaining("could reach 100");
    }

    @Test
    void onlyAnOperatorsCloseGetsPastATradersKillSwitch() {
        hold("first", "A", 60);
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), true));
        OrderKey key = new OrderKey("T", "C", "for");

        assertThatThrownBy(() -> shard.submit(sell(60, 7_000, TimeInForce.GTC, true)))
                .hasMessageContaining("kill switch");
        assertThatThrownBy(() -> shard.leader.submit(
                        key, sell(60, 7_000, TimeInForce.GTC, false), TestShard.NEW, ChangeDate.NONE, "ops"))
                .hasMessageContaining("must be reduceOnly");
        shard.leader.submit(key, sell(60, 7_000, TimeInForce.GTC, true), TestShard.NEW, ChangeDate.NONE, "ops");
        shard.waitMillis(50);

        assertThat(shard.a.child().sizeHundredths()).isEqualTo(60_00);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void theDesksLimitCountsEveryTradersPositionAndOpenOrders() {
        hold("first", "A", 60);
        shard.leader.submit(
                new OrderKey("U", "C", "theirs"),
                new Terms(Side.BUY, Outcome.YES, 50_00, 1_000, TimeInForce.GTC, 0),
                TestShard.NEW);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 0, 0, 209)));

        assertThatThrownBy(() -> shard.buy(TimeInForce.GTC))
                .hasMessageContaining("the desk's position in C could reach 210");
    }

    @Test
    void aTradeThatPositionsCountAddsNoHoldingToTheArchive() {
        shard.a.shows(true, 4_000, 500);
        long order = shard.submit(sell(60, 3_000, TimeInForce.IOC, false));
        shard.a.reports(ChildState.FILLED, 60, new Execution("e1", 4_000, 60_00, 0));

        assertThat(shard.ledger.positions().of("T", "C").size()).isEqualTo(-60_00);
        assertThat(new PackedOrder(shard.order(order), new byte[0]).netYesChange())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "IOC, 1050, 4000",
        "GTC, 1050, 4000",
        "GTC, 1050, 2000",
        "IOC, 50, 4000",
        "GTC, 50, 4000",
        "GTC, 50, 2000"
    })
    void aCloseLeavesTheFractionThatItsListingCannotTrade(TimeInForce timeInForce, long heldOnA, int bid) {
        holdExactly("first", "A", heldOnA);
        hold("second", "B", 100);
        shard.a.shows(true, bid, 500);
        shard.b.shows(true, bid, 500);

        long order = shard.submit(sell(111, 3_000, timeInForce, true));
        if (bid < 3_000) {
            shard.b.reports(ChildState.WORKING, 0);
            shard.waitMillis(300);
        }
        if (heldOnA > Sizes.ONE) {
            shard.a.reports(ChildState.FILLED, 10, new Execution("e1", 4_000, 10_00, 0));
        }
        shard.b.reports(ChildState.FILLED, 100, new Execution("e2", 4_000, 100_00, 0));

        assertThat(shard.order(order).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
        assertThat(shard.ledger.positions().of("T", "C").size()).isEqualTo(50);
    }

    @Test
    void anOrderBesideAStuckCloseLeavesTheFractionThatTheCloseLeft() {
        holdExactly("fraction", "A", 50);
        restingCloseOf60();
        long order = shard.submit(onlyOnA(sell(10, 3_000, TimeInForce.GTC, false)));

        shard.waitMillis(1_500);

        assertThat(shard.order(order).children()).isEmpty();
        assertThat(shard.order(order).stop()).isNull();
    }

    private void hold(String id, String venue, long contracts) {
        holdExactly(id, venue, Sizes.of(contracts));
    }

    private void holdExactly(String id, String venue, long size) {
        shard.change(new DeskChange.Adjust(List.of(new Adjustment(id, "T", "C", venue, size, 5_000, 0, "", "ops", 0))));
    }

    private static Terms sell(long contracts, int limit, TimeInForce timeInForce, boolean closes) {
        return new Terms(
                Side.SELL,
                Outcome.YES,
                Sizes.of(contracts),
                limit,
                timeInForce,
                0,
                OrderOptions.NONE.withReduceOnly(closes));
    }

    private Intent resting(String venue, long contracts) {
        return new Intent(shard.ledger.desk().contract("C").on(venue), 7_000, Sizes.of(contracts), true, 0);
    }

    private long restingCloseOf60() {
        hold("first", "A", 60);
        shard.a.shows(true, 4_000, 500);
        long close = shard.submit(sell(60, 7_000, TimeInForce.GTC, true));
        shard.a.reports(ChildState.WORKING, 0);
        return close;
    }

    private List<Long> sizesOut(long order) {
        return shard.order(order).unsettledChildren().stream()
                .map(child -> child.intent().size())
                .toList();
    }

    private static Terms onlyOnA(Terms terms) {
        return new Terms(
                terms.side(),
                terms.outcome(),
                terms.size(),
                terms.limit(),
                terms.timeInForce(),
                0,
                terms.options().withVenues(List.of("A")));
    }
}
