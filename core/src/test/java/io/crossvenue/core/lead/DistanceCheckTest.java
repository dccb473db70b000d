package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.TakingLimits;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The limit on distance is 0.05, and the market is at 0.38 to 0.40 in the prices of the order's side. */
class DistanceCheckTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    private enum Trouble {
        SILENT_FEED,
        SILENT_FEED_BESIDE_A_DEAR_VENUE,
        EMPTIED,
        EMPTIED_AND_ONLY_EVER_ONE_SIDED,
        HALTED_BESIDE_AN_EMPTY_VENUE,
        EMPTY_SINCE_THIS_ROUTER_STARTED
    }

    DistanceCheckTest() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 0, 0)));
    }

    @ParameterizedTest
    @EnumSource(Trouble.class)
    void theLastPriceCountsForQuotesOrdersAndAmendments(Trouble trouble) {
        for (Side side : Side.values()) {
            for (Outcome outcome : Outcome.values()) {
                new DistanceCheckTest().check(trouble, side, outcome);
            }
        }
    }

    private void check(Trouble trouble, Side side, Outcome outcome) {
        boolean buysYes = outcome.side(side, Outcome.YES) == Side.BUY;
        IntUnaryOperator yes = cost -> buysYes ? cost : Dollars.ONE - cost;
        IntFunction<Terms> reaching = cost ->
                new Terms(side, outcome, 10_00, Outcome.YES.price(yes.applyAsInt(cost), outcome), TimeInForce.GTC, 0);
        shard.a.shows(buysYes, yes.applyAsInt(3_800), 100);
        if (trouble != Trouble.EMPTIED_AND_ONLY_EVER_ONE_SIDED) {
            shard.a.shows(!buysYes, yes.applyAsInt(4_000), 100);
        }
        long resting = shard.submit(reaching.apply(1_000));
        switch (trouble) {
            case SILENT_FEED -> shard.market.feed("A").reset(0, Book.State.AWAITED);
            case SILENT_FEED_BESIDE_A_DEAR_VENUE -> {
                shard.market.feed("A").reset(0, Book.State.AWAITED);
                shard.b.shows(!buysYes, yes.applyAsInt(9_000), 100);
            }
            case EMPTIED, EMPTIED_AND_ONLY_EVER_ONE_SIDED -> {
                shard.a.shows(buysYes, yes.applyAsInt(3_800), 0);
                shard.a.shows(!buysYes, yes.applyAsInt(4_000), 0);
            }
            case HALTED_BESIDE_AN_EMPTY_VENUE -> shard.market.feed("A").halt(true);
            case EMPTY_SINCE_THIS_ROUTER_STARTED -> {
                shard.waitMillis(1_000);
                shard.restartOnEmptyBooks();
            }
        }

        MergedBook.Market stated = shard.leader
                .copyBooks("C", 0)
                .merged(outcome, 1, new TakingLimits())
                .market();
        int boldest = side == Side.BUY ? stated.toBuy() + 500 : stated.toSell() - 500;
        Terms far = reaching.apply(9_000);
        quote(far.with(10_00, boldest));
        assertThatThrownBy(() -> quote(far.with(10_00, boldest + (int) side.cost(1))))
                .hasMessageContaining("further than 0.05");
        assertThatThrownBy(() -> quote(far)).hasMessageContaining("further than 0.05");
        assertThatThrownBy(() -> shard.submit(far)).hasMessageContaining("further than 0.05");
        assertThatThrownBy(() -> shard.amend(resting, new Amendment("a", 0, far.limit())))
                .hasMessageContaining("further than 0.05");
        assertThat(shard.order(shard.submit(reaching.apply(4_300)))).isNotNull();
    }

    @Test
    void aStandbyDoesNotStateTheDesksOwnBidAsTheMarket() {
        shard.a.shows(true, 3_000, 100);
        shard.a.asks(6_000, 100);
        long bid = shard.submit(new Terms(Side.BUY, Outcome.YES, 10_00, 4_300, TimeInForce.GTC, 0));
        shard.b.reports(ChildState.WORKING, 0);
        shard.b.shows(true, 4_300, 10);

        shard.amend(bid, new Amendment("lower", 0, 4_200));

        assertThat(shard.standby
                        .copyBooks("C", 0)
                        .merged(Outcome.YES, 1, new TakingLimits())
                        .market())
                .isEqualTo(new MergedBook.Market(6_000, 3_000));
    }

    @Test
    void theLoggedPriceFollowsTheMarket() {
        shard.a.asks(4_000, 100);
        shard.waitMillis(1_000);
        shard.a.asks(2_000, 100);
        shard.waitMillis(10_000);
        shard.restartOnEmptyBooks();

        assertThatThrownBy(() -> shard.submit(buy(10, 4_000))).hasMessageContaining("from the market at 0.20");
    }

    @ParameterizedTest
    @CsvSource({"OTHER, YES, C, false", "C.A, NO, C, false", "OTHER, YES, OTHER, false", "C.A, YES, OTHER, true"})
    void theLoggedPriceCountsWhileAListingThatShowedItIsLeft(
            String onA, Outcome listedOnA, String onB, boolean counts) {
        shard.a.asks(4_000, 100);
        shard.waitMillis(1_000);
        List<Listing> listings = List.of(new Listing("A", onA, listedOnA), new Listing("B", onB, Outcome.YES));
        shard.change(new DeskChange.PutContracts(List.of(new Contract("C", "", listings))));
        shard.restartOnEmptyBooks();

        Throwable refusal = catchThrowable(() -> shard.submit(buy(10, 9_000)));

        if (counts) {
            assertThat(refusal).hasMessageContaining("from the market at 0.40");
        } else {
            assertThat(refusal).isNull();
        }
    }

    @Test
    void aNewSymbolsFirstPriceIsLoggedWithinASecond() {
        shard.a.asks(4_000, 100);
        shard.waitMillis(1_000);
        shard.change(new DeskChange.PutContracts(List.of(new Contract(
                "C", "", List.of(new Listing("A", "OTHER", Outcome.YES), new Listing("B", "C", Outcome.YES))))));
        shard.restartOnEmptyBooks();
        shard.a.asks(2_000, 100);
        shard.waitMillis(1_000);
        shard.restartOnEmptyBooks();

        assertThatThrownBy(() -> shard.submit(buy(10, 4_000))).hasMessageContaining("from the market at 0.20");
    }

    @Test
    void aSilentFeedsOfferIsDroppedOnceTheMarketHasMovedPastIt() {
        shard.a.asks(4_000, 100);
        shard.market.feed("A").reset(0, Book.State.AWAITED);
        shard.b.shows(true, 5_800, 100);
        shard.b.asks(6_000, 100);

        assertThat(shard.order(shard.submit(buy(10, 6_500)))).isNotNull();
    }

    @Test
    void aMarketThatWasNeverQuotedTakesAFirstOrderButOneThatIsUnknownDoesNot() {
        assertThat(shard.order(shard.submit(buy(10, 9_900)))).isNotNull();

        shard.change(new DeskChange.PutContracts(List.of(new Contract("NEW", "", List.of()))));
        shard.market.follow(shard.ledger.desk());
        assertThatThrownBy(() -> shard.leader.submit(new OrderKey("T", "NEW", "o"), buy(10, 9_900), TestShard.NEW))
                .hasMessageContaining("needs a price");
    }

    @Test
    void aLargerSizeIsCheckedAndASmallerOneIsNot() {
        shard.a.asks(6_000, 100);
        long order = shard.submit(buy(100, 4_700));
        shard.a.asks(2_000, 100);

        assertThatThrownBy(() -> shard.amend(order, new Amendment("more", 10_000_00, 0)))
                .hasMessageContaining("further than 0.05");
        shard.amend(order, new Amendment("less", 50_00, 4_700));
        assertThat(shard.order(order).amendmentCount()).isEqualTo(1);
    }

    @Test
    void aQuoteOfAClosedContractIsRefusedLikeItsOrder() {
        shard.market.feed("A").reset(0, Book.State.CLOSED);
        shard.market.feed("B").reset(0, Book.State.CLOSED);

        assertThatThrownBy(() -> quote(buy(10, 5_000))).hasMessageContaining("is closed");
    }

    private void quote(Terms terms) {
        shard.leader.requireAllowed(new OrderKey("T", "C", ""), terms, Holding.NONE);
    }

    private static Terms buy(long size, int limit) {
        return new Terms(Side.BUY, Outcome.YES, Sizes.of(size), limit, TimeInForce.GTC, 0);
    }
}
