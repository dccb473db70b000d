package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Venue A tells accounts apart, and B does not. Ann, a customer of the broker acme, bids 0.51 on A. */
class CustomersMeetTest {
    private static final VenueTerms A = new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE);

    private final TestShard shard = new TestShard(A.with(SelfTradeScope.ACCOUNT), Outcome.YES);
    private int submitted;
    private VenueOrder bid;

    @BeforeEach
    void annBids() {
        shard.a.guarantees = Guarantees.ALL.withAccountsApart(true);
        shard.change(new DeskChange.PutTraders(List.of(
                new Trader("acme", Role.BROKER, List.of(), Limits.UNSET),
                new Trader("zenith", Role.BROKER, List.of(), Limits.UNSET))));
        shard.a.shows(true, 5_000, 10);
        shard.b.shows(true, 3_000, 10);
        submit("acme", "ann", Side.BUY, 5_100, TimeInForce.GTC);
        bid = shard.a.child();
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.shows(true, 5_000, 0);
        shard.a.shows(true, 5_100, 100);
        shard.waitMillis(10);
        shard.a.feedCatchesUp();
        shard.b.feedCatchesUp();
        shard.waitMillis(10);
    }

    @Test
    void aCustomerRestsWhereOthersCanReachItAndItsChildNamesIt() {
        assertThat(shard.b.orders).isEmpty();
        assertThat(bid.account()).isEqualTo("acme/ann");
    }

    @ParameterizedTest
    @CsvSource({"acme, bob", "zenith, ann"})
    void anotherCustomerTakesTheBidAtTheVenue(String broker, String account) {
        submit(broker, account, Side.SELL, 4_400, TimeInForce.IOC);

        assertThat(shard.a.child())
                .extracting(VenueOrder::side, VenueOrder::price, VenueOrder::sizeHundredths, VenueOrder::account)
                .containsExactly(Side.SELL, 5_100, 100_00L, broker + "/" + account);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void soItDoesUnderANewLeader() {
        shard.newLeader();
        shard.a.answersEveryQuery();
        submit("acme", "bob", Side.SELL, 4_400, TimeInForce.IOC);

        assertThat(shard.a.child().account()).isEqualTo("acme/bob");
    }

    @ParameterizedTest
    @CsvSource({"acme, ann", "T, bob"})
    void neitherTheSameCustomerNorATraderTakesIt(String trader, String account) {
        long order = submit(trader, account, Side.SELL, 4_400, TimeInForce.IOC);
        shard.waitMillis(100);

        assertThat(shard.a.orders).containsExactly(bid);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.OWN_ORDER_AHEAD);
    }

    @ParameterizedTest
    @CsvSource({"acme, ann", "T, bob"})
    void eachOfThoseRestsShortOfItUntilItHasGone(String trader, String account) {
        long order = submit(trader, account, Side.SELL, 4_400, TimeInForce.GTC);
        ScriptedVenue venue = shard.b.orders.isEmpty() ? shard.a : shard.b;
        venue.reports(ChildState.WORKING, 0);
        shard.waitMillis(900);
        assertThat(venue.child().price()).isEqualTo(5_200);
        assertThat(venue.cancels).isEmpty();

        shard.a.shows(true, 5_100, 0);
        shard.a.tells(bid.childId(), ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(900);

        assertThat(venue.cancels)
                .extracting(VenueOrder::childId)
                .contains(shard.order(order).children().get(0).id());
    }

    @ParameterizedTest
    @CsvSource({"acme, ann", "T, bob"})
    void theBidStepsAsideForEitherIfItHidesOtherFirms(String trader, String account) {
        shard.a.shows(true, 5_000, 500);
        submit(trader, account, Side.SELL, 4_400, TimeInForce.IOC);
        assertThat(shard.a.cancels).containsExactly(bid);

        shard.a.tells(bid.childId(), ChildState.CANCELLED);

        assertThat(shard.a.child())
                .extracting(VenueOrder::side, VenueOrder::price)
                .containsExactly(Side.SELL, 5_000);
    }

    @Test
    void aVenueThatDoesNotBearItsTermsOutIsNotReliedOn() {
        shard.a.guarantees = Guarantees.ALL;
        submit("acme", "bob", Side.SELL, 4_400, TimeInForce.IOC);

        assertThat(shard.a.orders).containsExactly(bid);
    }

    @Test
    void norIsItPreferredForResting() {
        shard.a.tells(bid.childId(), ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.guarantees = Guarantees.ALL;
        submit("acme", "bob", Side.BUY, 5_100, TimeInForce.GTC);

        assertThat(shard.a.orders).containsExactly(bid);
        assertThat(shard.b.orders).hasSize(1);
    }

    @Test
    void norIsOneWhoseTermsHaveChanged() {
        shard.change(new DeskChange.PutVenues(List.of(A)));
        submit("acme", "bob", Side.SELL, 4_400, TimeInForce.IOC);

        assertThat(shard.a.orders).containsExactly(bid);
    }

    @Test
    void aCustomersBidHoldsBackNoStop() {
        Terms stop = new Terms(Side.SELL, Outcome.YES, 10_00, 2_000, TimeInForce.GTC, 0);
        long order = shard.submit(stop.with(OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(4_000))));
        shard.waitMillis(3_000);

        assertThat(shard.order(order).awaitsTrigger())
                .as("other firms bid only 0.30")
                .isFalse();
    }

    private long submit(String trader, String account, Side side, int limit, TimeInForce timeInForce) {
        Terms terms =
                new Terms(side, Outcome.YES, 100_00, limit, timeInForce, 0, OrderOptions.NONE.withAccount(account));
        long number = shard.leader
                .submit(new OrderKey(trader, "C", "c" + ++submitted), terms, TestShard.NEW)
                .number();
        shard.commit();
        return number;
    }
}
