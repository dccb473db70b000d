package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a leader or a venue could not cancel promptly at the expiry is withdrawn before it. */
@Tag("slow")
class EarlyWithdrawalsTest {
    private static final long SECOND = 1_000_000;

    private TestShard shard = withLimit(1_000_000);
    private final long expiry = shard.time.wallMicros() + 20 * SECOND;
    private int ordersAnswered;
    private int cancelsAnswered;

    @Test
    void theSurplusIsWithdrawnFarthestFirstAndStaysSoUnderANewLeader() {
        List<Long> near = rest(100, 4_800, expiry);
        List<Long> far = rest(2_800, 3_000, expiry);
        near.addAll(rest(100, 4_800, expiry));
        List<Long> others = rest(5, 1_000, expiry - SECOND / 20);
        others.addAll(rest(5, 1_000, expiry + 10 * SECOND));
        shard.a.shows(true, 5_000, 10);
        shard.b.shows(true, 5_000, 10);

        runUntil(expiry - 7 * SECOND / 2);
        assertThat(withdrawn()).isEmpty();

        runUntil(expiry - SECOND / 5);
        List<Long> withdrawn = withdrawn();
        // Commits are instant here, so four looks raise the rate from 1,000 to 5,062 a second. A quarter second's worth
        // stay.
        assertThat(withdrawn).hasSizeBetween(1_734, 1_754).isSubsetOf(far);
        assertThat(near).allMatch(number -> shard.order(number).free() == 0);
        assertThat(others).allMatch(number -> shard.order(number).free() == 0);

        shard.newLeader();
        shard.amend(withdrawn.get(0), new Amendment("larger", 200_00, 0));
        runUntil(expiry - SECOND / 50);
        assertThat(withdrawn()).isEqualTo(withdrawn);
        assertThat(withdrawn.stream().map(shard::order)).allSatisfy(order -> {
            assertThat(order.status()).isEqualTo(Status.PAUSED);
            assertThat(order.stop()).isNull();
            assertThat(order.children()).singleElement().matches(Child::settled);
        });

        runUntil(expiry + SECOND);
        assertThat(far.stream().map(shard::order))
                .allMatch(order -> order.isFinal() && order.stop() == Stop.EXPIRY && order.hold() == null);
    }

    @Test
    void asManyOrdersWhoseExpiriesAreSpreadOutRestToTheEnd() {
        for (int part = 0; part < 12; part++) {
            rest(250, 3_000, expiry + part * SECOND / 4);
        }
        for (int part = 0; part < 12; part++) {
            runUntil(expiry + part * SECOND / 4 - SECOND / 50);
            assertThat(withdrawn()).isEmpty();
        }
    }

    @Test
    void aVenueWithATightLimitIsLeftNoMoreThanItCanCancelAtOnce() {
        shard = withLimit(200);
        for (int i = 0; i < 200; i++) {
            rest(1, 3_000, expiry);
            shard.waitMillis(10);
        }

        runUntil(expiry - 5 * SECOND / 2);
        assertThat(withdrawn()).isEmpty();
        runUntil(expiry - SECOND / 50);

        assertThat(200 - withdrawn().size()).isBetween(40, 50);
    }

