package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A is a {@code deadline} venue that has been answering in 2 ms, and is far cheaper than B. */
class LateChildrenTest {
    private final TestShard shard = new TestShard(Finality.DEADLINE);
    private int filled;

    @BeforeEach
    void tradeForAWhile() {
        shard.a.asks(5_000, 1_000_000);
        shard.b.asks(7_000, 1_000_000);
        for (; filled < 40; filled++) {
            shard.buy(IOC);
            shard.waitMillis(2);
            shard.a.reports(ChildState.FILLED, 100, fill("x" + filled, 100));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "GTC"})
    void anOrderStaysWithTheVenueUntilItsNewDelayIsLearned(TimeInForce timeInForce) {
        long order = shard.submit(terms(BUY, 100, 8_000, timeInForce));

        refuseAfter(300, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "A");
        assertThat(shard.a.child().lastEntryMicros()).isGreaterThan(shard.a.now() + 300_000);
    }

    @Test
    void aVenueThatEveryChildReachesTooLateIsLeftInTheEnd() {
        long order = shard.submit(terms(BUY, 100, 8_000, IOC));

        refuseAfter(100, 3);
        refuseAfter(500, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "A", "A", "A", "B");
    }

    @Test
    void childrenThatAreRejectedInTimeAreTheVenuesFailures() {
        long order = shard.submit(terms(BUY, 100, 8_000, IOC));

        refuseAfter(1, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "B");
    }

    @Test
    void aLostChildIsSoonSettledThoughTheLogOnceStalled() {
        stallTheLog(2_000);
        fillAll();

        assertThat(stateOfALostChildAfter(600)).isEqualTo(ChildState.LOST);
    }

    @Test
    void aLostChildIsSoonSettledThoughTheVenueOnceStalled() {
        buyMany();
        shard.waitMillis(2_000);
        fillAll();

        assertThat(stateOfALostChildAfter(600)).isEqualTo(ChildState.LOST);
    }

    @Test
    void aLostChildIsSoonSettledThoughTheVenueStalledTwice() {
        for (int stall = 0; stall < 2; stall++) {
            buyMany();
            shard.waitMillis(2_000);
            fillAll();
        }
        buyMany();
        fillAll();

        assertThat(stateOfALostChildAfter(600)).isEqualTo(ChildState.LOST);
    }

    @Test
    void twoStallsOfTheLogAreForgottenAfterAFewQuickCommits() {
        stallTheLog(2_000);
        fillAll();
        stallTheLog(2_000);
        fillAll();
        buyMany();
        fillAll();

        assertThat(stateOfALostChildAfter(600)).isEqualTo(ChildState.LOST);
    }

    @Test
    void childrenAreSentThoughTheLogKeepsStalling() {
        long order = 0;
        for (int i = 0; i < 16; i++) {
            fillAll();
            shard.logStalled = true;
            order = shard.buy(IOC);
            shard.waitMillis(1_000);
            shard.logStalled = false;
            shard.commit();
        }

        assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
    }

    @Test
    void aLogThatHasTurnedSlowIsAllowedForAfterTwoCommits() {
        while (filled < 256) {
            shard.buy(IOC);
            fillAll();
        }
        for (int i = 0; i < 2; i++) {
            shard.logStalled = true;
            shard.cancel(shard.buy(IOC)); // So that no quick commit follows, as none would.
            shard.waitMillis(350);
            shard.logStalled = false;
            shard.commit();
        }

        shard.buy(IOC);

        assertThat(shard.a.child().lastEntryMicros()).isGreaterThan(shard.a.now() + 350_000);
    }

    @Test
    void aVenueWhoseOrdersStaySlowGetsTheTimeThatTheyTake() {
        for (int round = 0; round < 2; round++) {
            buyMany();
            shard.waitMillis(800);
            fillAll();
        }

        shard.buy(IOC);

        assertThat(shard.a.child().lastEntryMicros()).isGreaterThan(shard.a.now() + 800_000);
    }

    private void stallTheLog(long millis) {
        shard.logStalled = true;
        buyMany();
        shard.waitMillis(millis);
        shard.logStalled = false;
        shard.commit();
    }

    /** Enough to set the high quantiles. */
    private void buyMany() {
        for (int i = 0; i < 32; i++) {
            shard.buy(IOC);
        }
    }

    private void fillAll() {
        for (; filled < shard.a.orders.size(); filled++) {
            long now = shard.a.now();
            shard.a.says(new VenueReport.Found(
                    shard.a.orders.get(filled).childId(),
                    now,
                    0,
                    now,
                    ChildState.FILLED,
                    100_00,
                    List.of(fill("x" + filled, 100)),
                    Trouble.NONE,
                    ""));
        }
    }

    private ChildState stateOfALostChildAfter(long millis) {
        long order = shard.buy(IOC);
        String child = shard.a.child().childId();
        shard.waitMillis(millis);
        shard.a.doesNotFind(child, shard.a.lastQuery(), 0);
        return shard.order(order).child(child).state();
    }

    private void refuseAfter(long millis, int children) {
        for (int i = 0; i < children; i++) {
            shard.waitMillis(millis);
            shard.a.reports(ChildState.REJECTED, 0);
        }
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
