package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A's feed shows 100 at 0.49 that no child can trade with, and it is ahead of A's reports. */
class UntradeableOfferTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private int answered;

    @BeforeEach
    void offer() {
        shard.a.asks(4_900, 100);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "GTC"})
    void itHidesNoRealOfferOnAnotherVenue(TimeInForce timeInForce) {
        shard.b.asks(5_000, 1_000);

        shard.submit(terms(BUY, 100, 6_000, timeInForce));
        missFor(100);

        assertThat(shard.a.orders).hasSize(2);
        assertThat(shard.b.orders)
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(5_000, 100_00L));
    }

    @Test
    void norOneBehindIt() {
        shard.a.asks(5_000, 1_000);

        shard.submit(terms(BUY, 100, 6_000, IOC));
        missFor(100);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_900, 4_900, 5_000);
    }

    @Test
    void twoOfThemOnSlowVenuesDoNotTakeTurnsToHideARealOne() {
        shard.b.asks(4_900, 100);
        shard.b.asks(5_000, 100);
        long order = shard.submit(terms(BUY, 100, 6_000, IOC));

        for (int miss = 0; miss < 4; miss++) {
            shard.waitMillis(300);
            List.of(shard.a, shard.b).forEach(ScriptedVenue::feedCatchesUp);
            String venue = shard.order(order).children().get(miss).venue();
            (venue.equals("A") ? shard.a : shard.b).reports(CANCELLED, 0);
        }

        assertThat(shard.b.child().price()).isEqualTo(5_000);
    }

    @Test
    void theOrderDoesNotGoBackToItAfterAPartialFillElsewhere() {
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.submit(terms(BUY, 100, 6_000, IOC));
        missFor(100);

        shard.b.reports(CANCELLED, 14, ScriptedVenue.fill("x", 14));

        assertThat(shard.a.orders).hasSize(2);
        assertThat(shard.b.child().price()).isEqualTo(5_100);
    }

    @Test
    void missesAtPricesThatMovedHideNoneOfThemWhenTheyComeBack() {
        Terms terms = terms(BUY, 100, 6_000, IOC);
        shard.submit(terms.with(terms.options().withWorkForMillis(5_000)));
        for (int price = 4_900; price <= 5_000; price += 100) {
            shard.a.asks(price, 0);
            shard.a.asks(price + 100, price == 4_900 ? 100 : 0);
            shard.a.feedCatchesUp();
            shard.a.reports(CANCELLED, 0);
        }

        shard.a.asks(4_900, 100);
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_900, 5_000, 4_900);
    }

    @Test
    void anOrderThatFindsNothingElseSaysThatThereWasNoSize() {
        long order = shard.submit(terms(BUY, 100, 6_000, IOC));
        missFor(100);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.NO_LIQUIDITY);
    }

    @Test
    void aPatientOrderTriesItAboutOnceASecondAndTakesARealOfferAtOnce() {
        Terms terms = terms(BUY, 100, 6_000, IOC);
        shard.submit(terms.with(terms.options().withWorkForMillis(60_000)));
        missFor(5_000);
        int early = shard.a.orders.size();
        missFor(5_000);
        assertThat(shard.a.orders.size() - early).isBetween(4, 5);

        shard.b.asks(5_000, 1_000);
        missFor(10);

        assertThat(shard.b.orders).hasSize(1);
    }

    private void missFor(int millis) {
        for (int waited = 0; waited < millis; waited += 2) {
            shard.waitMillis(2);
            shard.a.feedCatchesUp();
            if (answered < shard.a.orders.size() && shard.a.child().price() == 4_900) {
                answered++;
                shard.a.reports(CANCELLED, 0);
            }
        }
    }
}