    @ParameterizedTest
    @CsvSource({"240, 1, false", "30, 8, false", "2, 120, false", "150, 2, true", "30, 8, true"})
    void everyChildOfAnEnlargedOrderHasEndedByTheExpiry(int orders, int children, boolean firstOnB) {
        if (firstOnB) {
            shard.a.drop();
            shard.b.logOn();
        }
        List<Long> numbers = rest(orders, 3_000, expiry);
        if (firstOnB) {
            shard.a.logOn();
            shard.b.shows(true, 9_000, 10);
        }
        for (int child = 2; child <= children; child++) {
            long size = child * 100_00L;
            numbers.forEach(number -> shard.amend(number, new Amendment(number + "-" + size, size, 0)));
            runUntil(shard.time.wallMicros() + 1);
        }
        assertThat(shard.a.orders).hasSize(orders * (firstOnB ? children - 1 : children));
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 40, 0, Fees.FREE))));

        for (int confirmed = 0; shard.time.wallMicros() < expiry; shard.waitMillis(10)) {
            for (; confirmed < shard.a.cancels.size(); confirmed++) {
                shard.a.tells(shard.a.cancels.get(confirmed).childId(), ChildState.CANCELLED);
            }
            liveOnA()
                    .filter(child -> child.state() == ChildState.PENDING)
                    .toList()
                    .forEach(child -> report(child, ChildState.WORKING));
        }

        List<String> cancelled =
                shard.a.cancels.stream().map(VenueOrder::childId).toList();
        assertThat(liveOnA().filter(child -> !cancelled.contains(child.id())).count())
                .isZero();
    }

    @Test
    void aLargerAndLaterCrowdElsewhereLeavesASlowVenueItsTurn() {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);
        List<Long> slow = new ArrayList<>();
        for (int i = 0; i < 3_040; i++) {
            boolean onA = i < 40;
            Terms terms =
                    new Terms(Side.BUY, Outcome.YES, 100_00, 3_000, TimeInForce.GTD, expiry + (onA ? 10 : 13) * SECOND);
            long number = shard.submit(terms.with(terms.options().withVenues(List.of(onA ? "A" : "B"))));
            report(shard.order(number).children().get(0), ChildState.WORKING);
            slow.addAll(onA ? List.of(number) : List.of());
            shard.waitMillis(2);
        }
        shard.change(new DeskChange.PutVenues(List.of(
                new VenueTerms("A", Finality.ORDERED, 100, 10, 0, Fees.FREE),
                new VenueTerms("B", Finality.ORDERED, 100, 400, 0, Fees.FREE))));

        runUntil(expiry + 10 * SECOND - SECOND / 5);

        assertThat(slow).filteredOn(withdrawn()::contains).hasSizeGreaterThanOrEqualTo(37);
    }

    /** Each crowd's withdrawals would run at the same time as the next one's. */
    @ParameterizedTest
    @ValueSource(ints = {10, 20, 50})
    void severalCrowdsOnOneVenueShareItsMessages(int messagesPerSec) {
        long first = expiry + 20 * SECOND;
        List<Long> expiries = List.of(first, first + 9 * SECOND / 2, first + 18 * SECOND);
        rest(2 * messagesPerSec, 3_000, expiries.get(0));
        rest(6 * messagesPerSec, 3_000, expiries.get(1));
        rest(16 * messagesPerSec, 3_000, expiries.get(2));
        shard.change(new DeskChange.PutVenues(
                List.of(new VenueTerms("A", Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE))));

        assertThat(expiries.stream().map(this::uncancelledAt)).containsExactly(0L, 0L, 0L);
    }

    @Test
    void everyCancelOfABurstOfShortQuotesLeavesByTheirExpiry() {
        shard = withLimit(50);
        shard.waitMillis(2_000);
        long soon = shard.time.wallMicros() + 600_000;
        quote(50, soon);

        assertThat(uncancelledAt(soon)).isZero();
        assertThat(shard.a.orders).hasSizeGreaterThanOrEqualTo(12);
    }

    @Test
    void noBurstOfQuotesOutrunsItsCancelsWhateverTheLimitAndTheirLife() {
        assertThat(lateBursts(2, 4, 7, 10, 50, 200)).isEmpty();
    }

    @Test
    void norAtTheLowestLimits() {
        assertThat(lateBursts(1, 3, 5)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, 7700", "3, 7800", "3, 8000", "5, 7700", "5, 7800", "5, 8000"})
    void otherChildrenWaitForReservedCancelsAndThenLeave(int perSec, int lifeMillis) {
        shard = withLimit(perSec);
        pollsNoCorrections();
        shard.waitMillis(2_000);
        long soon = shard.time.wallMicros() + lifeMillis * 1_000L;
        quote(perSec, soon);
        uncancelledAt(soon - 3 * SECOND);
        List<Long> others = quote(4 * perSec, expiry + 3_600 * SECOND);

        assertThat(uncancelledAt(soon)).isZero();
        uncancelledAt(soon + 20 * SECOND);
        assertThat(others).allMatch(number -> shard.order(number).free() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void routineQueriesTakeNoMessageThatAChildWaitsFor(int perSec) {
        shard = withLimit(perSec);
        pollsNoCorrections();
        shard.waitMillis(2_000);
        List<Long> orders = quote(12, expiry + 3_600 * SECOND);

        uncancelledAt(shard.time.wallMicros() + 18 * SECOND / perSec);

        assertThat(orders).allMatch(number -> shard.order(number).free() == 0);
        shard.a.queried.clear();
        shard.waitMillis(3_000);
        assertThat(shard.a.queried).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 2"})
    void norDoesAnotherOrdersCancelTakeAReservedOne(int perSec, int cancelled) {
        shard = withLimit(perSec);
        pollsNoCorrections();
        shard.waitMillis(2_000);
        long soon = shard.time.wallMicros() + 8 * SECOND;
        List<Long> others = quote(cancelled, expiry + 3_600 * SECOND);
        long quote = quote(1, soon).get(0);
        uncancelledAt(soon - 150_000);
        assertThat(shard.order(quote).free()).isZero();

        others.forEach(shard::cancel);

        assertThat(uncancelledAt(soon)).isZero();
        uncancelledAt(soon + 3 * SECOND / 2);
        assertThat(others).allMatch(number -> shard.order(number).isFinal());
    }

    /** A answers no poll for corrections, and at a low limit their repeats would take the children's messages. */
    private void pollsNoCorrections() {
        shard.a.guarantees = new Guarantees(Guarantees.ALL.finalities(), Guarantees.ALL.selfTrades(), true, false);
    }

    private List<String> lateBursts(int... limits) {
        List<String> late = new ArrayList<>();
        for (int perSec : limits) {
            for (int lifeMillis : List.of(200, 400, 900, 1_500, 3_000, 5_200, 8_000)) {
                for (int count : List.of((perSec + 1) / 2, perSec, 2 * perSec, 8 * perSec)) {
                    shard = withLimit(perSec);
                    ordersAnswered = 0;
                    cancelsAnswered = 0;
                    if (perSec < 3) {
                        pollsNoCorrections();
                    }
                    shard.waitMillis(2_000);
                    long end = shard.time.wallMicros() + lifeMillis * 1_000L;
                    quote(count, end);
                    long left = uncancelledAt(end);
                    // At one a second, a child's cancel can follow it only after 880 ms.
                    boolean mayRest = perSec > 1 || lifeMillis > 880;
                    if (left > 0 || shard.a.orders.isEmpty() == mayRest) {
                        late.add("%d late and %d sent of %d, for %d ms at %d a second"
                                .formatted(left, shard.a.orders.size(), count, lifeMillis, perSec));
                    }
                }
            }
        }
        return late;
    }

    @Test
    void aQuoteWithNoMessageForItsCancelRestsOnceAnotherHasLeftEvenUnderANewLeader() {
        shard = withLimit(50);
        shard.waitMillis(2_000);
        long soon = shard.time.wallMicros() + SECOND;
        List<Long> quotes = quote(30, soon);
        List<Long> waiting =
                quotes.stream().filter(number -> shard.order(number).free() > 0).toList();
        assertThat(waiting).hasSizeBetween(5, 10);
        uncancelledAt(shard.time.wallMicros() + 1);

        shard.takeOver();
        shard.a.logOn();
        uncancelledAt(soon - 700_000);
        assertThat(waiting).allMatch(number -> shard.order(number).children().isEmpty());

        quotes.subList(0, 15).forEach(shard::cancel);
        assertThat(uncancelledAt(soon)).isZero();
        assertThat(waiting).anyMatch(number -> !shard.order(number).children().isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"50, 0", "50, 250", "200, 0", "200, 250"})
    void aMassCancelLeavesShortQuotesTheMessagesForTheirCancels(int perSec, int afterMillis) {
        shard = withLimit(perSec);
        List<Long> book = quote(4 * perSec, expiry + 3_600 * SECOND);
        uncancelledAt(shard.time.wallMicros() + 12 * SECOND);
        long soon = shard.time.wallMicros() + 400_000;
        quote(perSec, soon);
        uncancelledAt(shard.time.wallMicros() + afterMillis * 1_000L + 1);
        assertThat(shard.a.orders).hasSizeGreaterThan(book.size());

        book.forEach(shard::cancel);

        assertThat(uncancelledAt(soon)).isZero();
    }

    @Test
    void aQuoteWithNoMessageForItsCancelRestsOnAnotherVenue() {
        shard = withLimit(50);
        shard.b.logOn();
        shard.b.shows(true, 9_000, 10);
        shard.waitMillis(2_000);

        List<Long> quotes = quote(30, shard.time.wallMicros() + 400_000);

        assertThat(shard.a.orders).hasSize(12);
        assertThat(quotes).allMatch(number -> shard.order(number).free() == 0);
    }

    @Test
    void aLargeBookThatExpiresMuchLaterKeepsNoShortQuoteFromResting() {
        rest(100, 3_000, expiry + 3_600 * SECOND);
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 50, 0, Fees.FREE))));
        uncancelledAt(shard.time.wallMicros() + SECOND);

        long quote = quote(1, shard.time.wallMicros() + 400_000).get(0);

        assertThat(shard.order(quote).free()).isZero();
    }

    private List<Long> quote(int count, long expireAtMicros) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 3_000, TimeInForce.GTD, expireAtMicros);
        return IntStream.range(0, count).mapToObj(n -> shard.submit(terms)).toList();
    }

    /** Runs until then, while A answers only what it is sent. Returns how many children have outlived their orders. */
    private long uncancelledAt(long wallMicros) {
        while (shard.time.wallMicros() < wallMicros) {
            shard.waitMillis(10);
            for (; ordersAnswered < shard.a.orders.size(); ordersAnswered++) {
                shard.a.tells(shard.a.orders.get(ordersAnswered).childId(), ChildState.WORKING);
            }
            for (; cancelsAnswered < shard.a.cancels.size(); cancelsAnswered++) {
                shard.a.tells(shard.a.cancels.get(cancelsAnswered).childId(), ChildState.CANCELLED);
            }
            shard.a.answersEveryQuery();
        }
        return shard.ledger
                .orders()
                .open()
                .filter(order -> order.terms().expiredAt(wallMicros))
                .flatMap(order -> order.unsettledChildren().stream())
                .filter(child -> !child.state().ended())
                .count();
    }

    private Stream<Child> liveOnA() {
        return shard.ledger
                .orders()
                .open()
                .flatMap(order -> order.unsettledChildren().stream())
                .filter(child -> child.venue().equals("A"));
    }

    @Test
    void everyCancelLeavesByTheExpiryThoughOtherOrdersSpendTheVenuesMessages() {
        assertThat(lateBesideTakers(true)).isEmpty();
    }

    @Test
    void everyCancelLeavesByTheExpiryThoughQueriesSpendTheVenuesMessages() {
        assertThat(lateBesideTakers(false)).isEmpty();
    }

    /** The children of a crowd whose cancels have not been sent by its expiry. Takers that do not end are asked about. */
    private List<String> lateBesideTakers(boolean takersEnd) {
        List<String> late = new ArrayList<>();
        crowdOnATightVenue()
                .forEach(
                        number -> late.add(shard.order(number).children().get(0).id()));
        int answered = late.size();
        int cancelled = 0;
        for (long left; (left = expiry - shard.time.wallMicros()) > 0; shard.waitMillis(2)) {
            if (left == SECOND / 2) {
                shard.a.asks(5_000, 1_000_000);
                IntStream.range(0, 250).forEach(i -> shard.buy(TimeInForce.GTC));
            }
            for (; cancelled < shard.a.cancels.size(); cancelled++) {
                shard.a.tells(shard.a.cancels.get(cancelled).childId(), ChildState.CANCELLED);
            }
            for (; answered < shard.a.orders.size(); answered++) {
                shard.a.says(new VenueReport.Found(
                        shard.a.orders.get(answered).childId(),
                        shard.a.now(),
                        0,
                        shard.a.now(),
                        takersEnd ? ChildState.FILLED : ChildState.WORKING,
                        takersEnd ? 100_00 : 0,
                        takersEnd ? List.of(ScriptedVenue.fill("x" + answered, 100)) : List.of(),
                        VenueReport.Trouble.NONE,
                        ""));
            }
            shard.a.answersEveryQuery();
        }
        shard.a.cancels.forEach(child -> late.remove(child.childId()));
        return late;
    }

    @Test
    void aLeaderWhoseCommitsProveSlowWithdrawsMoreAndSooner() {
        rest(4_000, 3_000, expiry);
        while (withdrawn().isEmpty()) {
            runUntil(shard.time.wallMicros() + 1);
        }
        shard.logStalled = true;
        runUntil(shard.time.wallMicros() + 3 * SECOND / 2);
        shard.logStalled = false;
        shard.commit();

        assertThat(withdrawn()).hasSizeGreaterThan(3_000);
    }

    @Test
    void aWithdrawnOrderIsNotDecidedForAgainWhileNothingChanges() {
        List<Long> orders = crowdOnATightVenue();
        orders.forEach(number -> shard.leader.propose(new OrderEdit.MarkHeld(number, Hold.EXPIRING)));
        runUntil(expiry - 15 * SECOND);
        assertThat(orders).allMatch(number -> shard.order(number).free() == 100_00);

        shard.entriesWanted = 0;
        runUntil(expiry - SECOND);

        assertThat(shard.entriesWanted).isZero();
        runUntil(expiry + SECOND);
        assertThat(orders).allMatch(number -> shard.order(number).status() == Status.EXPIRED);
    }

    @Test
    void aWithdrawnOrderGoesOnTaking() {
        crowdOnATightVenue();
        runUntil(expiry - 3 * SECOND);
        List<Long> withdrawn = withdrawn();

        shard.a.asks(3_000, 100);
        runUntil(expiry - 2 * SECOND);

        assertThat(withdrawn.stream().flatMap(number -> shard.order(number).unsettledChildren().stream()))
                .singleElement()
                .matches(child -> !child.intent().resting());
    }

    @Test
    void aWithdrawnOrderMovesToAVenueThatKeepsExpiries() {
        List<Long> orders = crowdOnATightVenue();
        shard.b.guarantees = Guarantees.ALL.withExpiry(1);
        shard.b.logOn();

        runUntil(expiry - SECOND / 50);

        assertThat(withdrawn()).isEmpty();
        assertThat(shard.b.orders).hasSizeGreaterThan(900).allMatch(child -> child.expireMicros() == expiry);
        assertThat(orders).allMatch(number -> shard.order(number).free() == 0);
    }

    @Test
    void withdrawnOrdersRestAgainWhenTheCrowdHasGoneEvenUnderANewLeader() {
        List<Long> orders = crowdOnATightVenue();
        runUntil(expiry - 9 * SECOND);
        List<Long> kept = withdrawn().subList(0, 20);
        shard.newLeader();
        shard.b.drop();

        orders.stream().filter(number -> !kept.contains(number)).forEach(shard::cancel);
        runUntil(expiry - SECOND / 8);

        assertThat(kept.stream().map(shard::order)).allMatch(order -> order.hold() == null && order.free() == 0);
    }

    @Test
    void aMomentsRateLimitWithdrawsNothing() {
        shard = withLimit(3_000);
        rest(1_000, 3_000, expiry + 100 * SECOND);

        for (int i = 0; i < 40; i++) {
            shard.a.says(new VenueReport.Unclear(
                    "other", shard.a.now(), VenueReport.About.ORDER, VenueReport.Trouble.RATE_LIMIT));
            shard.waitMillis(100);
            assertThat(withdrawn()).isEmpty();
        }
    }

    /** The desk expects 400 messages a second, and the venue takes 100. */
    @Test
    @ExpectedToFail(
            value = "withdrawals are planned for the configured limit",
            withExceptions = MultipleFailuresError.class)
    void everyChildHasEndedByTheExpiryOnAVenueThatHasLoweredItsLimit() {
        rest(600, 3_000, expiry);
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 400, 0, Fees.FREE))));

        int tokens = 0;
        for (int read = 0; shard.time.wallMicros() < expiry; shard.waitMillis(10)) {
            tokens = Math.min(100, tokens + 1);
            for (int sent = shard.a.cancels.size(); read < sent; read++) {
                String child = shard.a.cancels.get(read).childId();
                if (tokens > 0) {
                    tokens--;
                    shard.a.tells(child, ChildState.CANCELLED);
                } else {
                    shard.a.says(new VenueReport.Unclear(
                            child, shard.a.now(), VenueReport.About.CANCEL, VenueReport.Trouble.RATE_LIMIT));
                }
            }
        }

        assertThat(shard.a.cancels).hasSizeGreaterThan(100);
        assertSoftly(promise -> promise.assertThat(liveOnA().count()).isZero());
    }

    /** A's limit lets about 100 cancels a second be planned for. */
    private List<Long> crowdOnATightVenue() {
        List<Long> orders = rest(1_100, 3_000, expiry);
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 200, 0, Fees.FREE))));
        return orders;
    }

    private static TestShard withLimit(int messagesPerSec) {
        TestShard onlyA =
                new TestShard(new VenueTerms("A", Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE), Outcome.YES);
        onlyA.b.drop();
        return onlyA;
    }

    private List<Long> rest(int count, int limit, long expireAtMicros) {
        List<Long> numbers = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long number =
                    shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, limit, TimeInForce.GTD, expireAtMicros));
            report(shard.order(number).children().get(0), ChildState.WORKING);
            numbers.add(number);
            shard.waitMillis(2);
        }
        return numbers;
    }

    /** The venues confirm each child and each cancel meanwhile. */
    private void runUntil(long wallMicros) {
        while (shard.time.wallMicros() < wallMicros) {
            shard.waitMillis(10);
            shard.b.answersEveryQuery();
            for (Child child : shard.ledger
                    .orders()
                    .open()
                    .flatMap(order -> order.unsettledChildren().stream())
                    .toList()) {
                if (shard.leader.gateway(child.venue()).cancelling(child.id())) {
                    report(child, ChildState.CANCELLED);
                } else if (child.state() == ChildState.PENDING) {
                    report(child, ChildState.WORKING);
                }
            }
        }
    }

    private void report(Child child, ChildState state) {
        ScriptedVenue venue = child.venue().equals("A") ? shard.a : shard.b;
        venue.says(new VenueReport.Found(
                child.id(), venue.now(), 0, venue.now(), state, 0, List.of(), VenueReport.Trouble.NONE, ""));
    }

    private List<Long> withdrawn() {
        return shard.ledger
                .orders()
                .open()
                .filter(order -> order.hold() == Hold.EXPIRING)
                .map(Order::number)
                .toList();
    }
}
