package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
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
    void aKillSwitchsCancelsLeaveInTurns() {
        restMany();

        kill();
        assertThat(shard.a.cancels).hasSize(1_000);

        shard.waitMillis(10);
        assertThat(shard.a.cancels).hasSize(MANY).doesNotHaveDuplicates();
    }

    @Test
    void whatALogonRepeatsLeavesInTurns() {
        restMany();
        shard.a.drop();
        kill();

        shard.a.logOn();
        assertThat(shard.a.cancels.size() + shard.a.queries.size()).isEqualTo(1_000);

        shard.waitMillis(25);
        assertThat(shard.a.cancels).hasSize(MANY);
        assertThat(shard.a.queries).hasSize(MANY);
    }

    @Test
    void nothingIsAddedToABackloggedConnectionUntilItDrains() {
        long first = rest();
        shard.a.backlogged = true;

        shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC));
        shard.cancel(first);
        shard.waitMillis(3_000);
        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.a.queries).isEmpty();

        shard.a.backlogged = false;
        shard.waitMillis(300);
        assertThat(shard.a.orders).hasSize(2);
        assertThat(shard.a.cancels).hasSize(1);
    }

    @Test
    void aSlowCommitReleasesOnlySoManyChildrenAtOnce() {
        shard.logStalled = true;
        IntStream.range(0, 4_100).forEach(i -> shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC)));

        shard.logStalled = false;
        shard.commit();
        assertThat(shard.a.orders).hasSize(4_000);

        shard.a.orders.stream().map(VenueOrder::childId).toList().forEach(shard.a::acknowledges);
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
        shard.submit(terms(Side.BUY, 1, 4_000, TimeInForce.GTC));
        shard.a.backlogged = true;
        shard.waitMillis(1_100);

        shard.a.backlogged = false;
        shard.waitMillis(45);

        assertThat(shard.a.queries).hasSize(2);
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

    private void kill() {
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.DESK, ""), true));
    }
}
