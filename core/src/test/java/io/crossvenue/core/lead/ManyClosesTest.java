package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.ledger.Closable;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request must not cost the shard's thread a decision for each of its trader's closes. */
class ManyClosesTest {
    private static final int CLOSES = 100;
    private static final Terms CLOSE =
            new Terms(Side.SELL, Outcome.YES, 1_00, 7_000, TimeInForce.GTC, 0, OrderOptions.NONE.withReduceOnly(true));

    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void restCloses() {
        Adjustment held = new Adjustment("held", "T", "C", "A", Sizes.of(CLOSES + 10), 5_000, 0, "", "ops", 0);
        shard.change(new DeskChange.Adjust(List.of(held)));
        for (int close = 0; close < CLOSES; close++) {
            rest(CLOSE);
        }
        shard.entriesWanted = 0;
    }

    @Test
    void aBidThatChangesNothingForItsTradersClosesDoesNotWakeThemAll() {
        shard.buy(TimeInForce.GTC);

        assertThat(shard.entriesWanted).as("orders woken").isLessThan(CLOSES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSaleThatFitsBesideThemComesAndGoesWithoutWakingThem(boolean reduceOnly) {
        long sale = rest(CLOSE.with(CLOSE.options().withReduceOnly(reduceOnly)));
        shard.cancel(sale);
        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.order(sale).isFinal()).isTrue();
        assertThat(shard.entriesWanted).as("orders woken").isLessThan(CLOSES);
    }

    @Test
    @ExpectedToFail(value = "it visits and withdraws every close on the venue", withExceptions = AssertionError.class)
    void aSaleThatNeedsOneClosesSizeWithdrawsOnlyThatOne() {
        shard.submit(new Terms(Side.SELL, Outcome.YES, 11_00, 7_000, TimeInForce.GTC, 0));
        shard.waitMillis(50);

        assertThat(shard.a.cancels).hasSize(1);
    }

    @Test
    void oneClosesFillDoesNotWakeTheOthers() {
        shard.a.reports(ChildState.FILLED, 1, new Execution("e1", 7_000, 1_00, 0));

        assertThat(shard.ledger.positions().of("T", "C").size()).isEqualTo(Sizes.of(CLOSES + 9));
        assertThat(shard.entriesWanted).as("orders woken").isLessThan(CLOSES);
    }

    @Test
    void whatIsClosableFollowsEveryChildThroughFillsCancelsAndNewLeaders() {
        Random random = new Random(1);
        long free = 10_00;
        for (int step = 0; free > 0; step++) {
            long sale = rest(CLOSE.with(CLOSE.options().withReduceOnly(random.nextBoolean())));
            assertThat(closable(0)).isEqualTo(free - 1_00);
            assertThat(closable(sale)).isEqualTo(free);
            if (random.nextBoolean()) {
                shard.cancel(sale);
                shard.a.reports(ChildState.CANCELLED, 0);
            } else {
                shard.a.reports(ChildState.FILLED, 1, new Execution("e" + step, 7_000, 1_00, 0));
                free -= 1_00;
            }
            assertThat(closable(0)).isEqualTo(free);
        }
        shard.newLeader();
        assertThat(closable(0)).isZero();
    }

    private Long closable(long except) {
        return Closable.room(shard.leader.ahead(), new PositionKey("T", "C"), CLOSE, except)
                .on("A");
    }

    private long rest(Terms terms) {
        long order = shard.submit(terms.with(terms.options().withVenues(List.of("A"))));
        shard.a.reports(ChildState.WORKING, 0);
        return order;
    }
}
