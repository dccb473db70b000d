package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A venue that takes an expiry ends the child by itself, and the child is still settled only by that venue's word. */
class VenueExpiryTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final ScriptedVenue a = shard.a;

    @BeforeEach
    void restOnlyOnA() {
        a.guarantees = Guarantees.ALL.withExpiry(1);
        shard.b.drop();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, 20500, 0",
        "1, 0, 20500, 20500",
        "1, 60000, 20500, 80450",
        "1, -60000, 20500, -39550",
        "1, -30, 20500, 20470",
        "1, 30, 20500, 20500",
        "1000000, 30, 20000, 20000",
        "1000000, -30, 20000, 19000",
        "1000000, 0, 20900, 20000",
        "1000000, 0, 1500, 1000"
    })
    void theExpiryIsOnTheVenuesClockAndInItsSteps(long stepMicros, long offsetMs, long lifeMs, long sentMs) {
        a.guarantees = Guarantees.ALL.withExpiry(stepMicros);
        a.clockOffsetMicros = offsetMs * 1_000;
        shard.newLeader();
        shard.b.drop();

        long order = rest(lifeMs);

        assertThat(a.child().expireMicros())
                .isEqualTo(sentMs == 0 ? 0 : at(sentMs))
                .isEqualTo(shard.order(order).children().get(0).intent().expireMicros());
    }

    /** A shard's time comes from other routers' clocks, and so is behind by the delay of a link. */
    @ParameterizedTest
    @CsvSource({"60000, 4", "-60000, 4", "60000, 50", "-60000, 50", "0, 4", "0, 50"})
    void aShardWhoseTimeIsALinksDelayBehindGivesNoLateExpiry(long offsetMs, long behindMs) {
        a.clockOffsetMicros = offsetMs * 1_000;
        shard.time.skewMicros = -behindMs * 1_000;
        shard.newLeader();
        shard.b.drop();

        long expireAt = shard.order(rest(20_000)).terms().expireAtMicros();

        assertThat(a.child().expireMicros() - a.clockOffsetMicros).isBetween(expireAt - 50_000, expireAt);
    }

    @Test
    void theLastDayOfAllDoesNotPassIntoAFifthDigitAtAVenueThatIsAhead() {
        long last = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli() * 1_000;
        a.clockOffsetMicros = 2_000_000;
        a.logOn();

        shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, last));

        assertThat(a.child().expireMicros()).isEqualTo(last);
    }

    @Test
    void anAdapterThatClaimsAllOfTheOlderGuaranteesIsSentNoExpiry() {
        a.guarantees = Guarantees.ALL;
        rest(1_000);

        shard.waitMillis(1_010);

        assertThat(a.cancels)
                .singleElement()
                .extracting(VenueOrder::expireMicros)
                .isEqualTo(0L);
    }

    @Test
    void whereNoExpiryIsKeptTheCancelLeavesInTimeAndTheOrderGoesOnTaking() {
        a.guarantees = Guarantees.ALL;
        long order = rest(1_000);
        shard.waitMillis(899);
        assertThat(a.cancels).isEmpty();

        shard.waitMillis(2);
        assertThat(a.cancels).containsExactly(a.child());
        a.reports(ChildState.CANCELLED, 0);
        a.asks(4_000, 40);
        shard.waitMillis(10);
        a.reports(ChildState.FILLED, 40, new Execution("x", 4_000, 40_00, 0));
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
        shard.waitMillis(90);

        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
        assertThat(a.orders).extracting(VenueOrder::immediate).containsExactly(false, true);
    }

    @Test
    void theOrderEndsOnTheVenuesReportWithNoCancelEvenUnderANewLeader() {
        long order = rest(1_000);
        shard.newLeader();
        a.answersEveryQuery();

        shard.waitMillis(1_050);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLING);
        a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
        assertThat(a.cancels).isEmpty();
    }

    @Test
    void silenceFreesNothingAndAChildThatOutlivesItsExpiryIsCancelled() {
        long order = rest(1_000);

        shard.waitMillis(1_600);
        assertThat(shard.order(order).free()).isZero();
        assertThat(a.cancels).isEmpty();
        a.answers(ChildState.WORKING, 0);

        assertThat(a.cancels).containsExactly(a.child());
    }

    @Test
    void withUnderASecondToLiveAnOrderRestsOnlyWhereItCanBeEndedInTime() {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, at(900));
        shard.submit(terms);
        shard.waitMillis(100);
        shard.b.logOn();
        shard.submit(terms);

        assertThat(a.orders).isEmpty();
        assertThat(shard.b.orders).isNotEmpty();
    }

    @Test
    void anOrderStillTakesAfterItsChildsWholeSecond() {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        rest(20_900);
        shard.waitMillis(20_000);
        a.reports(ChildState.CANCELLED, 0);

        a.asks(4_000, 100);
        shard.waitMillis(800);

        assertThat(a.orders).extracting(VenueOrder::immediate).containsExactly(false, true);
    }

    @Test
    void aChildWhoseExpiryWasRoundedDownIsNotReplacedAndItsOrderEndsOnTime() {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        long order = rest(20_900);
        shard.waitMillis(20_000);

        a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(890);
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.waitMillis(20);

        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
        assertThat(a.orders).hasSize(1);
        assertThat(a.cancels).isEmpty();
    }

    /** A ends all its children at the whole second. B keeps no expiry, and could cancel few of them in what is left. */
    @ParameterizedTest
    @CsvSource({"20, 900", "100, 900", "100, 400", "100, 200"})
    void aCrowdThatIsEndedEarlyLeavesNoChildThatCannotBeCancelledInTime(int messagesPerSec, long leftMs) {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        long endMicros = at(20_000 + leftMs);
        long wholeSecondMicros = at(20_000);
        for (int i = 0; i < 200; i++) {
            shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 3_000, TimeInForce.GTD, endMicros));
            a.reports(ChildState.WORKING, 0);
        }
        shard.change(new DeskChange.PutVenues(
                List.of(new VenueTerms("B", Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE))));
        shard.b.logOn();
        shard.waitMillis((wholeSecondMicros - shard.time.wallMicros()) / 1_000);

        List.copyOf(a.orders).forEach(child -> says(a, child, ChildState.CANCELLED));
        for (int heard = 0; shard.time.wallMicros() < endMicros - 10_000; shard.waitMillis(5)) {
            while (heard < shard.b.orders.size()) {
                says(shard.b, shard.b.orders.get(heard++), ChildState.WORKING);
            }
        }

        assertThat(a.orders).hasSize(200);
        assertThat(shard.b.cancels).hasSameSizeAs(shard.b.orders);
    }

    private static void says(ScriptedVenue venue, VenueOrder child, ChildState state) {
        venue.says(new VenueReport.Found(
                child.childId(), venue.now(), 0, venue.now(), state, 0, List.of(), VenueReport.Trouble.NONE, ""));
    }

    @Test
    void aTradersCancelOfAChildThatHasExpiredNeedsNoMessage() {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        long order = rest(20_900);
        shard.waitMillis(20_000);
        a.reports(ChildState.CANCELLED, 0);

        shard.cancel(order);
        shard.waitMillis(1);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(a.cancels).isEmpty();
    }

    @Test
    void aChildThatAVenuesClockEndsFarTooSoonRestsAgain() {
        rest(60_000);
        shard.waitMillis(2_000);

        a.clockOffsetMicros = 100_000_000;
        a.reports(ChildState.CANCELLED, 0);

        assertThat(a.orders).extracting(VenueOrder::expireMicros).containsExactly(at(60_000), at(159_950));
    }

    @Test
    void anAmendedOrdersNewChildHasTheExpiryToo() {
        long order = rest(5_000);

        shard.amend(order, new Amendment("more", 150_00, 0));

        assertThat(a.orders).extracting(VenueOrder::expireMicros).containsExactly(at(5_000), at(5_000));
    }

    @Test
    void aCrowdRestsToTheEndAndItsReportsAreTakenInAtAPace() {
        for (int i = 0; i < 3_000; i++) {
            rest(20_000);
            shard.waitMillis(1);
        }
        shard.waitMillis(16_999);
        assertThat(shard.ledger.orders().open().map(Order::hold)).hasSize(3_000).containsOnlyNulls();

        shard.logStalled = true;
        shard.waitMillis(1);
        List.copyOf(a.orders).forEach(child -> a.tells(child.childId(), ChildState.CANCELLED));
        assertThat(shard.leader.ahead().orders().openCount()).isGreaterThan(2_900);
        shard.logStalled = false;
        shard.waitMillis(500);

        assertThat(shard.ledger.orders().openCount()).isZero();
        assertThat(a.cancels).isEmpty();
    }

    private long rest(long untilMs) {
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, at(untilMs)));
        a.reports(ChildState.WORKING, 0);
        return order;
    }

    private static long at(long millis) {
        return ManualTime.START_MICROS + millis * 1_000;
    }
}
