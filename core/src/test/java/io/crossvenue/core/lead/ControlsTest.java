package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Amendments, limits and kill switches. */
class ControlsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aNewLimitTakesEffectOnlyOnceTheOldChildHasEnded() {
        long order = shard.restOnA();

        shard.amend(order, new Amendment("r1", 0, 5_000));
        assertThat(shard.order(order).terms().limit()).isEqualTo(5_200);
        shard.a.reports(CANCELLED, 30, new Execution("x", 5_200, 30_00, 0));

        assertThat(shard.order(order).terms().limit()).isEqualTo(5_000);
        assertThat(List.<Object>of(shard.a.child().price(), shard.a.child().sizeHundredths()))
                .containsExactly(5_000, 70_00L);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void fillsThatBeatASmallerSizeStand() {
        long order = shard.restOnA();

        shard.amend(order, new Amendment("r1", 40_00, 0));
        shard.a.reports(CANCELLED, 70, fill("x", 70));

        assertThat(shard.order(order).terms().size()).isEqualTo(70_00);
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aLateRepeatOfAnAmendmentUndoesNothing() {
        long order = shard.restOnA();

        shard.amend(order, new Amendment("r1", 150_00, 0));
        shard.amend(order, new Amendment("r2", 200_00, 0));
        shard.amend(order, new Amendment("r1", 150_00, 0));

        assertThat(shard.order(order).terms().size()).isEqualTo(200_00);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aPositionLimitCountsUnknownChildrenAndFinishedOrders() {
        shard.change(new DeskChange.SetLimits("T", new Limits(0, 0, 0, 250, 0, 0)));
        shard.a.asks(5_000, 1_000);
        shard.buy(IOC);
        shard.a.reports(FILLED, 100, fill("x", 100));
        shard.buy(IOC);

        assertThatThrownBy(() -> shard.buy(IOC)).hasMessageContaining("could reach 300");
        assertThat(shard.submit(new Terms(Side.SELL, Outcome.YES, 350_00, 9_000, IOC, 0)))
                .isEqualTo(3);
    }

    @Test
    void eachLimitRefusesByName() {
        shard.change(new DeskChange.SetLimits("", new Limits(500, 100_000_000, 300, 0, 4, 0)));
        shard.a.asks(5_000, 1_000);

        assertThatThrownBy(() -> shard.submit(new Terms(Side.BUY, Outcome.YES, 501_00, 100, IOC, 0)))
                .hasMessageContaining("size");
        assertThatThrownBy(() -> shard.submit(new Terms(Side.BUY, Outcome.YES, 201_00, 5_000, IOC, 0)))
                .hasMessageContaining("value 100.50");
        assertThatThrownBy(() -> shard.submit(new Terms(Side.BUY, Outcome.YES, 10_00, 5_301, IOC, 0)))
                .hasMessageContaining("market at 0.50");
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 10_00, 1_000, GTC, 0));
        assertThatThrownBy(() -> shard.buy(IOC)).hasMessageContaining("message rate");
        shard.cancel(order);

        assertThat(shard.ledger.orders().all()).extracting(Order::status).containsExactly(Status.CANCELLING);
    }

    @Test
    void aDeskCanRequireAnEnterByThatIsNotFarAhead() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 0, 10_000, 0)));
        Terms bid = new Terms(Side.BUY, Outcome.YES, 10_00, 1_000, GTC, 0);
        LongFunction<Terms> within =
                millis -> bid.with(OrderOptions.NONE.withEnterByMicros(shard.time.wallMicros() + millis * 1_000));

        for (Terms refused : List.of(bid, within.apply(12_000))) {
            assertThatThrownBy(() -> shard.submit(refused))
                    .hasFieldOrPropertyWithValue("code", RefusalCode.ENTER_BY_LIMIT)
                    .hasMessageContaining("an enterBy at most 10000 ms ahead");
        }
        long order = shard.submit(within.apply(10_000));

        assertThat(shard.ledger.orders().all()).extracting(Order::number).containsExactly(order);
    }

    @Test
    void aRunawayOrderPausesUntilAnOperatorResumesIt() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 2)));
        shard.a.asks(5_000, 100);
        long order = shard.buy(TimeInForce.GTC);
        for (int miss = 0; miss < 2; miss++) {
            shard.a.feedCatchesUp();
            shard.a.reports(CANCELLED, 0);
        }
        shard.waitMillis(1_000);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
        assertThat(shard.a.orders).hasSize(2);

        shard.leader.propose(new OrderEdit.Resume(order, "ops"));
        shard.commit();

        assertThat(shard.a.orders).hasSize(3);
    }

    @Test
    void aTradersKillSwitchCancelsTheirOrdersAndRefusesNewOnes() {
        long order = shard.restOnA();

        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), true));
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.KILL_SWITCH);
        assertThatThrownBy(() -> shard.buy(IOC)).hasMessageContaining("kill switch is on for trader T");
    }

    @Test
    void aVenuesKillSwitchMovesItsChildrenElsewhere() {
        shard.restOnA();

        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), true));
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(100_00L);
    }

    @Test
    void anAnnouncedFeePullsTheChildrenThatItCouldPushPastTheirLimit() {
        shard.restOnA();

        shard.change(new DeskChange.SetFee("A", Fees.KALSHI, shard.time.wallMicros() + 60_000_000));
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(CANCELLED, 0);
        shard.a.reports(WORKING, 0);

        assertThat(shard.a.child().price()).isEqualTo(5_000);
        assertThat(shard.a.cancels).hasSize(1);
    }
}
