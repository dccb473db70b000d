package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each venue takes 100 messages a second. A's best bid is 0.40 and B's is 0.41, so a bid stands further ahead on A. */
class SpreadBookTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void show() {
        shard.change(new DeskChange.PutVenues(List.of(
                new VenueTerms("A", Finality.ORDERED, 100, 100, 0, Fees.FREE),
                new VenueTerms("B", Finality.ORDERED, 100, 100, 0, Fees.FREE))));
        shard.a.shows(true, 4_000, 100);
        shard.b.shows(true, 4_100, 100);
    }

    @Test
    void aBookBehindTheMarketIsSpreadSoThatNoVenueNeedsFarLongerToCancelIt() {
        bid(900, 3_000);

        assertThat(shard.a.orders.size() + shard.b.orders.size()).isEqualTo(900);
        assertThat(shard.b.orders.size()).isBetween(395, 450);
    }

    @Test
    void bidsThatLeadTheMarketStayOnTheirBestVenue() {
        bid(900, 4_500);

        assertThat(shard.a.orders).hasSize(900);
    }

    private void bid(int count, int price) {
        for (int i = 0; i < count; i++) {
            shard.waitMillis(30);
            long order = shard.submit(terms(Side.BUY, 10, price, TimeInForce.GTC));
            ScriptedVenue venue = shard.order(order).children().get(0).venue().equals("A") ? shard.a : shard.b;
            venue.reports(ChildState.WORKING, 0);
        }
    }
}
