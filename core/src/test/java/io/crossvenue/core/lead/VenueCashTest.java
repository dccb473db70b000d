package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VenueCashTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void offerMoreCheaplyOnA() {
        shard.a.asks(4_000, 500);
        shard.b.asks(5_000, 500);
    }

    @Test
    void aVenueGetsOnlyWhatItsCashCoversBesideTheChildrenUnderWay() {
        fund("A", 10);

        long first = shard.buy(TimeInForce.IOC);
        long second = shard.buy(TimeInForce.IOC);
        shard.waitMillis(1);

        assertThat(sent(first)).containsExactlyInAnyOrder("A 25", "B 75");
        assertThat(sent(second)).containsExactly("B 100");
        assertThat(shard.order(first).arrival().passedOver())
                .extracting(PassedOver::why)
                .containsExactly(PassedOver.Why.NO_FUNDS);
        assertThat(shard.ledger.alerts())
                .singleElement()
                .matches(alert -> alert.text().contains("too little cash"));
    }

    @Test
    void closingAColleaguesPositionNeedsNoCash() {
        shard.change(
                new DeskChange.Adjust(List.of(new Adjustment("a", "U", "C", "A", -100_00, 5_000, 0, "", "ops", 0))));
        fund("A", 0);

        assertThat(sent(shard.buy(TimeInForce.IOC))).containsExactly("A 100");
    }

    @Test
    void anOrderThatNoVenueCanPayForSaysSoAndAStandingOneGoesOnOnceThereIsCash() {
        fund("A", 0);
        fund("B", 0);

        assertThat(shard.order(shard.buy(TimeInForce.IOC)).stop()).isEqualTo(Stop.NO_FUNDS);
        long standing = shard.buy(TimeInForce.GTC);
        shard.waitMillis(600);
        assertThat(shard.order(standing).hold()).isEqualTo(Hold.NO_FUNDS);
        fund("A", 40);
        shard.waitMillis(600);

        assertThat(sent(standing)).containsExactly("A 100");
    }

    @Test
    void aRejectForNoFundsHalvesWhatAVenueWithNoBalanceIsSent() {
        long order = shard.buy(TimeInForce.IOC);
        long now = shard.time.wallMicros();

        shard.a.says(new VenueReport.Found(
                shard.a.child().childId(),
                now,
                0,
                now,
                ChildState.REJECTED,
                0,
                List.of(),
                VenueReport.Trouble.NONE,
                VenueReport.Found.NO_FUNDS));

        assertThat(sent(order)).containsExactlyInAnyOrder("A 100", "A 50", "B 50");
    }

    private void fund(String venue, long dollars) {
        shard.leader.gateway(venue).funds().report(dollars * 1_000_000, dollars * 1_000_000);
    }

    private List<String> sent(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.venue() + " " + Sizes.text(child.intent().size()))
                .toList();
    }
}
