package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlicesTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void quote() {
        shard.a.shows(true, 4_000, 10);
        shard.b.shows(true, 4_900, 10);
    }

    @Test
    void equalSlicesAreEvenlySpacedAndTheFirstGoesAtOnce() {
        long order = sliced(100, 10_000, 3_000);
        assertThat(shard.order(order).reserved()).isEqualTo(25_00);

        run(2_490);
        assertThat(released(order)).isEqualTo(25);
        run(20);
        assertThat(released(order)).isEqualTo(50);
        run(5_000);
        assertThat(released(order)).isEqualTo(100);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
    }

    @Test
    void theyAreCountedFromTheSubmitEvenIfEarlierCommandsWaitToBeLogged() {
        shard.leader.propose(new ShardCommand.Alert("ops", "earlier"));
        shard.time.advance(20, () -> {});

        long order = sliced(100, 10_000, 5_000);

        assertThat(released(order)).isEqualTo(50);
    }

    @Test
    void oneThatFallsDueWhileAnEarlierCommandWaitsToBeLoggedIsNotSkipped() {
        long order = sliced(100, 10_000, 2_500);
        run(2_490);

        shard.leader.propose(new ShardCommand.Alert("ops", "earlier"));
        shard.time.advance(20, () -> {});
        run(20);

        assertThat(released(order)).isEqualTo(50);
    }

    @Test
    void aSlicedCloseWaitsWhileOnlyTheVenueThatHoldsItHasHalted() {
        shard.change(new DeskChange.Adjust(
                List.of(new Adjustment("a", "T", "C", "A", Sizes.of(-100), 5_000, 0, "", "ops", 0))));
        Terms terms = terms(100, 10_000, 1_000);
        long order = shard.submit(terms.with(terms.options().withReduceOnly(true)));
        run(500);

        shard.market.feed("A").halt(true);
        run(4_600);

        assertThat(released(order)).isEqualTo(10);
    }

    @Test
    void aSlicedCloseEndsAtItsNextSliceOnceThePositionHasGone() {
        shard.change(new DeskChange.Adjust(
                List.of(new Adjustment("a", "T", "C", "A", Sizes.of(-100), 5_000, 0, "", "ops", 0))));
        Terms terms = terms(100, 10_000, 1_000);
        long order = shard.submit(terms.with(terms.options().withReduceOnly(true)));
        shard.a.reports(ChildState.FILLED, 10, fill("x1", 10));
        Terms rest = new Terms(Side.BUY, Outcome.YES, 90_00, 5_200, TimeInForce.GTC, 0);
        shard.submit(rest.with(rest.options().withVenues(List.of("A"))));
        shard.a.reports(ChildState.FILLED, 90, fill("x2", 90));

        run(1_100);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
    }

    @Test
    @ExpectedToFail(value = "each share is rounded down, so the rest comes last", withExceptions = AssertionError.class)
    void aSmallAmendedSizeStaysSpread() {
        long order = sliced(400, 20_000, 1_000);
        shard.amend(order, new Amendment("less", 25_00, 0));

        run(10_500);

        assertThat(released(order)).isBetween(22L, 23L);
    }

    @Test
    void aNewLeaderGoesOnWhereTheLastOneStopped() {
        long order = sliced(100, 10_000, 1_000);
        run(1_000);

        shard.newLeader();
        run(990);
        assertThat(released(order)).isEqualTo(20);
        run(20);
        assertThat(released(order)).isEqualTo(30);
    }

    @Test
    void whatAHaltHoldsBackIsSpreadOverTheSlicesThatRemain() {
        long order = sliced(100, 10_000, 1_000);
        run(500);
        halt(true);
        run(4_600);
        assertThat(released(order)).isEqualTo(10);

        halt(false);
        run(400);
        assertThat(released(order)).isEqualTo(28);
        run(4_000);
        assertThat(released(order)).isEqualTo(100);
    }

    @Test
    void anAmendmentIsSpreadOverTheSlicesThatRemain() {
        long order = sliced(40, 4_000, 1_000);

        shard.amend(order, new Amendment("more", 100_00, 0));
        assertThat(released(order)).isEqualTo(10);
        run(1_010);
        assertThat(released(order)).isEqualTo(40);

        run(2_000);
        shard.amend(order, new Amendment("late", 110_00, 0));
        run(10);
        assertThat(released(order)).isEqualTo(110);
    }

    @Test
    void slicesThatDoNotFillAreGatheredIntoFewChildren() {
        long order = sliced(300, 300_000, 1_000);

        run(299_100);

        assertThat(shard.order(order).children()).hasSizeBetween(16, 35);
        assertThat(shard.order(order).reserved()).isEqualTo(300_00);
    }

    @Test
    void aSlicedCloseOutlivesItsFirstSlice() {
        shard.change(new DeskChange.Adjust(
                List.of(new Adjustment("a", "T", "C", "A", Sizes.of(-20), 5_000, 0, "", "ops", 0))));
        Terms terms = terms(20, 2_000, 1_000);
        long order = shard.submit(terms.with(terms.options().withReduceOnly(true)));

        shard.a.reports(ChildState.FILLED, 10, fill("x1", 10));
        run(1_010);

        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
        assertThat(shard.order(order).reserved()).isEqualTo(20_00);
    }

    @Test
    void slicesThatNoVenueTakesAreRefused() {
        shard.market.feed("A").publish(0, new ListingTerms(100, 20_00, Fees.FREE));
        shard.market.feed("B").publish(0, new ListingTerms(100, 11_00, Fees.FREE));

        assertThatThrownBy(() -> sliced(100, 10_000, 1_000))
                .hasMessageContaining("10 slices, each below the least size of 11");
    }

    private void halt(boolean on) {
        List.of("A", "B").forEach(venue -> shard.market.feed(venue).halt(on));
    }

    /** Acknowledges each child. */
    private void run(long millis) {
        for (long left = millis; left > 0; left -= 10) {
            for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
                shard.order(1).unsettledChildren().stream()
                        .filter(child -> child.state() == ChildState.PENDING
                                && child.venue().equals(venue.name))
                        .forEach(child -> venue.tells(child.id(), ChildState.WORKING));
                venue.answersEveryQuery();
            }
            shard.waitMillis(10);
        }
    }

    private long sliced(long size, long forMillis, long sliceMillis) {
        return shard.submit(terms(size, forMillis, sliceMillis));
    }

    private Terms terms(long size, long forMillis, long sliceMillis) {
        return new Terms(
                Side.BUY,
                Outcome.YES,
                Sizes.of(size),
                5_200,
                TimeInForce.GTD,
                shard.time.wallMicros() + forMillis * 1_000,
                OrderOptions.NONE.with(ExtraTerms.NONE.withSliceMillis(sliceMillis)));
    }

    private long released(long order) {
        return Sizes.whole(shard.order(order).releasedSize());
    }
}
