package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An amendment costs an order only the children that it must. */
class AmendingTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(ints = {4_710, 4_750})
    void aNewLimitThatGivesTheSameChildLeavesItInItsPlace(int limit) {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        long order = shard.submit(on("A", terms(BUY, 100, 4_720, GTC)));
        shard.a.reports(WORKING, 0);

        shard.amend(order, new Amendment("r1", 0, limit));
        shard.waitMillis(2_000);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_500);
        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(order).terms().limit()).isEqualTo(limit);
        assertThat(shard.order(order).amending()).isNull();
    }

    @Test
    void aBolderAndLargerOrderMovesAtOnceAndRestsInOnePiece() {
        long order = shard.restOnA();

        shard.amend(order, new Amendment("r1", 300, 5_500));
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::price, VenueOrder::size)
                .containsExactly(tuple(5_200, 100L), tuple(5_500, 300L));
    }

    @Test
    void aChildOnAHaltedVenueDoesNotHoldUpTheSizeThatWasAdded() {
        long order = shard.restOnA();
        shard.market.feed("A").halt(true);
        shard.b.asks(5_300, 500);

        shard.amend(order, new Amendment("r1", 300, 5_500));

        assertThat(shard.b.orders)
                .extracting(VenueOrder::price, VenueOrder::size)
                .containsExactly(tuple(5_300, 200L));
    }

    @Test
    void aSmallerSizeCostsOnlyTheNewestChild() {
        long order = shard.restOnA();
        shard.amend(order, new Amendment("r1", 300, 0));
        shard.a.reports(WORKING, 0);

        shard.amend(order, new Amendment("r2", 100, 0));
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).extracting(VenueOrder::size).containsExactly(200L);
        assertThat(shard.order(order).terms().size()).isEqualTo(100);
    }

    @Test
    void theLedgerPutsNoTermsInForceThatAnOpenChildCouldBreak() {
        long first = shard.restOnA();
        long second = shard.restOnA();
        shard.amend(first, new Amendment("r1", 0, 5_100));
        shard.amend(second, new Amendment("r2", 99, 5_500));

        assertThat(shard.leader.propose(new Command.EnactAmendment(first))).isFalse();
        assertThat(shard.leader.propose(new Command.EnactAmendment(second))).isFalse();
    }

    @Test
    void amendmentsSpendNoneOfTheCapAndTheOneThatWouldPassTheirOwnBoundIsRefused() {
        long number = shard.submit(on("A", terms(BUY, 100, 5_000, GTC)));
        shard.a.reports(WORKING, 0);
        for (int i = 1; i <= 1_000; i++) {
            requote(number, "r" + i, 5_000 + i % 2 * 100);
        }
        Order order = shard.order(number);
        assertThat(order.status()).isEqualTo(Status.WORKING);
        assertThat(order.children()).hasSize(1_001);
        assertThat(order.childrenMax() - order.children().size()).isEqualTo(499);

        assertThatThrownBy(() -> requote(number, "up", 5_100)).hasMessageContaining("may be amended 1000 times");
        for (int i = 1; i <= 100; i++) {
            shard.amend(number, new Amendment("down" + i, 0, 5_000 - i));
        }
        assertThatThrownBy(() -> requote(number, "down", 4_000)).hasMessageContaining("cancel it and send a new one");
    }

    private void requote(long order, String id, int limit) {
        shard.amend(order, new Amendment(id, 0, limit));
        shard.a.reports(CANCELLED, 0);
        shard.a.reports(WORKING, 0);
        shard.waitMillis(2);
    }
}
