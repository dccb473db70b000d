package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A is the cheaper venue, takes 5 queries a second, and has just lost 80 children. */
class WaitingQueriesTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.NONE, 100, 3_000, 5, Fees.FREE), Outcome.YES);

    @BeforeEach
    void loseABurst() {
        shard.a.asks(5_500, 100_000);
        shard.b.asks(6_000, 100_000);
        for (int i = 0; i < 80; i++) {
            buy();
        }
        waitMillis(200);
        shard.a.orders.clear();
    }

    @Test
    void itGetsEveryChildAtOnceWhileItAnswersThem() {
        for (int i = 1; i <= 200; i++) {
            buy();
            assertThat(shard.a.orders).hasSize(i);
            shard.a.reports(ChildState.FILLED, 1, ScriptedVenue.fill("x" + i, 1));
        }

        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void whileItLosesThemTooItGetsFewerThanItsQueriesCanSettle() {
        buyFor(2_000);
        shard.a.orders.clear();

        buyFor(4_000);

        assertThat(shard.a.orders).hasSizeBetween(4, 5);
    }

    private void buyFor(long millis) {
        for (int ms = 0; ms < millis; ms += 100) {
            buy();
            waitMillis(100);
        }
    }

    private void buy() {
        shard.submit(terms(Side.BUY, 1, 6_000, TimeInForce.IOC));
    }

    /** The venue answers its queries, so it is never silent. */
    private void waitMillis(long millis) {
        shard.waitMillis(millis);
        shard.a.doesNotFind(shard.a.queried.get(shard.a.queried.size() - 1), shard.a.lastQuery(), 0);
    }
}
