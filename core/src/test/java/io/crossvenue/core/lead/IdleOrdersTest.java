package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;

/** An order that only waits is not looked at, and whatever it waits for wakes it. */
class IdleOrdersTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void changesOutsideEveryLimitSetNoTimer() {
        shard.restOnA();
        shard.waitMillis(300);
        int alarms = shard.time.alarmsSet;

        for (int size = 1; size < 100; size++) {
            shard.b.asks(5_300, size);
        }

        assertThat(shard.time.alarmsSet).isEqualTo(alarms);
    }

    @Test
    void aPriceAtTheLimitWakesAnOrderThatHasLongSlept() {
        shard.restOnA();
        shard.waitMillis(900);

        shard.b.asks(5_200, 100);
        shard.waitMillis(1);

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void sizeThatAClaimHidIsOfferedOnceTheClaimHasGoneThoughNoBookChanges() {
        shard.b.asks(5_200, 100);
        shard.buy(IOC);
        shard.restOnA();
        shard.waitMillis(5);
        assertThat(shard.a.cancels).isEmpty();

        shard.b.reports(FILLED, 100, new Execution("x", 5_200, 100_00, 0));
        shard.b.feedCatchesUp();
        shard.waitMillis(260);

        assertThat(shard.a.cancels).contains(shard.a.child());
    }

    @Test
    void soIsSizeThatAppearedUnderAClaimWhileTheOrderSlept() {
        shard.b.asks(5_200, 100);
        shard.buy(IOC);
        shard.b.asks(5_200, 0);
        shard.restOnA();
        shard.waitMillis(300);
        shard.b.asks(5_200, 100);
        shard.waitMillis(5);
        assertThat(shard.a.cancels).isEmpty();

        shard.b.reports(FILLED, 100, new Execution("x", 5_200, 100_00, 0));
        shard.b.feedCatchesUp();
        shard.waitMillis(260);

        assertThat(shard.a.cancels).contains(shard.a.child());
    }

    @Test
    void aTakersRebateBringsAPricePastTheLimitWithinIt() {
        FeeSchedule rebate = new FeeSchedule(new FeeRates(0, 0, -10_000), FeeRates.FREE, 10_000, Rounding.UP);
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, rebate), Outcome.YES);
        shard.submit(on("A", terms(BUY, 100, 5_200, GTC)));
        shard.a.reports(WORKING, 0);
        shard.waitMillis(900);

        shard.a.asks(5_300, 100);
        shard.waitMillis(260);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_200, 5_300);
    }

    @Test
    void aReportThatWasHeldUpDoesNotPutOffTheQueryForALostFill() {
        shard.restOnA();
        shard.waitMillis(1_900);

        shard.a.reports(WORKING, 0);
        shard.waitMillis(400);

        assertThat(shard.a.queried).contains(shard.a.child().childId());
    }

    @Test
    void aLevelThatShowsLessThanAChildIsNoticedHoweverManyOtherLevelsHaveChanged() {
        shard.restOnA();
        for (int price = 1; price < 5_000; price++) {
            shard.a.shows(true, price, 0);
        }
        shard.submit(on("A", terms(BUY, 100, 4_500, GTC)));
        shard.a.reports(WORKING, 0);
        shard.waitMillis(1_500);

        shard.a.shows(true, 5_200, 100);
        assertThat(shard.events).doesNotContain(RoutingEvent.FILL_SUSPECTED_FROM_FEED);
        shard.a.shows(true, 5_200, 99);
        shard.a.shows(true, 4_500, 0);

        assertThat(shard.events)
                .filteredOn(RoutingEvent.FILL_SUSPECTED_FROM_FEED::equals)
                .hasSize(2);
    }

    @Test
    void anOrderThatSteppedAsideIsBackTheMomentThatItsTakerHasPassed() {
        shard.a.asks(5_500, 10_000);
        shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        VenueOrder resting = shard.a.child();
        shard.submit(terms(BUY, 5_000, 7_500, IOC));
        tell(shard.a, resting, CANCELLED, "");
        shard.waitMillis(20);

        shard.a.reports(FILLED, 5_000, new Execution("a", 5_500, 5_000_00, 0));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_400, 5_500, 5_400);
    }

    @Test
    void ordersBehindTheDesksOtherSideShareOneTimer() {
        shard.submit(on("A", terms(BUY, 100, 6_000, GTC)));
        shard.a.reports(WORKING, 0);
        for (int i = 0; i < 100; i++) {
            shard.submit(on("B", terms(SELL, 100, 4_000, GTC)));
            shard.b.reports(WORKING, 0);
        }
        shard.waitMillis(300);
        int alarms = shard.time.alarmsSet;

        shard.waitMillis(500);

        assertThat(shard.time.alarmsSet - alarms).isLessThan(20);
    }
}
