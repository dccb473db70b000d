package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import org.junit.jupiter.api.Test;

/** An order that stops short, or cannot work, gives the true cause. */
class ReasonsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final Terms buy = terms(BUY, 10, 5_500, IOC);

    private void assertQuoteAndOrderSay(Terms terms, Stop why) {
        assertThat(PassedOver.shortfall(
                        shard.leader.quote("T", "C", terms).arrival().passedOver()))
                .isEqualTo(why);
        assertThat(shard.order(shard.submit(terms)).stop()).isEqualTo(why);
    }

    @Test
    void sizeBehindAColleaguesQuote() {
        shard.submit(on("A", terms(SELL, 10_000, 5_500, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_500, 15_000);

        assertQuoteAndOrderSay(buy, Stop.OWN_ORDER_AHEAD);
    }

    @Test
    void sizeThatIsAColleaguesQuote() {
        shard.submit(on("A", terms(SELL, 5_000, 5_500, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_500, 5_000);
        shard.a.feedCatchesUp();

        assertQuoteAndOrderSay(buy, Stop.OWN_ORDER_AHEAD);
    }

    @Test
    void deeperSizeThatRoundingRulesOut() {
        shard.market.feed("A").publish(0, new ListingTerms(0, 0, Fees.KALSHI));
        shard.a.asks(4_800, 10);
        shard.a.asks(5_000, 1_000);

        assertQuoteAndOrderSayAfterTen(terms(BUY, 100, 5_175, IOC), Stop.LISTING_TERMS);
    }

    @Test
    void deeperSizeThatIsAColleaguesQuote() {
        shard.submit(on("A", terms(SELL, 5_000, 5_500, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(4_800, 10);
        shard.a.asks(5_500, 5_000);
        shard.a.feedCatchesUp();

        assertQuoteAndOrderSayAfterTen(terms(BUY, 100, 5_500, IOC), Stop.OWN_ORDER_AHEAD);
    }

    @Test
    void claimedSizeIsNamedOnAVenueThatIsUsedAllTheSame() {
        shard.a.asks(5_000, 10);
        shard.a.asks(5_100, 1_000);
        shard.submit(buy);

        assertThat(shard.leader.quote("T", "C", buy).arrival().passedOver())
                .containsExactly(new PassedOver("A", 5_000, 10_00, PassedOver.Why.CLAIMED));
    }

    @Test
    void everyLevelWithinTheLimitCountsAsPassedOver() {
        shard.a.asks(5_400, 5);
        shard.b.asks(5_000, 10);
        shard.b.asks(5_100, 5_000);
        shard.b.asks(5_600, 70);

        assertThat(shard.leader.quote("T", "C", on("A", buy)).arrival().passedOver())
                .containsExactly(new PassedOver("B", 5_000, 5_010_00, PassedOver.Why.NOT_CHOSEN));
    }

    @Test
    void claimsOnSeveralLevelsAddUp() {
        shard.a.asks(5_000, 4);
        shard.a.asks(5_100, 6);
        shard.a.asks(5_200, 1_000);
        shard.submit(buy);

        assertThat(shard.leader.quote("T", "C", buy).arrival().passedOver())
                .containsExactly(new PassedOver("A", 5_000, 10_00, PassedOver.Why.CLAIMED));
    }

    private void assertQuoteAndOrderSayAfterTen(Terms terms, Stop why) {
        assertThat(PassedOver.shortfall(
                        shard.leader.quote("T", "C", terms).arrival().passedOver()))
                .isEqualTo(why);
        long order = shard.submit(terms);
        shard.waitMillis(5);
        shard.a.reports(FILLED, 10, new Execution("x", 4_800, 10_00, 0));
        assertThat(shard.order(order).stop()).isEqualTo(why);
    }

    @Test
    void sizeOnAVenueThatWasLeftOutOrIsHaltedOrSwitchedOff() {
        shard.a.asks(5_600, 5_000);
        assertQuoteAndOrderSay(buy, Stop.NO_LIQUIDITY);
        shard.b.asks(5_000, 5_000);
        assertQuoteAndOrderSay(on("A", buy), Stop.VENUES_LEFT_OUT);
        shard.market.feed("B").halt(true);
        assertQuoteAndOrderSay(buy, Stop.VENUES_HALTED);
        assertQuoteAndOrderSay(on("B", buy), Stop.VENUES_HALTED);
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "B"), true));
        assertQuoteAndOrderSay(buy, Stop.VENUE_UNAVAILABLE);
    }

    @Test
    void anOrderEndsWhenItsOwnVenuesCloseTheContract() {
        Terms onlyA = on("A", terms(BUY, 100, 5_000, GTC));
        long order = shard.submit(onlyA);
        shard.a.reports(WORKING, 0);

        shard.market.feed("A").reset(0, Book.State.CLOSED);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.CONTRACT_CLOSED);
        assertThatThrownBy(() -> shard.submit(onlyA)).hasMessage("contract C is closed on the chosen venues");
    }

    @Test
    void aHaltIsNamedWhileAChildRestsThereAndWhileItsCancelWaits() {
        long order = shard.restOnA();
        shard.market.feed("A").halt(true);
        shard.commit();
        assertThat(shard.order(order).hold()).isEqualTo(Hold.ON_HALTED_VENUE);
        shard.market.feed("A").halt(false);
        shard.commit();
        assertThat(shard.order(order).hold()).isNull();

        shard.market.feed("A").halt(true);
        shard.cancel(order);
        shard.waitMillis(3_000);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.CANCEL_AWAITS_HALTED_VENUE);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).hold()).isNull();
    }

    @Test
    void childrenThatEndOneByOneAtTheCapRaiseOneAlert() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 2)));
        shard.a.asks(5_000, 50);
        shard.b.asks(5_000, 50);
        long order = shard.buy(GTC);
        shard.a.reports(CANCELLED, 0);
        shard.b.reports(CANCELLED, 0);
        shard.waitMillis(2_000);

        assertThat(shard.order(order).hold()).isEqualTo(Hold.CHILD_CAP);
        assertThat(shard.ledger.alerts()).hasSize(1);
    }

    @Test
    void aStandingOrderThatKeepsFindingALittleSizeIsNotPausedForIt() {
        shard.a.asks(5_000, 10);
        long order = shard.submit(terms(BUY, 10_000, 5_000, GTC));
        for (int refill = 0; refill < 600; refill++) {
            ScriptedVenue taken = refill % 2 == 0 ? shard.a : shard.b;
            (refill % 2 == 0 ? shard.b : shard.a).asks(5_000, 10);
            shard.waitMillis(30);
            assertThat(taken.child().sizeHundredths()).isEqualTo(10_00);
            taken.reports(FILLED, 10, ScriptedVenue.fill("x" + refill, 10));
            taken.asks(5_000, 0);
            taken.feedCatchesUp();
        }

        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
        assertThat(shard.order(order).filled()).isEqualTo(6_000_00);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void anOrderAtItsCapSaysSoAndAlertsOnceAndAnAmendmentGetsItResting() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 1)));
        shard.a.asks(5_000, 100);
        long order = shard.buy(GTC);
        shard.a.reports(CANCELLED, 0);
        shard.waitMillis(2_000);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.CHILD_CAP);
        assertThat(shard.ledger.alerts())
                .extracting(Note::text)
                .singleElement()
                .asString()
                .contains(shard.order(order).id(), "cap of 1 children");

        shard.amend(order, new Amendment("r1", 0, 4_000));

        assertThat(shard.order(order).children()).hasSize(2);
        assertThat(shard.order(order).hold()).isNull();
    }
}
