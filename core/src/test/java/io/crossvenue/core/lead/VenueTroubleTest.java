package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standing order outlasts its venues' trouble, and says what holds it. */
class VenueTroubleTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final List<ScriptedVenue> venues = List.of(shard.a, shard.b);

    private int sent() {
        return shard.a.orders.size() + shard.b.orders.size();
    }

    private void rejectAllFor(long order, int seconds) {
        for (int millis = 0; millis < seconds * 1_000; millis += 10) {
            shard.order(order).children().stream()
                    .filter(child -> !child.state().ended())
                    .forEach(child -> {
                        ScriptedVenue venue = child.venue().equals("A") ? shard.a : shard.b;
                        venue.reports(REJECTED, 0);
                    });
            shard.waitMillis(10);
        }
    }

    @Test
    void nothingIsSentToVenuesThatSayTheyAreHalted() {
        venues.forEach(venue -> shard.market.feed(venue.name).halt(true));
        shard.a.asks(5_000, 100);
        long order = shard.buy(GTC);
        shard.waitMillis(120_000);
        assertThat(sent()).isZero();
        assertThat(List.of(shard.order(order).status(), shard.order(order).hold()))
                .containsExactly(Status.PAUSED, Hold.VENUES_HALTED);

        shard.market.feed("A").halt(false);
        shard.waitMillis(300);

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
        assertThat(shard.order(order).hold()).isNull();
    }

    @Test
    void healthNamesAHaltThatAVenuesFeedTellsOf() {
        shard.market.feed("A").halt(true);
        assertThat(health())
                .extracting(ShardHealth.Venue::whyStopped, ShardHealth.Venue::halted)
                .containsExactly(tuple("the venue has halted trading", true), tuple("", false));

        shard.market.feed("A").halt(false);
        assertThat(health()).extracting(ShardHealth.Venue::whyStopped).containsOnly("");
    }

    @Test
    void healthNamesAHaltThatOnlyRefusalsTellOfUntilTheVenueActsAgain() {
        shard.cancel(shard.restOnA());
        shard.a.says(new VenueReport.Unclear(shard.a.child().childId(), shard.a.now(), About.CANCEL, Trouble.HALTED));
        shard.waitMillis(1_000);
        shard.a.answers(WORKING, 0);
        assertThat(health().get(0).whyStopped()).isEqualTo("the venue has halted trading");

        shard.a.reports(CANCELLED, 0);
        assertThat(health().get(0).whyStopped()).isEmpty();
    }

    private List<ShardHealth.Venue> health() {
        return HealthCheck.of(shard.ledger, shard.leader, shard.market, 0, 0).venues();
    }

    @Test
    void rejectsAreTriedSlowlyAndNeverUseAnOrderUp() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 5)));
        venues.forEach(venue -> venue.asks(5_000, 60));
        long order = shard.buy(GTC);

        rejectAllFor(order, 120);
        int sent = sent();
        assertThat(sent).isBetween(30, 49);
        assertThat(Math.min(shard.a.orders.size(), shard.b.orders.size())).isGreaterThan(sent / 3);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.VENUES_REJECTING);

        for (int millis = 0; millis < 5_000 && sent() == sent; millis += 10) {
            shard.waitMillis(10);
        }
        (shard.order(order).children().get(sent).venue().equals("A") ? shard.a : shard.b)
                .reports(FILLED, 60, ScriptedVenue.fill("x", 60));

        assertThat(shard.order(order).filled()).isEqualTo(60_00);
        assertThat(shard.order(order).hold()).isNull();
    }

    @Test
    void childrenThatAVenueDropsDoNotCountAgainstTheCap() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 2)));
        long order = shard.restOnA();

        for (int i = 0; i < 10; i++) {
            shard.waitMillis(1_500);
            shard.a.reports(CANCELLED, 0);
            shard.a.reports(WORKING, 0);
        }

        assertThat(shard.a.orders).hasSize(11);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
    }

    @Test
    void anOrderOnASymbolThatNoVenueKnowsSaysSoAndRestsOnceOneListsIt() {
        venues.forEach(venue -> shard.market.feed(venue.name).reset(0, Book.State.AWAITED));
        long order = shard.buy(GTC);
        venues.forEach(venue -> shard.market.feed(venue.name).reset(0, Book.State.UNLISTED));
        shard.waitMillis(500);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.NOT_LISTED);

        shard.market.feed("B").reset(0, Book.State.OPEN);
        shard.waitMillis(1);

        assertThat(shard.b.orders).hasSize(1);
        assertThat(shard.order(order).hold()).isNull();
    }

    @Test
    void aLimitUnderEveryTickIsHeldUntilTheOrderIsCancelled() {
        long order = shard.submit(terms(BUY, 100, 50, GTC));
        shard.waitMillis(500);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.NO_PRICE);

        shard.cancel(order);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).hold()).isNull();
    }
}
