package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.history.Routers.Node;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.loss.TradingDays;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.virtual.Conditions;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ann may lose $500 a day. */
@Tag("slow")
class LossLimitTest {
    private static final Limits LIMIT = new Limits(0, 0, 0, 0, 0, 0, 0, 0, 500_000_000, TradingDay.MIDNIGHT_UTC);

    private Routers routers = Routers.trading(1);
    private int adjustments;

    @Test
    void aFallOfTheMarketLeavesOnlyClosesUntilAnOperatorLiftsTheBreach() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        routers.rest("opening");
        Terms close = new Terms(
                Side.SELL, Outcome.YES, 100_00, 9_000, TimeInForce.GTC, 0, OrderOptions.NONE.withReduceOnly(true));
        routers.ask(front -> front.submit(Routers.key("closing"), close));
        quote("0.45", "0.47");
        assertThat(isBreached()).as("at a loss of just 500").isFalse();

        quote("0.44", "0.46");

        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
        assertThat(routers.order("opening").stop()).isEqualTo(Stop.LOSS_LIMIT);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("ann has lost 600"));
        Order second = routers.ask(front -> front.submit(Routers.key("closing too"), close))
                .order();
        assertThat(second.status()).isEqualTo(Status.WORKING);

        quote("0.54", "0.56");
        change(new DeskChange.PutTraders(List.of(Routers.ANN.with(LIMIT))));
        startADayInAMinute();
        routers.runFor(61_000);
        routers.leader().host.kill();
        routers.awaitReady();
        assertThat(routers.refused(routers.send(front -> front.submit(Routers.key("new"), Routers.buy(1))))
                        .code())
                .isEqualTo(RefusalCode.LOSS_LIMIT);

        change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), false));
        routers.runFor(20);
        quote("0.50", "0.52");
        assertThat(isBreached()).isFalse();
        quote("0.48", "0.50");
        assertThat(isBreached()).as("with a loss of 600 since then").isTrue();
    }

    @Test
    void aZoneThatTheJdkLacksHaltsNoRouter() {
        limitAnn();
        change(new DeskChange.SetLimits("", Limits.DEFAULT.with(new TradingDay(0, "Mars/Olympus"))));
        routers.runFor(3_000);

        assertThat(routers.trade("after", 10).status()).isEqualTo(Status.FILLED);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("lacks the time zone Mars/Olympus"));
    }

    @Test
    void aWatcherOfTheDeskThatThrowsHaltsNoRouter() {
        routers.ask(front -> {
            front.onDeskChange(() -> {
                throw new IllegalStateException("planted");
            });
            return front.change("ops", new DeskChange.SetLimits("ann", LIMIT));
        });

        assertThat(routers.count(RouterEvent.WATCHER_FAILED)).isPositive();
        assertThat(routers.trade("after", 10).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aFollowerWithoutFeedsInventsNoLoss() {
        limitAnn();
        quote("0.29", "0.31");
        routers.trade("first", 1);
        routers.runFor(2_000);
        routers.world.partition(routers.follower().machine, routers.world.machine("alder"));
        quote("0.58", "0.60");

        routers.trade("more", 10_000);
        routers.runFor(3_000);

        assertThat(isBreached()).isFalse();
    }

    @Test
    void aListingThatIsBarredAsCrossedMovesNoMark() {
        holdBesideBirch("0.14", "0.16", false);
        change(new DeskChange.PutContracts(List.of(listedOn("alder", "birch"))));
        routers.runFor(10_000);
        assertThat(isBreached()).isFalse();

        quote("0.43", "0.45");
        assertThat(ann().loss().breachMicros()).isEqualTo(700_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAWideVenueWhileTheTightOneIsMissing(boolean halted) {
        holdBesideBirch("0.05", "0.55", true);

        routers.play(halted ? new VenueEvent.Halt(10.0) : new VenueEvent.FeedFreeze(10.0));
        routers.runFor(15_000);

        assertThat(isBreached()).isFalse();
    }

    @Test
    void oneVenuesResultMarksWhatTheOtherHasYetToPay() {
        holdBesideBirch("0.49", "0.53", true);
        Terms sale = new Terms(
                Side.SELL,
                Outcome.YES,
                Sizes.of(10_000),
                4_900,
                TimeInForce.IOC,
                0,
                OrderOptions.NONE.withVenues(List.of("birch")));
        routers.ask(front -> front.submit(Routers.key("sale"), sale));
        routers.runFor(2_000);

        routers.play(new VenueEvent.Resolve("C0", BigDecimal.ZERO));
        routers.runFor(3_000);

        assertThat(isBreached()).isFalse();
        lose("C0", 301);
        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aSideThatIsShownBoundsTheMark() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        routers.runFor(2_000);

        routers.offerAt("0.02");
        routers.runFor(2_000);

        assertThat(ann().loss().breachMicros()).isEqualTo(4_900_000_000L);
    }

    @Test
    void aLateLimitAndANewLeaderGoByTheLastMark() {
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        startADayInAMinute();
        routers.runFor(62_000);
        quote("0.09", "0.11");
        routers.runFor(12_000);
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), List.of())));
        routers.leader().host.kill();
        routers.awaitReady();

        limitAnn();
        routers.runFor(2_000);

        assertThat(ann().loss().breachMicros()).isEqualTo(4_000_000_000L);
    }

    @Test
    void aPositionWhoseCostIsUnknownCounts() {
        limitAnn();
        quote("0.49", "0.51");
        routers.venue.loop().execute(() -> routers.venue.setFaults(busting(1)));
        routers.trade("busted", 10);
        routers.venue.loop().execute(() -> routers.venue.setFaults(busting(0)));
        routers.ask(front -> front.submit(
                Routers.key("sale"), new Terms(Side.SELL, Outcome.YES, Sizes.of(5), 4_000, TimeInForce.IOC, 0)));
        for (int round = 0; round < 4; round++) {
            OtherOrders ones = new OtherOrders(
                    List.of(new OtherOrders.Order(new BigDecimal("0.49"), 100)),
                    Collections.nCopies(3_001, new OtherOrders.Order(new BigDecimal("0.51"), 1)));
            routers.venue.loop().execute(() -> routers.venue.setBook("C0", ones));
            routers.runFor(200);
            routers.trade("ones" + round, 3_000);
        }
        routers.await(() -> !routers.order("busted").corrections().isEmpty());
        assertThat(routers.ask(front -> front.positions("ann", "", "", 1))
                        .rows()
                        .get(0)
                        .uncosted())
                .isOne();
        assertThat(isBreached()).isFalse();

        quote("0.39", "0.41");

        assertThat(isBreached()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"9000, true", "1000, true", "9000, false", "1000, false"})
    void aPositionThatIsCarriedOverCountsFromItsFirstMark(int cost, boolean quoted) {
        limitAnn();
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), List.of())));
        change(new DeskChange.PutContracts(List.of(
                quoted
                        ? listedOn("alder")
                        : new Contract("C0", "", List.of(new Listing("alder", "none", Outcome.YES))))));
        quote("0.49", "0.51");

        change(new DeskChange.Adjust(
                List.of(new Adjustment("old", "ann", "C0", "alder", Sizes.of(10_000), cost, 0, "", "ops", 0))));
        routers.runFor(3_000);
        change(new DeskChange.PutContracts(List.of(listedOn("alder"))));
        routers.runFor(3_000);

        assertThat(isBreached()).isFalse();
        quote("0.43", "0.45");
        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @Test
    void aBookedFillOfAnEarlierDayIsNoLossOfThisOne() {
        limitAnn();
        quote("0.49", "0.51");
        long yesterday = routers.world.wallMicros();
        startADayInAMinute();
        routers.runFor(62_000);

        change(new DeskChange.Adjust(
                List.of(new Adjustment("old", "ann", "C0", "alder", Sizes.of(10_000), 9_000, 0, "", "ops", 0)
                        .tradedAt(yesterday))));
        routers.runFor(2_000);

        assertThat(isBreached()).isFalse();
    }

    @Test
    void aNewStartOfTheDayForgetsNoLoss() {
        limitAnn();
        routers.runFor(61_000);
        lose("C0", 400);
        long nowMicros = routers.world.wallMicros();
        TradingDay later = TradingDays.changed(
                TradingDay.MIDNIGHT_UTC, (int) (nowMicros / 60_000_000 % (24 * 60)), "UTC", nowMicros);

        change(new DeskChange.SetLimits("", Limits.DEFAULT.with(later)));
        routers.runFor(2_000);
        lose("C0", 101);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void theOpeningThatRelease070KeptInTheDeskHolds() {
        lose("C0", 300);
        startADayInAMinute();
        long dayMicros = (routers.world.wallMicros() / 60_000_000 + 1) * 60_000_000;
        LossCount stored = new LossCount(dayMicros, List.of(100_000_000L), 0, 0, 0);
        change(new DeskChange.CountLosses(List.of(new LossCount.Step("ann", null, stored))));
        routers.runFor(62_000);
        limitAnn();

        lose("C0", 101);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aDayBeginsWithNoRevisionOfTheDesk() {
        addTradersWhoHold(600);
        startADayInAMinute();
        int revision = routers.ask(Front::confirmDesk).revision();

        routers.runFor(65_000);

        assertThat(routers.ask(Front::confirmDesk).revision()).isEqualTo(revision);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 1_200})
    void manyBreachesTakeFewRevisions(int traders) {
        addTradersWhoHold(traders);
        change(new DeskChange.SetLimits("", LIMIT));
        for (int trader = 0; trader < traders; trader += 10) {
            OrderKey key = new OrderKey("T" + trader, "C0", "bid");
            routers.ask(front -> front.submit(key, Routers.RESTING));
        }
        int revision = routers.ask(Front::confirmDesk).revision();

        quote("0.43", "0.45");
        routers.runFor(2_000);

        Desk desk = routers.ask(Front::confirmDesk);
        assertThat(desk.traders())
                .filteredOn(trader -> trader.breachedAtMicros() != 0)
                .hasSize(traders);
        assertThat(desk.revision() - revision).isLessThanOrEqualTo(routers.nodes.size() * (1 + traders / 499));
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void manyBreachesLeaveRoomForAKillWhileShard0IsAway() {
        String contract = holdOnShard(1);
        addTradersWhoHold(600, contract);
        change(new DeskChange.SetLimits("", LIMIT));
        routers.runFor(6_000);
        routers.majorityOnlyOf(0).forEach(node -> node.host.kill());
        routers.runFor(3_000);
        quote(contract, "0.43", "0.45");
        routers.runFor(2_000);

        Kill kill = new Kill(Kill.Scope.TRADER, "T0");
        var unused = routers.send(front -> front.change("ops", new DeskChange.SetKill(kill, true)));
        routers.runFor(2_000);

        assertThat(routers.ask(front -> front.health(1)).kills()).contains(kill);
        assertThat(routers.ask(Front::confirmDesk).traders())
                .filteredOn(trader -> trader.breachedAtMicros() != 0)
                .hasSize(601);
    }

    @Test
    void aBreachDoesNotBindATraderWhoHasBecomeABroker() {
        limitAnn();
        lose("C0", 600);
        assertThat(isBreached()).isTrue();

        change(new DeskChange.PutTraders(List.of(Routers.ANN.with(Role.BROKER))));

        Terms forCustomer = Routers.RESTING.with(OrderOptions.NONE.withAccount("bo"));
        assertThat(routers.ask(front -> front.submit(Routers.key("new"), forCustomer))
                        .order()
                        .status())
                .isEqualTo(Status.WORKING);
    }

    @Test
    void eachDayCountsAfresh() {
        limitAnn();
        lose("C0", 400);
        startADayInAMinute();
        routers.runFor(62_000);

        lose("C0", 400);
        assertThat(isBreached()).isFalse();
        lose("C0", 101);
        assertThat(isBreached()).isTrue();
    }

    @Test
    void aLimitCountsWhatWasLostEarlierInTheClustersFirstDay() {
        lose("C0", 600);

        limitAnn();
        routers.runFor(1_000);

        assertThat(isBreached()).isTrue();
    }

    @Test
    void aLossStandsWhenItsMarketHasNoMark() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        quote("0.46", "0.48");

        routers.offerAt("0.99");
        lose("C0", 101);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aLossOnAShardThatIsAwayStillCounts() {
        routers = Routers.spread(1, 2, 5);
        List<String> contracts = List.of("C0", Routers.onAnotherShard(2));
        int onShard0 = OrderIds.shardOfContract("C0", 2) == 0 ? 0 : 1;
        limitAnn();
        lose(contracts.get(1 - onShard0), 300);
        routers.majorityOnlyOf(1).forEach(node -> node.host.kill());
        routers.runFor(3_000);
        assertThat(isBreached()).isFalse();

        lose(contracts.get(onShard0), 300);

        assertThat(isBreached()).isTrue();
    }

    @Test
    void aFirstLimitOnALaterDayCountsFromThatDaysStart() {
        lose("C0", 400);
        startADayInAMinute();
        routers.runFor(62_000);
        lose("C0", 600);

        limitAnn();
        routers.runFor(1_000);

        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBreachStopsTheOtherShardsWhileShard0IsAway(boolean dayEndsMeanwhile) {
        String contract = holdOnShard(1);
        Terms bid = new Terms(Side.BUY, Outcome.YES, 1_00, 1_000, TimeInForce.GTC, 0, OrderOptions.NONE);
        routers.ask(front -> front.submit(new OrderKey("ann", contract, "opening"), bid));
        routers.await(() -> routers.liveAtVenue() == 1);
        if (dayEndsMeanwhile) {
            startADayInAMinute();
        }
        List<Node> away = routers.majorityOnlyOf(0);
        away.forEach(node -> node.host.kill());
        routers.runFor(dayEndsMeanwhile ? 62_000 : 3_000);

        quote(contract, "0.43", "0.45");
        routers.runFor(2_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.refused(routers.send(front -> front.submit(new OrderKey("ann", contract, "new"), bid)))
                        .code())
                .isEqualTo(RefusalCode.LOSS_LIMIT);
        assertThat(routers.ask(front -> front.health(1)).alerts())
                .anyMatch(alert -> alert.text().contains("ann has lost 600"));

        quote(contract, "0.49", "0.51");
        away.forEach(Node::start);
        routers.runFor(10_000);
        assertThat(routers.ask(Front::confirmDesk).stops()).isEmpty();
        assertThat(isBreached()).isTrue();

        change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), false));
        routers.runFor(3_000);
        assertThat(isBreached()).isFalse();
    }

    @Test
    void aLossOnAShardThatHasJustBeenAddedCounts() {
        limitAnn();
        startADayInAMinute();
        routers.runFor(62_000);
        lose("C0", 300);
        routers.addShard(false);
        Contract added = new Contract("added", "", List.of());
        change(new DeskChange.PutContracts(List.of(added.onShard(1))));

        lose("added", 300);

        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @Test
    void aLossOnAShardThatIsAwayOutlastsARestartOfEveryRouter() {
        routers = Routers.spread(1, 2, 5);
        List<String> contracts = List.of("C0", Routers.onAnotherShard(2));
        int onShard0 = OrderIds.shardOfContract("C0", 2) == 0 ? 0 : 1;
        limitAnn();
        lose(contracts.get(1 - onShard0), 300);
        List<Node> away = routers.majorityOnlyOf(1);
        away.forEach(node -> node.host.kill());
        for (Node node : routers.nodes) {
            if (!away.contains(node)) {
                node.host.kill();
                node.start();
                routers.runFor(8_000);
            }
        }

        lose(contracts.get(onShard0), 300);

        assertThat(isBreached()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLossOnAShardThatIsAwayOutlastsTheDeathOfAllRoutersAtOnce(int shardAway) {
        String falling = holdOnShard(1 - shardAway);
        lose(contractOn(shardAway), 300);

        routers.nodes.forEach(node -> node.host.kill());
        startAllBut(routers.majorityOnlyOf(shardAway));
        assertThat(isBreachedOn(1 - shardAway)).isFalse();

        quote(falling, "0.46", "0.48");
        assertThat(isBreachedOn(1 - shardAway)).isTrue();
    }

    @Test
    void aGainOnAShardThatIsAwayOutlastsRestarts() {
        String falling = holdOnShard(0);
        lose(contractOn(1), -300);
        quote(falling, "0.42", "0.44");

        routers.nodes.forEach(node -> node.host.kill());
        startAllBut(routers.majorityOnlyOf(1));
        assertThat(isBreached()).isFalse();

        quote(falling, "0.40", "0.42");
        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @Test
    void aRouterThatReturnsWithOldFiguresInventsNoBreach() {
        String falling = holdOnShard(0);
        lose(contractOn(1), 400);
        Node stale = routers.majorityOnlyOf(0).get(1);
        stale.host.kill();
        routers.runFor(3_000);
        lose(contractOn(1), -400);
        routers.majorityOnlyOf(1).forEach(node -> node.host.kill());
        quote(falling, "0.45", "0.47");

        stale.start();
        routers.runFor(15_000);
        assertThat(isBreached()).isFalse();

        quote(falling, "0.43", "0.45");
        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @Test
    void aDayThatBeganWhileShard0WasAwayOutlastsRestarts() {
        String falling = holdOnShard(1);
        startADayInAMinute();
        List<Node> away = routers.majorityOnlyOf(0);
        away.forEach(node -> node.host.kill());
        routers.runFor(62_000);
        quote(falling, "0.46", "0.48");

        routers.nodes.stream().filter(node -> !away.contains(node)).forEach(node -> node.host.kill());
        startAllBut(away);
        assertThat(isBreachedOn(1)).isFalse();

        quote(falling, "0.43", "0.45");
        assertThat(isBreachedOn(1)).isTrue();
    }

    /** With no limit, her profit was last read as yesterday began. */
    @ParameterizedTest
    @CsvSource({"600, false", "-600, false", "600, true"})
    void aShardThatIsAwayAsADayBeginsDoesNotCarryYesterdayIntoIt(long yesterday, boolean restarts) {
        routers = Routers.spread(1, 2, 5);
        startADayInAMinute();
        routers.runFor(65_000);
        lose(contractOn(1), yesterday);
        startADayInAMinute();
        List<Node> away = routers.majorityOnlyOf(1);
        (restarts ? routers.nodes : away).forEach(node -> node.host.kill());
        if (restarts) {
            startAllBut(away);
        }
        routers.runFor(70_000);
        away.forEach(Node::start);
        routers.runFor(10_000);

        limitAnn();
        routers.runFor(2_000);
        assertThat(isBreached()).isFalse();

        lose(contractOn(0), 501);
        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @ParameterizedTest
    @CsvSource({"0.43, 0.45, 0", "0.55, 0.57, 0", "0.43, 0.45, 10000", "0.55, 0.57, 10000"})
    void aNightWithAllRoutersDownIsNoPartOfTheNewDay(String bid, String ask, long shard1LateMillis) {
        String held = holdOnShard(1);
        startADayInAMinute();
        routers.runFor(2_000);
        routers.nodes.forEach(node -> node.host.kill());
        quote(held, bid, ask);
        routers.runFor(62_000);
        List<Node> late = routers.majorityOnlyOf(1);
        routers.nodes.stream().filter(node -> !late.contains(node)).forEach(Node::start);
        routers.runFor(shard1LateMillis);
        startAllBut(routers.nodes.stream().filter(node -> !late.contains(node)).toList());

        assertThat(isBreached()).isFalse();
        lose(contractOn(0), 501);
        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 25_000})
    void norIsItIfTheFeedsComeLate(long lateMillis) {
        String held = holdOnShard(1);
        startADayInAMinute();
        routers.runFor(12_000);
        routers.nodes.forEach(node -> node.host.kill());
        quote(held, "0.43", "0.45");
        routers.runFor(62_000);
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("alder")));
        routers.nodes.forEach(Node::start);
        routers.runFor(lateMillis);
        routers.world.healAll();
        routers.runFor(15_000);

        assertThat(isBreached()).isFalse();
        lose(contractOn(0), 501);
        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void norIfTheRoutersReturnJustAsItBegins() {
        String held = holdOnShard(1);
        startADayInAMinute();
        routers.runFor(2_000);
        routers.nodes.forEach(node -> node.host.kill());
        quote(held, "0.43", "0.45");
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("alder")));
        routers.runFor(60_000 - routers.world.wallMicros() / 1_000 % 60_000);
        routers.nodes.forEach(Node::start);
        routers.runFor(8_000);
        routers.world.healAll();
        routers.runFor(15_000);
        assertThat(isBreached()).isFalse();

        lose(contractOn(0), 501);
        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aLimitThatWasRaisedIsNotBreachedByARestart() {
        String held = holdOnShard(1);
        change(new DeskChange.SetLimits(
                "ann", new Limits(0, 0, 0, 0, 0, 0, 0, 0, 900_000_000, TradingDay.MIDNIGHT_UTC)));
        quote(held, "0.43", "0.45");

        routers.nodes.forEach(node -> node.host.kill());
        startAllBut(List.of());

        assertThat(isBreached()).isFalse();
    }

    /** Nobody knows on which side of the day's start its price moved. */
    @ParameterizedTest
    @CsvSource({"0.55, 0.57", "0.46, 0.48"})
    void aShardThatIsAwayAsADayBeginsCountsFromItsReturn(String bid, String ask) {
        String held = holdOnShard(1);
        startADayInAMinute();
        routers.runFor(2_000);
        List<Node> away = routers.majorityOnlyOf(1);
        away.forEach(node -> node.host.kill());
        quote(held, bid, ask);
        routers.runFor(62_000);
        away.forEach(Node::start);
        routers.runFor(10_000);

        lose(contractOn(0), 501);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aLossThatWasMadeGoodWhileThereWasNoLimitInventsNoBreach() {
        routers = Routers.spread(1, 2, 5);
        limitAnn();
        lose(contractOn(1), 400);
        change(new DeskChange.SetLimits("ann", Limits.UNSET));
        routers.runFor(2_000);
        lose(contractOn(1), -400);
        lose(contractOn(0), 200);
        routers.majorityOnlyOf(1).forEach(node -> node.host.kill());
        routers.runFor(3_000);

        var unused = routers.send(front -> front.change("ops", new DeskChange.SetLimits("ann", LIMIT)));
        routers.runFor(10_000);

        assertThat(isBreached()).isFalse();
        lose(contractOn(0), 400);
        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @ParameterizedTest
    @CsvSource({"0.59, 0.61, false", "0.46, 0.48, false", "0.59, 0.61, true"})
    void anAdjustmentThatIsUndoneLeavesNoTraceInTheDay(String bid, String ask, boolean restarts) {
        limitAnn();
        quote("0.49", "0.51");
        Adjustment wrong = book("wrong", 9_000);
        quote(bid, ask);
        if (restarts) {
            routers.nodes.forEach(node -> node.host.kill());
            startAllBut(List.of());
        }

        change(new DeskChange.Adjust(List.of(wrong.undo("ops"))));
        lose("C0", 501);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void anUndoGivesBackNothingFromBeforeABreachWasLifted() {
        limitAnn();
        quote("0.49", "0.51");
        Adjustment wrong = book("wrong", 5_000);
        quote("0.39", "0.41");
        change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), false));
        routers.runFor(2_000);

        change(new DeskChange.Adjust(List.of(wrong.undo("ops"))));
        lose("C0", 501);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    @ExpectedToFail(value = "the marks of the day's start are not kept", withExceptions = AssertionError.class)
    void anAdjustmentOfAnEarlierDayThatIsUndoneLeavesNoTraceInThisOne() {
        limitAnn();
        quote("0.49", "0.51");
        Adjustment wrong = book("wrong", 5_000);
        startADayInAMinute();
        routers.runFor(62_000);
        quote("0.59", "0.61");

        change(new DeskChange.Adjust(List.of(wrong.undo("ops"))));
        lose("C0", 501);

        assertThat(isBreached()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "a booking counts from the last mark, however old", withExceptions = AssertionError.class)
    void aBookingInAOneSidedMarketInventsNoLoss() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("first", 1);
        routers.runFor(2_000);
        bidOnly("0.20");
        book("new", 2_100);

        quote("0.20", "0.22");

        assertThat(isBreached()).isFalse();
    }

    @Test
    void aResultCountsAgainstABookingThatNeverHadAPrice() {
        limitAnn();
        change(new DeskChange.PutContracts(
                List.of(new Contract("C0", "", List.of(new Listing("alder", "none", Outcome.YES))))));
        routers.runFor(1_000);
        book("old", 5_000);

        change(new DeskChange.Resolve(List.of(new Payout("C0", Payout.ALL_VENUES, 0, false, 0))));
        routers.runFor(2_000);

        assertThat(ann().loss().breachMicros()).isEqualTo(5_000_000_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResultOfTodayCountsThoughTheDayOpenedWithNoPrice(boolean allWereDown) {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        routers.runFor(2_000);
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), List.of())));
        if (allWereDown) {
            passANightWithAllRoutersDown(() -> {});
            routers.runFor(30_000);
        } else {
            handOverAsADayBegins(() -> {});
        }

        routers.play(new VenueEvent.Resolve("C0", BigDecimal.ZERO));
        routers.runFor(3_000);

        assertThat(ann().loss().breachMicros()).isEqualTo(5_000_000_000L);
    }

    @Test
    void aResultOfTheNightDoesNot() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);

        passANightWithAllRoutersDown(() -> routers.play(new VenueEvent.Resolve("C0", BigDecimal.ZERO)));
        change(new DeskChange.PutContracts(List.of(new Contract("other", "", List.of()))));
        lose("other", 501);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDayDoesNotOpenAtTheMiddleOfAWideVenue(boolean allWereDown) {
        holdBesideBirch("0.05", "0.55", true);
        Runnable halt = () -> routers.play(new VenueEvent.Halt(allWereDown ? 85.0 : 14.0));
        if (allWereDown) {
            passANightWithAllRoutersDown(halt);
        } else {
            handOverAsADayBegins(halt);
        }
        routers.runFor(15_000);

        quote("0.43", "0.45");

        assertThat(ann().loss().breachMicros()).isEqualTo(600_000_000);
    }

    @Test
    void aOneSidedMorningBringsNoNightIntoTheDay() {
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        passANightWithAllRoutersDown(() -> bidOnly("0.29"));

        quote("0.29", "0.31");
        lose("C0", 501);

        assertThat(ann().loss().breachMicros()).isEqualTo(501_000_000);
    }

    @Test
    void aSlowShardIsJudgedWhileAnotherIsAway() {
        String falling = holdOnShard(0);
        routers.majorityOnlyOf(1).forEach(node -> node.host.kill());
        Conditions calm = Conditions.CALM;
        for (long millis = 5; millis <= 75; millis += 5) {
            routers.world.setConditions(
                    new Conditions(Routers.exactly(millis), calm.handoff(), calm.worker(), calm.sync(), 0));
            routers.runFor(1_000);
        }
        routers.runFor(5_000);

        quote(falling, "0.43", "0.45");
        routers.runFor(5_000);

        assertThat(isBreachedOn(0)).isTrue();
    }

    /** Books 10,000 of C0 to Ann. */
    private Adjustment book(String id, int price) {
        Adjustment adjustment = new Adjustment(id, "ann", "C0", "alder", Sizes.of(10_000), price, 0, "", "ops", 0);
        change(new DeskChange.Adjust(List.of(adjustment)));
        routers.runFor(2_000);
        return adjustment;
    }

    private void bidOnly(String bid) {
        OtherOrders oneSide = new OtherOrders(book(bid, "0.99").bids(), List.of());
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", oneSide));
        routers.runFor(1_500);
    }

    private void passANightWithAllRoutersDown(Runnable meanwhile) {
        startADayInAMinute();
        routers.runFor(2_000);
        routers.nodes.forEach(node -> node.host.kill());
        meanwhile.run();
        routers.runFor(62_000);
        startAllBut(List.of());
    }

    private void handOverAsADayBegins(Runnable justBefore) {
        startADayInAMinute();
        routers.runFor(54_000 - routers.world.wallMicros() / 1_000 % 60_000);
        justBefore.run();
        routers.runFor(4_800);
        routers.leader().router.handOver();
        routers.runFor(10_000);
    }

    /** On five routers and two shards, Ann is limited and holds 10,000 of the contract that is returned, at 0.50. */
    private String holdOnShard(int shard) {
        routers = Routers.spread(1, 2, 5);
        String contract = contractOn(shard);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        routers.runFor(5_000);
        limitAnn();
        quote(contract, "0.49", "0.51");
        change(new DeskChange.Adjust(
                List.of(new Adjustment("held", "ann", contract, "alder", Sizes.of(10_000), 5_000, 0, "", "ops", 0))));
        return contract;
    }

    /** Ann is limited, and has bought 10,000 on alder at 0.51, where 0.49 is bid. */
    private void holdBesideBirch(String bid, String ask, boolean listed) {
        routers = Routers.withBirch(1, 1);
        change(new DeskChange.PutContracts(List.of(listed ? listedOn("alder", "birch") : listedOn("alder"))));
        routers.birch.loop().execute(() -> routers.birch.setBook("C0", book(bid, ask)));
        limitAnn();
        quote("0.49", "0.51");
        routers.trade("held", 10_000);
        routers.runFor(2_000);
    }

    private static Contract listedOn(String... venues) {
        return new Contract(
                "C0",
                "",
                Stream.of(venues)
                        .map(venue -> new Listing(venue, "C0", Outcome.YES))
                        .toList());
    }

    private void addTradersWhoHold(int count) {
        addTradersWhoHold(count, "C0");
    }

    /** Each holds 10,000 at 0.50. */
    private void addTradersWhoHold(int count, String contract) {
        quote(contract, "0.49", "0.51");
        List<String> names =
                IntStream.range(0, count).mapToObj(number -> "T" + number).toList();
        change(new DeskChange.PutTraders(names.stream()
                .map(name -> new Trader(name, Role.TRADER, List.of(), Limits.UNSET))
                .toList()));
        change(new DeskChange.Adjust(names.stream()
                .map(name -> new Adjustment(name, name, contract, "alder", Sizes.of(10_000), 5_000, 0, "", "ops", 0))
                .toList()));
        routers.runFor(1_000);
    }

    private static Faults busting(int share) {
        return new ObjectMapper().convertValue(Map.of("bust", share, "lateMs", List.of(20_000, 20_000)), Faults.class);
    }

    private static OtherOrders book(String bid, String ask) {
        return new OtherOrders(
                List.of(new OtherOrders.Order(new BigDecimal(bid), 1_000_000)),
                List.of(new OtherOrders.Order(new BigDecimal(ask), 1_000_000)));
    }

    private static String contractOn(int shard) {
        return OrderIds.shardOfContract("C0", 2) == shard ? "C0" : Routers.onAnotherShard(2);
    }

    private void startAllBut(List<Node> away) {
        routers.nodes.stream().filter(node -> !away.contains(node)).forEach(Node::start);
        routers.runFor(15_000);
    }

    private boolean isBreachedOn(int shard) {
        return routers.ask(front -> front.health(shard)).alerts().stream()
                .anyMatch(alert -> alert.text().contains("ann has lost 600"));
    }

    private void limitAnn() {
        change(new DeskChange.SetLimits("ann", LIMIT));
        routers.runFor(100);
    }

    private void startADayInAMinute() {
        int minute = (int) ((routers.world.wallMicros() / 60_000_000 + 1) % (24 * 60));
        change(new DeskChange.SetLimits("", Limits.DEFAULT.with(new TradingDay(minute, "UTC"))));
    }

    /** Books the fills of a round trip of today, which loses ten cents on each contract. */
    private void lose(String contract, long dollars) {
        long size = Sizes.of(10 * dollars);
        List<Adjustment> trades = List.of(
                new Adjustment("in" + ++adjustments, "ann", contract, "alder", size, 5_000, 0, "", "ops", 0)
                        .tradedAt(routers.world.wallMicros()),
                new Adjustment("out" + adjustments, "ann", contract, "alder", -size, 4_000, 0, "", "ops", 0)
                        .tradedAt(routers.world.wallMicros()));
        var unused = routers.send(front -> front.change("ops", new DeskChange.Adjust(trades)));
        routers.runFor(2_000);
    }

    private void quote(String bid, String ask) {
        quote("C0", bid, ask);
    }

    private void quote(String contract, String bid, String ask) {
        routers.venue.loop().execute(() -> routers.venue.setBook(contract, book(bid, ask)));
        routers.runFor(1_500);
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private boolean isBreached() {
        return ann().breachedAtMicros() != 0;
    }

    private Trader ann() {
        return routers.ask(Front::confirmDesk).trader("ann");
    }
}
