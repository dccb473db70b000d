package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stuck children and slow venues cost time, and stop nothing for good. */
class OneChildsTroubleTest {
    @Test
    void stuckChildrenLeaveTheirVenueOpenAndAreAllStillAskedAbout() {
        TestShard shard = new TestShard(new VenueTerms("A", Finality.NONE, 100, 3_000, 20, Fees.FREE), Outcome.YES);
        shard.a.asks(5_000, 100_000);
        for (int tick = 0, answered = 0; tick < 6_000; tick++) {
            if (tick % 50 == 0 && tick < 3_000) {
                shard.buy(TimeInForce.IOC);
            }
            shard.waitMillis(10);
            for (; answered < shard.a.queries.size(); answered++) {
                shard.a.doesNotFind(shard.a.queried.get(answered), shard.a.queries.get(answered), 0);
            }
        }

        assertThat(shard.a.orders).hasSizeGreaterThan(40);
        assertThat(shard.leader.gateway("A").availability()).isEqualTo(Availability.READY);
        assertThat(shard.a.queried.subList(shard.a.queried.size() - 70, shard.a.queried.size()))
                .containsAll(shard.a.orders.stream().map(VenueOrder::childId).toList());
    }

    @Test
    void underANewLeaderTooRepeatedCancelsKeepToTheShareOfStuckChildren() {
        TestShard shard = withFortyLostChildren();
        int answered = shard.a.queries.size();
        int before = shard.a.cancels.size();

        shard.newLeader();
        findsNothing(shard, answered, 400);

        // One for each child at the logon, and a quarter of 50 for each of four seconds and for the burst.
        assertThat(shard.a.cancels.size() - before).isBetween(41, 40 + 5 * 50 / 4);
    }

