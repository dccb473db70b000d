package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No reply from a venue leaves a child, or the size set aside for it, with nobody looking after it. */
class OddVenueTest {
    private final TestShard shard = new TestShard(Finality.NONE);

    @Test
    void oneAnswerFromTheDistantPastDoesNotEndAllAsking() {
        shard.a.asks(5_000, 200);
        shard.buy(TimeInForce.IOC);
        shard.a.says(new VenueReport.Found(
                shard.a.child().childId(),
                shard.a.now(),
                1,
                0,
                FILLED,
                100_00,
                List.of(fill("e1", 100)),
                Trouble.NONE,
                ""));

        long order = shard.buy(TimeInForce.IOC);
        shard.waitMillis(10_000);

        assertThat(shard.a.queries).isNotEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
    }

    @Test
    void aChildThatTurnsUpRestingAfterItsOrderEndedIsCancelled() {
        shard.b.drop();
        long order = shard.buy(TimeInForce.GTC);
        shard.cancel(order);
        shard.settle(order, false);
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);
        shard.a.cancels.clear();

        shard.a.reports(WORKING, 0);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
        assertThat(shard.ledger.alerts()).last().asString().contains("is live");
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void sizeClaimedForAMoveIsFreeAgainOnceTheChildHasFilledWhereItWas() {
        long order = shard.restOnA();
        String first = shard.a.child().childId();
        shard.amend(order, new Amendment("more", 200_00, 0));
        shard.a.reports(WORKING, 0);
        shard.b.asks(5_000, 100);
        shard.waitMillis(5);
        assertThat(shard.a.cancels).hasSize(1);

        shard.a.says(new VenueReport.Found(
                first, shard.a.now(), 0, shard.a.now(), FILLED, 100_00, List.of(fill("e1", 100)), Trouble.NONE, ""));
        shard.waitMillis(500);

        assertThat(shard.a.cancels).contains(shard.a.child());
    }
}
