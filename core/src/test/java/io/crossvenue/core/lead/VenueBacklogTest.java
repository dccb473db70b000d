package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A venue with no message limit is still sent no more at once than its connection can hold. */
class VenueBacklogTest {
    private static final int MANY = 3_000;

    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);

    @BeforeEach
    void leaveOnlyA() {
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 1_000_000, 0)));
    }

    @Test
    void manyCancelsLeaveInTurnsAndNoFasterThanTheyAreAnswered() {
        restMany();

        cancelAll();
        assertThat(shard.a.cancels).hasSize(1_000);

        shard.waitMillis(90);
        assertThat(shard.a.cancels).hasSize(2_000);
        assertThat(shard.a.queries).hasSizeBetween(2_000, 2_050);

        List.copyOf(shard.a.cancels).forEach(child -> shard.a.tells(child.childId(), ChildState.CANCELLED));
        shard.waitMillis(5);
        assertThat(shard.a.cancels).hasSize(MANY).doesNotHaveDuplicates();
    }

    @Test
    void aLogonRepeatsCancelsInTheSameWayAndAsksBeforeTheyHaveAllLeft() {
        restMany();
        cancelAll();
        shard.waitMillis(90);
        shard.a.drop();
        shard.a.cancels.clear();
        shard.a.queries.clear();

        shard.a.logOn();
        assertThat(shard.a.cancels.size() + shard.a.queries.size()).isEqualTo(1_000);

        shard.waitMillis(90);
        assertThat(shard.a.cancels).hasSize(2_000);
        assertThat(shard.a.queries).hasSizeBetween(2_000, 2_050);
    }

    @Test
    void anAnswerToAQueryStandsInForALostAnswerToACancel() {
        restMany();
        cancelAll();
        shard.waitMillis(90);

        shard.a.doesNotFind(shard.a.cancels.get(0).childId(), shard.a.lastQuery(), 0);
        shard.waitMillis(5);

        assertThat(shard.a.cancels).hasSize(2_001);
    }

    @Test
    void aSlowCommitReleasesOnlySoManyChildrenAtOnce() {
        shard.logStalled = true;
        IntStream.range(0, 4_100).forEach(i -> shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC)));

        shard.logStalled = false;
        shard.commit();
        assertThat(shard.a.orders).hasSize(4_000);

        shard.a.orders.stream().map(VenueOrder::childId).toList().forEach(id -> shard.a.tells(id, ChildState.WORKING));
        shard.waitMillis(300);
        assertThat(shard.a.orders).hasSize(4_100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void queriesForASilentVenueSleepAndTheirOrdersStillShowAsPaused(boolean loggedOn) {
        List<Long> orders = IntStream.range(0, MANY)
                .mapToObj(i -> shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC)))
                .toList();
        if (!loggedOn) {
            shard.a.drop();
        }

        shard.waitMillis(1_500);
        assertThat(orders).allMatch(order -> shard.order(order).status() == Status.PAUSED);

        shard.time.alarmsSet = 0;
        shard.waitMillis(2_000);
        assertThat(shard.time.alarmsSet).isLessThan(MANY);
    }

    @Test
    void aQueryThatHasSleptIsRepeatedAsSoonAsAnyOther() {
        restMany();
        shard.a.drop();
        cancelAll();
        shard.waitMillis(1_100);
        shard.a.logOn();

        // Only the last child is left, whose query has had to wait for its turn.
        shard.a.orders.subList(0, MANY - 1).forEach(child -> shard.a.tells(child.childId(), ChildState.CANCELLED));
        shard.waitMillis(20);

        assertThat(shard.leader.gateway("A").asked(shard.a.child().childId())).isGreaterThan(1);
    }

    private void restMany() {
        IntStream.range(0, MANY).forEach(i -> rest());
        shard.waitMillis(10);
    }

    private long rest() {
        long order = shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC));
        shard.a.reports(ChildState.WORKING, 0);
        return order;
    }

    /** In one entry, which a kill switch with its own pace would not do. */
    private void cancelAll() {
        shard.ledger
                .orders()
                .open()
                .forEach(order -> shard.leader.propose(new OrderEdit.StopOrder(order.number(), Stop.TRADER, "T")));
        for (int turn = 0; turn < MANY / Decisions.PER_TURN; turn++) {
            shard.leader.decide();
        }
        shard.commit();
    }
}
