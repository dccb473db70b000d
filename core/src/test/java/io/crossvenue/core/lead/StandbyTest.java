package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;

class StandbyTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aStandbyCanNeitherProposeNorReachAVenue() {
        long order = shard.restOnA();
        Leader standby = new Leader(shard.ledger, shard.market, 1, shard.time, Tactics.STANDARD, shard);
        int alarms = shard.time.alarmsSet;

        assertThat(standby.prepareNext()).isTrue();

        assertThat(shard.time.alarmsSet).isEqualTo(alarms);
        assertThatThrownBy(() -> standby.gateway("A")).hasMessageContaining("standby");
        assertThatThrownBy(() -> standby.propose(new OrderEdit.StopOrder(order, Stop.TRADER, "T")))
                .hasMessageContaining("standby");
        assertThat(shard.order(order).stop()).isNull();
    }

    @Test
    void aLargeBookThatOnlyRestsCostsTheTakeoverNoTurnAndFewTimers() {
        shard.restOnA();
        for (int i = 1; i < 6_000; i++) {
            shard.waitMillis(i % 2);
            shard.buy(TimeInForce.GTC);
            shard.a.reports(ChildState.WORKING, 0);
        }
        int alarms = shard.time.alarmsSet;

        shard.takeOver();

        assertThat(shard.leader.inheriting()).isFalse();
        assertThat(shard.time.alarmsSet - alarms).isLessThan(20);
        assertThat(shard.leader.gateway("A").watched()).isEqualTo(6_000);
        assertThat(shard.leader
                        .liquidity
                        .own("C")
                        .on("A")
                        .restingAt(Side.BUY, shard.a.child().price())
                        .total())
                .isEqualTo(600_000_00);
    }

    @Test
    void aChildThatEndedOnTheStandbysWatchIsForgotten() {
        shard.restOnA();
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));

        shard.takeOver();

        assertThat(shard.leader.gateway("A").watched()).isZero();
        assertThat(shard.leader
                        .liquidity
                        .own("C")
                        .on("A")
                        .restingAt(Side.BUY, shard.a.child().price()))
                .isNull();
    }

    @Test
    void aCancelThatComesBeforeTheLogonIsSentAfterIt() {
        long order = shard.restOnA();
        shard.takeOver();

        shard.cancel(order);
        assertThat(shard.leader.gateway("A").waitingChildIds()).hasSize(1);
        shard.a.logOn();

        assertThat(shard.a.cancels)
                .extracting(VenueOrder::childId)
                .containsExactly(shard.a.child().childId());
    }

    @Test
    void aCancelThatTheOldLeaderLoggedIsSentThoughItChangedNoOrder() {
        long order = shard.restOnA();
        shard.leader.propose(
                new HistoryCommand.CancelChild(order, shard.a.child().childId()));
        shard.commit();

        shard.newLeader();

        assertThat(shard.a.cancels).hasSize(1);
    }

    @Test
    void aRestingOrderShowsAsPausedIfTheLogonFailsAndOnlyUntilTheVenueAnswers() {
        long order = shard.restOnA();
        shard.takeOver();

        shard.waitMillis(900);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
        shard.waitMillis(200);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);

        shard.a.logOn();
        shard.waitMillis(100);
        shard.a.answers(ChildState.WORKING, 0);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
    }

    @Test
    void queryIdsComeFromTheTermThatItWins() {
        shard.restOnA();

        shard.newLeader();
        shard.waitMillis(100);

        assertThat(shard.a.lastQuery() >> 36).isEqualTo(2);
    }

    @Test
    void anOrderExpiresOnTimeUnderItsNewLeader() {
        shard.a.shows(true, 4_000, 10);
        shard.b.shows(true, 4_900, 10);
        long order = shard.submit(
                new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTD, shard.time.wallMicros() + 700_000));
        shard.a.reports(ChildState.WORKING, 0);
        shard.newLeader();

        shard.waitMillis(701);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.EXPIRY);
    }
}
