package io.crossvenue.core.lead;

import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Safety rules 2 and 4, beyond the numbered races. */
class SendOnceTest {
    @Test
    void aChildLeavesOnlyOnceItsEntryHasCommitted() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.logStalled = true;

        shard.buy(IOC);
        assertThat(shard.a.orders).isEmpty();
        shard.logStalled = false;
        shard.commit();
        shard.leader.gateway("A").committed(shard.a.child().childId());

        assertThat(shard.a.orders).hasSize(1);
    }

    @Test
    void aDeposedLeaderIgnoresItsSuccessorsChildOfTheSameId() {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.a.asks(5_000, 100);
        shard.logStalled = true;
        long order = shard.buy(IOC);
        Order proposed = shard.leader.ahead().orders().byNumber(order);
        long now = shard.a.now();

        shard.a.says(new VenueReport.Found(
                proposed.id() + "-1",
                now,
                0,
                now,
                ChildState.WORKING,
                372_00,
                List.of(),
                VenueReport.Trouble.NONE,
                ""));
        shard.waitMillis(500);

        assertThat(shard.leader.ahead().orders().byNumber(order)).isEqualTo(proposed);
        assertThat(shard.a.queries).isEmpty();
        assertThat(shard.events).contains(RoutingEvent.SUCCESSORS_CHILD_HEARD_OF);
    }

    @Test
    void aChildIsNeverWrittenOnALaterConnection() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.logStalled = true;
        long order = shard.buy(IOC);

        shard.a.drop();
        shard.a.logOn();
        shard.logStalled = false;
        shard.commit();

        assertThat(shard.order(order).children())
                .extracting(Child::state)
                .containsExactly(ChildState.ABANDONED, ChildState.PENDING);
        assertThat(shard.a.orders)
                .extracting(VenueOrder::childId)
                .containsExactly(shard.order(order).id() + "-2");
    }

    @Test
    void aDeadlineComesFromTheVenuesClockAndNotOurs() {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.time.skewMicros = -5_000_000;
        shard.a.asks(5_000, 100);

        shard.buy(IOC);

        assertThat(shard.a.child().lastEntryMicros() - shard.a.now()).isBetween(1L, 1_000_000L);
    }

    @Test
    void aSlowVenuesDeadlineEndsAtTheOrdersExpiry() {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.a.asks(5_000, 100_000);
        for (int i = 0; i < 4; i++) {
            shard.buy(IOC);
            shard.waitMillis(4_000);
            shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x" + i, 100));
        }
        long expireAt = shard.a.now() + 300_000;

        shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTD, expireAt));

        assertThat(shard.a.child().lastEntryMicros()).isEqualTo(expireAt);
    }

    @Test
    void notFoundNeverSettlesAChildThatWasAcknowledged() {
        TestShard shard = new TestShard(Finality.ORDERED);
        long order = shard.restOnA();

        shard.newLeader();
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);
        shard.waitMillis(1_500);

        assertThat(shard.order(order).free()).isZero();
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
    }

    @Test
    void anAnswerToTheLastLeadersQueryProvesNothing() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);
        shard.waitMillis(100);
        long oldQuery = shard.a.lastQuery();

        shard.newLeader();
        shard.a.doesNotFind(shard.a.child().childId(), oldQuery, 0);

        assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
    }

    @Test
    void anOperatorSettlesAChildThatAVenueWithoutFinalityNeverFinds() {
        TestShard shard = new TestShard(Finality.NONE);
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);
        shard.waitMillis(2_000);
        shard.a.asks(5_000, 0);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);

        shard.settle(order, false, ScriptedVenue.fill("x", 30));
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).filled()).isEqualTo(30_00);
        assertThat(shard.order(order).notes()).extracting(Note::by).containsExactly("ops");
    }

    @Test
    void aChildWrittenJustBeforeADropStaysReservedAndIsOnlyAskedAbout() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 1_000);
        long order = shard.buy(IOC);

        shard.a.drop();
        shard.waitMillis(500);
        shard.a.logOn();
        shard.commit();

        assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.a.queries).hasSize(1);
    }

    @Test
    void notFoundIsFinalOnlyAsOfATimeAfterTheDeadline() {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);
        VenueOrder child = shard.a.child();
        shard.waitMillis(2_000);
        long query = shard.a.lastQuery();

        shard.a.says(new VenueReport.NotFound(child.childId(), shard.a.now(), query, child.lastEntryMicros()));
        assertThat(shard.order(order).child(child.childId()).state()).isEqualTo(ChildState.PENDING);

        shard.a.says(new VenueReport.NotFound(child.childId(), shard.a.now(), query, child.lastEntryMicros() + 1));
        assertThat(shard.order(order).child(child.childId()).state()).isEqualTo(ChildState.LOST);
    }
}
