package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.MessageCosts;
import org.junit.jupiter.api.Test;

/** The venue's limit allows one query or one page in two seconds, so whatever goes first could take it all. */
class FewQueriesTest {
    private static final long QUERY_MILLIS = 2_100;

    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.NONE, 100, 1_000, 1, Fees.FREE), Outcome.YES);
    private final ScriptedVenue venue = shard.a;

    @Test
    void listsThatAreNeverAnsweredLeaveEveryOtherQueryToAWaitingOrder() {
        logOn(Guarantees.ALL);
        rest();
        rest();
        long order = rest();
        logOn(Guarantees.ALL);
        shard.waitMillis(400);
        venue.queried.clear();

        shard.cancel(order);
        shard.waitMillis(10 * QUERY_MILLIS);

        assertThat(venue.queried).filteredOn(venue.child().childId()::equals).hasSizeGreaterThanOrEqualTo(5);
        assertThat(venue.pageRequests).isNotEmpty();
    }

    @Test
    void noQueryIsSpentOnCorrectionsWhereTheVenueListsNone() {
        logOn(Guarantees.ALL.withoutLists());
        loseChildren(20);

        shard.waitMillis(21 * QUERY_MILLIS);

        assertThat(venue.orders).allMatch(child -> venue.queried.contains(child.childId()));
    }

    @Test
    void aChildThatTheVenueHasDoesNotWaitBehindLostOnes() {
        logOn(Guarantees.ALL.withoutLists());
        long order = rest();
        String child = venue.child().childId();
        loseChildren(20);
        shard.waitMillis(1_000);
        venue.queried.clear();

        shard.cancel(order);
        shard.waitMillis(2 * QUERY_MILLIS);

        assertThat(venue.queried).contains(child);
    }

    private void logOn(Guarantees guarantees) {
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        venue.guarantees = guarantees;
        venue.costs = new MessageCosts(0.2, 0, 2);
        venue.drop();
        venue.logOn();
    }

    private long rest() {
        long order = shard.submit(terms(Side.BUY, 10, 3_000, TimeInForce.GTC));
        venue.reports(ChildState.WORKING, 0);
        return order;
    }

    private void loseChildren(int count) {
        int before = venue.orders.size();
        for (int i = 0; i < count; i++) {
            shard.submit(terms(Side.BUY, 10, 3_000, TimeInForce.GTC));
        }
        assertThat(venue.orders).hasSize(before + count);
    }
}