    @Test
    void lostChildrenLeaveHalfOfANewLeadersFirstMessagesToOthers() {
        TestShard shard = withFortyLostChildren();
        int answered = shard.a.queries.size();
        int before = answered + shard.a.cancels.size();

        shard.newLeader();
        findsNothing(shard, answered, 200);

        assertThat(shard.a.queries.size() + shard.a.cancels.size() - before).isLessThanOrEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterALogonTheVenueTakesNewChildrenAtOnceAndEveryLostOneIsStillCancelled(boolean newLeader) {
        TestShard shard = withFortyLostChildren();
        int answered = findsNothing(shard, shard.a.queries.size(), 500);
        List<VenueOrder> lost = List.copyOf(shard.a.orders);
        shard.a.cancels.clear();

        if (newLeader) {
            shard.newLeader();
        } else {
            shard.a.drop();
            shard.a.logOn();
        }

        for (int tick = 0; tick < 400; tick++) {
            assertThat(shard.leader.gateway("A").availability()).isEqualTo(Availability.READY);
            answered = findsNothing(shard, answered, 1);
        }
        assertThat(shard.a.cancels).containsAll(lost);
    }

    @ParameterizedTest
    @EnumSource
    void aLostChildThatTurnsUpUnderANewLeaderIsCancelledAtOnce(Finality today) {
        TestShard shard = withFortyLostChildren();
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", today, 100, 50, 0, Fees.FREE))));
        shard.newLeader();
        shard.a.cancels.clear();

        shard.a.reports(ChildState.WORKING, 0);

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void theCancelsOfLostChildrenDoNotWaitForQueriesWhereThoseAreFew() {
        TestShard shard = withFortyLostChildren();
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.NONE, 100, 1_000, 5, Fees.FREE))));
        shard.a.cancels.clear();

        shard.newLeader();
        shard.waitMillis(250);

        assertThat(shard.a.cancels).containsAll(shard.a.orders);
    }

    @Test
    void aChildThatItsVenueHasNotDeniedIsCancelledAtTheLogonHoweverOldItIs() {
        TestShard shard = withFortyLostChildren();
        shard.cancel(shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.GTC))));
        shard.waitMillis(10_000);
        shard.a.cancels.clear();

        shard.newLeader();

        assertThat(shard.a.orders).hasSize(41);
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    private static TestShard withFortyLostChildren() {
        TestShard shard = new TestShard(new VenueTerms("A", Finality.NONE, 100, 50, 0, Fees.FREE), Outcome.YES);
        shard.b.drop();
        int answered = 0;
        for (int i = 0; i < 40; i++) {
            shard.cancel(shard.buy(TimeInForce.GTC));
            answered = findsNothing(shard, answered, 200);
        }
        assertThat(shard.a.orders).hasSize(40);
        return shard;
    }

    /** Answers queries for this many hundredths of a second, and returns how many have been answered in all. */
    private static int findsNothing(TestShard shard, int answeredBefore, int ticks) {
        int answered = answeredBefore;
        for (int tick = 0; tick < ticks; tick++) {
            shard.waitMillis(10);
            for (; answered < shard.a.queries.size(); answered++) {
                shard.a.doesNotFind(shard.a.queried.get(answered), shard.a.queries.get(answered), 0);
            }
        }
        return answered;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAnswerRepeatsBookedFillsOnlyIfThatCanShowSomething(boolean listsCorrections) {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.guarantees = listsCorrections ? Guarantees.ALL : Guarantees.ALL.withoutLists();
        long order = shard.restOnA();
        shard.a.reports(ChildState.WORKING, 0, ScriptedVenue.fill("second", 30));
        List<Long> asked = new ArrayList<>();
        shard.a.onQuery = (queryId, afterSize) -> asked.add(Sizes.whole(afterSize));

        shard.cancel(order);
        shard.waitMillis(1_000);
        assertThat(asked).containsOnly(listsCorrections ? 30L : 0L);

        shard.a.answers(ChildState.CANCELLED, 40);
        shard.waitMillis(1_000);
        assertThat(asked).endsWith(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void afterALogonQueriesLeaveOnlyAsFastAsTheirAnswersProveShort(int fillsOfEach) {
        TestShard shard =
                new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);
        shard.b.drop();
        for (int i = 0; i < 200; i++) {
            shard.submit(TestOrders.terms(Side.BUY, 1_024, 5_200, TimeInForce.GTC));
        }
        shard.a.drop();
        shard.waitMillis(1);
        shard.a.logOn();
        assertThat(shard.a.queries).hasSize(16);
        shard.waitMillis(300);
        assertThat(shard.a.queries)
                .as("one more, in case every answer was lost")
                .hasSize(17);

        for (int i = 0; i < 16; i++) {
            List<Execution> fills = LongStream.range(0, fillsOfEach)
                    .mapToObj(n -> ScriptedVenue.fill("x" + n, 1))
                    .toList();
            shard.a.says(new VenueReport.Found(
                    shard.a.queried.get(i),
                    shard.a.now(),
                    shard.a.queries.get(i),
                    shard.a.now(),
                    ChildState.WORKING,
                    Sizes.of(fillsOfEach),
                    fills,
                    VenueReport.Trouble.NONE,
                    ""));
        }
        shard.waitMillis(5);

        assertThat(shard.a.queries.size() - 17).isCloseTo(fillsOfEach == 0 ? 32 : 16, within(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 600, 3_000})
    void manyFillsAreReadToTheirEndHoweverLateTheAnswersCome(int roundTripMs) {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.b.drop();
        long order = shard.submit(TestOrders.terms(Side.BUY, 1_500, 5_200, TimeInForce.GTC));
        String child = shard.a.child().childId();
        shard.a.onQuery = (queryId, afterSize) -> shard.time.after(roundTripMs * 1_000_000L, () -> {
            List<Execution> page = LongStream.range(
                            Sizes.whole(afterSize), Math.min(1_500, Sizes.whole(afterSize) + 1_024))
                    .mapToObj(n -> ScriptedVenue.fill("x" + n, 1))
                    .toList();
            long now = shard.a.now();
            shard.a.says(new VenueReport.Found(
                    child, now, queryId, now, ChildState.FILLED, 1_500_00, page, VenueReport.Trouble.NONE, ""));
        });

        shard.waitMillis(15_000);

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeadlineVenueThatTurnsSlowIsLearnedAgain(boolean rejectsAloud) {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.b.drop();
        shard.a.asks(5_000, 1_000_000);
        for (int i = 0; i < 300; i++) {
            shard.buy(TimeInForce.IOC);
            shard.waitMillis(5);
            shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x" + i, 100));
        }
        shard.submit(TestOrders.terms(Side.BUY, 100, 4_000, TimeInForce.GTC));

        for (int tries = 0; tries < 2; tries++) {
            int sent = shard.a.orders.size();
            int asked = shard.a.queries.size();
            shard.waitMillis(800);
            if (rejectsAloud) {
                shard.a.reports(ChildState.REJECTED, 0);
            } else {
                shard.a.doesNotFind(shard.a.child().childId(), shard.a.queries.get(asked), 0);
            }
            for (int waited = 0; shard.a.orders.size() == sent && waited < 10_000; waited++) {
                shard.waitMillis(1);
            }
        }

        assertThat(shard.a.child().lastEntryMicros() - shard.a.now()).isGreaterThan(800_000);
    }
}
