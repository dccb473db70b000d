package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.execution.ExecutionFigures.Measure;
import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders in dollars. Each has a limit of 0.99, at which its amount would buy only half as much as it does. */
class AmountsTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void itBuysWhatTheAmountPaysForAndEndsFilledWithThatSize() {
        shard.a.asks(5_100, 1_000);
        long order = shard.submit(spend(20));
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(39_00);

        shard.a.reports(ChildState.FILLED, 39, fill("x", 5_100, 39, 0));

        assertThat(shard.order(order))
                .extracting(Order::status, bought -> bought.terms().size(), Order::spentMicros)
                .containsExactly(Status.FILLED, 39_00L, 19_890_000L);
    }

    @Test
    void whatABetterPriceSavesIsSpentInALaterRound() {
        shard.a.asks(5_000, 1_000);
        long order = shard.submit(spend(20));

        shard.a.reports(ChildState.FILLED, 40, fill("x", 4_500, 40, 0));
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(4_00);
        shard.a.reports(ChildState.FILLED, 4, fill("y", 5_000, 4, 0));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::filled, Order::spentMicros)
                .containsExactly(Status.FILLED, 44_00L, 20_000_000L);
    }

    @Test
    void aChildReservesTheFeeOfItsSmallestFillsAndTheQuoteShowsAllRounds() {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        shard.a.asks(5_000, 10_000);

        assertThat(shard.leader.quote("T", "C", spend(520)).legs())
                .as("0.5175 each")
                .extracting(Quote.Leg::size)
                .containsExactly(1_004_00L);
        shard.submit(spend(520));
        assertThat(shard.a.child().sizeHundredths()).as("0.52 each").isEqualTo(1_000_00);
    }

    @Test
    void aQuoteGoesOnToDearerLevelsAsTheOrderWould() {
        shard.a.asks(1_000, 100);
        shard.a.asks(9_000, 1_000);

        Quote quote = shard.leader.quote("T", "C", spend(50));

        assertThat(quote.legs()).extracting(Quote.Leg::size).containsExactly(144_00L);
        assertThat(quote.shortfall()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"2000, 20, 94", "100, 2000, 187038"})
    void aQuoteSpendsWhatRoundedFeesHadReserved(int price, long dollars, long contracts) {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        shard.a.asks(price, 1_000_000);

        assertThat(shard.leader.quote("T", "C", spend(dollars)).legs())
                .extracting(Quote.Leg::size)
                .containsExactly(Sizes.of(contracts));
    }

    @Test
    void aQuoteSaysWhyMoneyWouldBeLeft() {
        shard.a.asks(1_000, 100);
        shard.a.asks(9_000, 10);
        Quote quote = shard.leader.quote("T", "C", spend(50));
        assertThat(quote.legs()).extracting(Quote.Leg::size).containsExactly(110_00L);
        assertThat(quote.shortfall()).isEqualTo(Stop.NO_LIQUIDITY);

        shard.change(new DeskChange.SetLimits("T", new Limits(60, 0, 0, 0, 2_000, 500)));
        assertThat(shard.leader.quote("T", "C", spend(50)).shortfall()).isEqualTo(Stop.SIZE_LIMIT);
    }

    /** What is left may buy a contract at the market, though not at the limit. */
    @ParameterizedTest
    @CsvSource({
        "10.50, 100, 0, -1, NO_LIQUIDITY",
        "10.05, 100, 0, -1,",
        "20, 100, 0, -1, NO_LIQUIDITY",
        "5.05, 100, 0, -1,",
        "0.05, 100, 0, -1, AMOUNT_TOO_SMALL",
        "5, 0, 0, -1, NO_LIQUIDITY",
        "6.50, 100, 60, -1, SIZE_LIMIT",
        "6.05, 100, 60, -1,",
        "20, 100, 60, -1, SIZE_LIMIT",
        "5.05, 100, 0, 0,",
        "20, 100, 60, 0, TIME_UP"
    })
    void aQuoteGivesItsOrdersReason(double dollars, int offered, int sizeLimit, int workMillis, Stop reason) {
        shard.change(new DeskChange.SetLimits("T", new Limits(sizeLimit, 0, 0, 0, 2_000, 500)));
        shard.a.asks(1_000, offered);
        Terms terms = new Terms(
                        Side.BUY,
                        Outcome.YES,
                        0,
                        9_900,
                        TimeInForce.IOC,
                        0,
                        OrderOptions.NONE.withWorkForMillis(workMillis))
                .withAmount(Math.round(dollars * 1_000_000))
                .checked();
        Quote quote = shard.leader.quote("T", "C", terms);
        int bought = (int) (quote.legs().stream().mapToLong(Quote.Leg::size).sum() / Sizes.ONE);

        long order = shard.submit(terms);
        if (bought > 0) {
            shard.a.asks(1_000, offered - bought);
            shard.a.reports(ChildState.FILLED, bought, fill("x", 1_000, bought, 0));
        }
        shard.waitMillis(6_000);

        Order ended = shard.order(order);
        assertThat(ended.status() == Status.FILLED ? null : ended.stop())
                .as("order")
                .isEqualTo(reason);
        assertThat(quote.shortfall()).as("quote").isEqualTo(reason);
    }

    @Test
    void aRestThatCouldBuyFractionsIsNotFilledWhenTheMarketRunsOut() {
        VenueTerms fractions = new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE).withSizeStep(1);
        shard = new TestShard(fractions, Outcome.YES);
        shard.a.asks(9_000, 1);
        long order = shard.submit(spend(1).withAmount(1_750_000));
        shard.a.asks(9_000, 0);
        shard.a.reports(ChildState.FILLED, 1, fill("x", 9_000, 1, 0));
        shard.waitMillis(6_000);

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, Order::spentMicros)
                .containsExactly(Status.CANCELLED, Stop.NO_LIQUIDITY, 900_000L);
    }

    @Test
    void aChildThatSweepsReservesItsDearestPriceForAllItsSize() {
        shard.a.asks(4_000, 30);
        shard.a.asks(5_000, 1_000);
        shard.submit(spend(20));

        assertThat(shard.a.child())
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(5_000, 40_00L);
    }

    @Test
    void anOrderForNoSpendsAtPricesOfNo() {
        shard.a.shows(true, 8_000, 1_000);
        shard.submit(new Terms(Side.BUY, Outcome.NO, 0, 9_900, TimeInForce.IOC, 0).withAmount(20_000_000));

        assertThat(shard.a.child())
                .extracting(VenueOrder::side, VenueOrder::sizeHundredths)
                .containsExactly(Side.SELL, 100_00L);
    }

    @Test
    void anUnansweredChildKeepsItsMoneyUnderANewLeaderAndTheLedgerAdmitsNoMore() {
        shard.a.asks(5_000, 1_000);
        long order = shard.submit(spend(20));
        shard.b.asks(1_000, 1_000);

        shard.newLeader();
        shard.waitMillis(500);

        assertThat(shard.b.orders).isEmpty();
        Intent one = new Intent(new Listing("B", "C", Outcome.YES), 1_000, 1_00, false, 0);
        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(order, one)))
                .hasMessageContaining("overspend");
    }

    @Test
    void aFeeThatFallsFreesNoMoneyOfAnUnansweredChild() {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        shard.a.asks(5_000, 1_000);
        long order = shard.submit(spend(520));
        assertThat(shard.a.child().sizeHundredths()).as("0.52 each").isEqualTo(1_000_00);

        shard.change(
                new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE))));
        shard.b.asks(1_000, 1_000);
        shard.newLeader();
        shard.waitMillis(500);

        assertThat(shard.b.orders).isEmpty();
        Intent one = new Intent(new Listing("B", "C", Outcome.YES), 1_000, 1_00, false, 0);
        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(order, one)))
                .hasMessageContaining("overspend");
    }

    @Test
    void aBustFreesNothing() {
        shard.a.asks(5_000, 20);
        long order = shard.submit(spend(20).with(spend(20).options().withWorkForMillis(1_000)));
        Execution first = fill("x", 5_000, 20, 0);
        shard.a.reports(ChildState.FILLED, 20, first);
        shard.a.reports(
                ChildState.FILLED, 20, ScriptedVenue.restated(first, new Restatement("b", true, shard.a.now())));
        assertThat(shard.order(order).netFilled()).isZero();

        shard.b.asks(5_000, 1_000);
        shard.waitMillis(100);

        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(20_00L);
    }

    @ParameterizedTest
    @CsvSource({"30, 0", "0, 30"})
    void aLimitOnSizeOrPositionBindsItsChildren(long orderSize, long position) {
        shard.change(new DeskChange.SetLimits("T", new Limits(orderSize, 0, 0, position, 2_000, 500)));
        shard.a.asks(5_000, 1_000);
        long order = shard.submit(spend(20));
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(30_00);
        Intent one = new Intent(new Listing("B", "C", Outcome.YES), 1_000, 1_00, false, 0);
        assertThatThrownBy(() -> shard.leader.propose(new Command.Route(order, one)))
                .hasMessageContaining("limit on size");

        shard.a.reports(ChildState.FILLED, 30, fill("x", 5_000, 30, 0));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop)
                .containsExactly(Status.CANCELLED, Stop.SIZE_LIMIT);
    }

    @Test
    void itIsCancelledWithWhatItBoughtIfTheMarketRunsOut() {
        shard.a.asks(5_000, 10);
        long order = shard.submit(spend(20));
        shard.a.asks(5_000, 0);
        shard.a.reports(ChildState.FILLED, 10, fill("x", 5_000, 10, 0));
        shard.waitMillis(6_000);

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, bought -> bought.terms().size())
                .containsExactly(Status.CANCELLED, Stop.NO_LIQUIDITY, 10_00L);
        ExecutionTally report = new ExecutionTally(ExecutionQuery.ofAll(ExecutionQuery.By.TRADER));
        report.add(shard.order(order), version -> null);
        assertThat(report.total().sum(Measure.ASKED))
                .as("the other $15 would have bought 15 at the limit")
                .isEqualTo(25_00);
    }

    @Test
    void anAmountThatBuysNothingIsCancelledAndSaysSo() {
        shard.a.asks(5_000, 10);
        long order = shard.submit(spend(1).withAmount(490_000));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, bought -> bought.terms().size())
                .containsExactly(Status.CANCELLED, Stop.AMOUNT_TOO_SMALL, 0L);
    }

    @Test
    void onlyAnImmediateBuyThatIsNoCloseMayHaveOne() {
        Terms buy = new Terms(Side.BUY, Outcome.YES, 0, 5_000, TimeInForce.IOC, 0);
        for (Terms other : List.of(
                new Terms(Side.SELL, Outcome.YES, 0, 5_000, TimeInForce.IOC, 0),
                new Terms(Side.BUY, Outcome.YES, 0, 5_000, TimeInForce.GTC, 0),
                buy.with(OrderOptions.NONE.withReduceOnly(true)))) {
            assertThatThrownBy(() -> other.withAmount(1_000_000).checked()).hasMessageContaining("amount");
        }
        assertThatThrownBy(() -> buy.withAmount(0)).hasMessageContaining("amount must be from 0.01");
        assertThatThrownBy(() -> buy.withAmount(9_000_000_000_000L).checked()).hasMessageContaining("would buy over");
    }

    private static Terms spend(long dollars) {
        return new Terms(Side.BUY, Outcome.YES, 0, 9_900, TimeInForce.IOC, 0)
                .withAmount(dollars * 1_000_000)
                .checked();
    }

    private static Execution fill(String id, int price, long size, long feeMicros) {
        return new Execution(id, price, Sizes.of(size), feeMicros);
    }
}
