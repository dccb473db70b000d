package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An operator has settled lost children, and the leader goes on asking about them. The venue can never rule one out. */
class SettledChildrensQueriesTest {
    private TestShard shard;
    private int answered;

    @Test
    void theyLeaveMostQueriesToTheChildrenOfOpenOrders() {
        List<String> settled = settleLostChildren(20, 2);
        for (int i = 0; i < 14; i++) {
            loseChild();
        }
        List<String> open =
                childIds().stream().filter(id -> !settled.contains(id)).toList();
        shard.a.queried.clear();

        shard.newLeader();
        shard.waitMillis(15_000);

        assertThat(shard.a.queried.subList(0, open.size() + 4))
                .containsAll(open)
                .containsAnyElementsOf(settled);
    }

    @Test
    void aChildThatItsVenueHasDeniedIsStillAskedAbout() {
        settleLostChildren(20, 2);
        loseChild();
        String lost = shard.a.child().childId();
        shard.newLeader();
        denyEveryChildFor(10_000);
        int before = shard.a.queried.size();

        denyEveryChildFor(10_000);

        assertThat(shard.a.queried.subList(before, shard.a.queried.size())).contains(lost);
    }

    @Test
    void theirAnswersCountSoThatTheVenueDoesNotSeemToHaveStoppedReading() {
        List<String> settled = settleLostChildren(40, 1_000);
        shard.newLeader();
        denyEveryChildFor(3_000);
        int before = shard.a.queried.size();

        denyEveryChildFor(1_000);

        assertThat(shard.a.queried.subList(before, shard.a.queried.size())).containsAll(settled);
    }

    private List<String> settleLostChildren(int count, int queriesPerSec) {
        shard = new TestShard(new VenueTerms("A", Finality.NONE, 100, 1_000, queriesPerSec, Fees.FREE), Outcome.YES);
        shard.a.guarantees = Guarantees.ALL.withoutLists();
        shard.newLeader();
        for (int i = 0; i < count; i++) {
            long order = loseChild();
            shard.a.drop();
            shard.waitMillis(6_000);
            assertThat(shard.settle(order, false)).containsExactly(Optional.empty());
            shard.a.logOn();
        }
        return childIds();
    }

    private long loseChild() {
        int before = shard.a.orders.size();
        long order = shard.submit(on("A", terms(Side.BUY, 1_000, 3_000, TimeInForce.GTC)));
        assertThat(shard.a.orders).hasSize(before + 1);
        return order;
    }

    private List<String> childIds() {
        return shard.a.orders.stream().map(VenueOrder::childId).toList();
    }

    private void denyEveryChildFor(int millis) {
        for (int waited = 0; waited < millis; waited += 10) {
            for (; answered < shard.a.queries.size(); answered++) {
                shard.a.doesNotFind(shard.a.queried.get(answered), shard.a.queries.get(answered), 0);
            }
            shard.waitMillis(10);
        }
    }
}
