package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.router.call.Timing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A mass cancel ends or bars the orders that came before it and no later ones, whichever of them is held up. */
class MassCancelOrderTest {
    private final Bench bench = new Bench();
    private final RawTrader other = bench.logOn("alice", "other", "");

    enum HoldUp {
        CUT_LINK,
        STALL,
        STALL_AFTER_A_SLOW_LOGON
    }

    @ParameterizedTest
    @EnumSource
    void aHeldOrderStaysOutAfterAnotherSendersCancel(HoldUp how) {
        RawTrader engine = hold(how);
        engine.send("D", "11=held|" + BUY_100);
        pause();
        long nowMicros = bench.cluster.clockMicros();
        CompletableFuture<?> overHttp =
                bench.cluster.cancelAll(OrderSelection.allOf("alice"), Timing.arrived(nowMicros, nowMicros, 1, 1));

        release(engine);

        assertThat(overHttp).isCompleted();
        assertThat(bench.cluster.all()).isEmpty();
        assertThat(engine.heard(11, 39)).containsExactly("11=held 39=8");
    }

    @ParameterizedTest
    @EnumSource
    void aHeldCancelEndsOnlyEarlierOrders(HoldUp how) {
        RawTrader engine = holdACancelBetweenTwoOrders(how);

        release(engine);

        assertThat(open()).containsExactly("later");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @ParameterizedTest
    @EnumSource
    void itIsNotConfirmedIfItsClockCannotBeRead(HoldUp how) {
        RawTrader engine = holdACancelBetweenTwoOrders(how);
        engine.answersTestRequests = false;

        release(engine);

        assertThat(open()).containsExactly("later");
        assertThat(engine.heard(35, 531)).contains("35=r 531=0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 400})
    void aHeldCancelSparesWhatCameOver150MsAfterItMayHaveBeenSentHoweverVagueItsDate(int spanMillis) {
        other.send("D", "11=order|" + BUY_100);
        long decidedMicros = bench.cluster.all().get(0).decidedAtMicros();
        pause();

        var unused = cancelAllDated(decidedMicros - 151_000, spanMillis);
        assertThat(open()).containsExactly("order");

        for (long earlierMicros : List.of(140_000L, 101_000L)) {
            assertThat(cancelAllDated(decidedMicros - earlierMicros, spanMillis))
                    .failsWithin(Duration.ZERO)
                    .withThrowableThat()
                    .havingCause()
                    .isInstanceOfSatisfying(
                            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(RefusalCode.HELD_UP));
            assertThat(open()).containsExactly("order");
        }

        assertThat(cancelAllDated(decidedMicros - 99_000, spanMillis)).isCompleted();
        assertThat(open()).isEmpty();
    }

    @Test
    void itSparesThemAlsoWhenTheKernelDatesItOneTickLate() {
        long tickMicros = 4_000;
        other.send("D", "11=order|" + BUY_100);
        long sentMicros = bench.cluster.all().get(0).decidedAtMicros() - 152_000;
        pause();

        var unused = cancelAllDated(sentMicros + tickMicros, 0);

        assertThat(open()).containsExactly("order");
    }

    private CompletableFuture<?> cancelAllDated(long earliestMicros, int spanMillis) {
        CompletableFuture<?> answer = bench.cluster.cancelAll(
                OrderSelection.allOf("alice"),
                Timing.arrived(earliestMicros, earliestMicros + spanMillis * 1_000L, earliestMicros, 1));
        bench.settle();
        return answer;
    }

    @Test
    void aCancelFromAClockThatWasSetBackEndsItsEnginesOrdersAndIsNotConfirmedFalsely() {
        bench.logOn("alice").send("D", "11=old|" + BUY_100);
        RawTrader engine = bench.logOn("alice");
        engine.clockOffsetSec = -5;
        pause();
        other.send("D", "11=theirs|" + BUY_100);

        cancelAll(engine, "first");
        assertThat(engine.heard(35, 531)).contains("35=r 531=0");
        assertThat(open()).containsExactly("theirs");

        cancelAll(engine, "second");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
        assertThat(open()).isEmpty();
    }

    @Test
    void anEarlierLogonsCancelSparesALaterOnesOrdersWhateverItsClockSays() {
        RawTrader old = bench.logOn("alice");
        bench.pass(5);
        old.holdUp();
        old.clockOffsetSec = 10;
        cancelAll(old, "held");
        other.send("D", "11=theirs|" + BUY_100);
        bench.logOn("alice").send("D", "11=later|" + BUY_100);

        release(old);

        assertThat(open()).containsExactly("later");
    }

    @Test
    void aConnectionThatIsKnownToHaveBeenTakenOverPassesOnOnlyCancels() {
        RawTrader old = bench.logOn("alice");
        bench.logOn("alice").send("D", "11=a|" + BUY_100);
        bench.pass(5);

        old.write(RawTrader.frame(old.body("D", "11=late|" + BUY_100))
                + RawTrader.frame(old.body("F", "11=x|41=a|37=K001|55=RAIN|54=1")));
        bench.pass(1);

        assertThat(bench.cluster.submitted).doesNotContainKey("late");
        assertThat(open()).isEmpty();
        assertThat(old.heard(35, 58)).anyMatch(heard -> heard.startsWith("35=5 58=another Logon has taken over"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResentCancelSparesLaterOrdersThoughOneOfThemPrecedesTheCopy(boolean replayedToo) {
        other.send("D", "11=earlier|" + BUY_100);
        String first = "11=q|530=7|60=" + other.time(0);
        bench.pass(2);
        other.send("D", "11=theirs|" + BUY_100);
        RawTrader engine = bench.logOn("alice");
        engine.send("D", "11=own|" + BUY_100);

        engine.send("q", (replayedToo ? "43=Y|122=" + engine.time(0) + "|" : "") + "97=Y|" + first);

        assertThat(open()).containsExactlyInAnyOrder("theirs", "own");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @Test
    void aResentOrderStaysOutOnlyIfItWasFirstSentBeforeTheCancel() {
        String before = other.time(0);
        pause();
        RawTrader engine = bench.logOn("alice");
        cancelAll(engine, "all");
        String after = engine.time(0);
        pause();

        engine.send("D", "97=Y|11=before|60=" + before + "|" + BUY_100);
        engine.send("D", "97=Y|11=after|60=" + after + "|" + BUY_100);

        assertThat(open()).containsExactly("after");
    }

    @Test
    void alsoIfBothWereFirstSentOnThatConnection() {
        RawTrader engine = bench.logOn("alice");
        String order = "11=a|60=" + engine.time(0) + "|" + BUY_100;
        bench.failNext(1, Refusal.Kind.TOO_FAST, false);
        engine.send("D", order);
        pause();
        cancelAll(engine, "all");

        engine.send("D", "97=Y|" + order);

        assertThat(bench.cluster.all()).isEmpty();
    }

    @Test
    void orIfTheCopiesTakeALongerWayAndTheCancelsIsARepeat() {
        RawTrader old = bench.logOn("alice");
        String time = "60=" + old.time(0);
        old.send("q", "11=q|530=7|" + time);
        bench.pass(3);
        RawTrader engine = bench.connect("alice");
        engine.clockOffsetSec = -1; // To the router this looks like a journey of a second.
        engine.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");

        engine.send("D", "97=Y|11=a|" + time + "|" + BUY_100);
        engine.send("q", "97=Y|11=q|530=7|" + time);

        assertThat(open()).isEmpty();
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @Test
    void aCopyThatEntersBeforeTheHeldCancelArrivesIsEndedIfItWasFirstSentBeforeThat() {
        RawTrader old = bench.logOn("alice");
        old.holdUp();
        String before = "60=" + old.time(0);
        old.send("q", "11=q|530=7|" + before);
        String after = "60=" + old.time(0);
        bench.pass(3);
        RawTrader engine = bench.connect("alice");
        engine.clockOffsetSec = -1;
        engine.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        engine.send("D", "97=Y|11=before|" + before + "|" + BUY_100);
        engine.send("D", "97=Y|11=after|" + after + "|" + BUY_100);
        assertThat(open()).hasSize(2);

        release(old);

        assertThat(open()).containsExactly("after");
    }

    @Test
    void aCancelThatSparesAnEarlierOrderForItsLogonIsNotConfirmed() {
        RawTrader old = bench.logOn("alice");
        bench.logOn("alice").send("D", "11=a|" + BUY_100);
        pause();

        cancelAll(old, "all");

        assertThat(open()).containsExactly("a");
        assertThat(old.heard(35, 531)).contains("35=r 531=0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsItsCopy(boolean resentByTheStandby) {
        RawTrader old = bench.logOn("alice");
        RawTrader standby = bench.logOn("alice");
        standby.send("D", "11=a|" + BUY_100);
        pause();
        String cancel = "11=q|530=7|60=" + old.time(0);
        old.send("q", cancel);
        pause();
        RawTrader engine = resentByTheStandby ? standby : bench.logOn("alice");

        engine.send("q", "97=Y|" + cancel);

        assertThat(open()).containsExactly("a");
        assertThat(engine.heard(35, 531)).contains("35=r 531=0");
    }

    @Test
    void aCopyIsConfirmedThoughAnOrderFollowedTheFirstAtOnce() {
        RawTrader old = bench.logOn("alice");
        old.send("D", "11=before|" + BUY_100);
        String cancel = "11=q|530=7|60=" + old.time(0);
        old.queue("q", cancel);
        old.send("D", "11=after|" + BUY_100);
        RawTrader engine = bench.logOn("alice");

        engine.send("q", "97=Y|" + cancel);

        assertThat(open()).containsExactly("after");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancelsCopyEndsAnOriginalOrderFromBeforeIt(boolean bothQueuedInTheEngine) {
        RawTrader old = bench.logOn("alice");
        String time = "60=" + old.time(0);
        if (bothQueuedInTheEngine) {
            pause();
        }
        old.send("D", "11=before|" + time + "|" + BUY_100);
        pause();
        old.send("D", "11=after|60=" + old.time(0) + "|" + BUY_100);
        old.hangUp();

        RawTrader engine = bench.connect("alice");
        engine.clockOffsetSec = bothQueuedInTheEngine ? 0 : 1;
        engine.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        engine.send("q", "97=Y|11=q|530=7|" + time);

        assertThat(open()).containsExactly("after");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStandbysLowNumbersDoNotPutItBeforeAnEarlierReplay(boolean cancelIsReplayed) {
        String time = other.time(0);
        bench.pass(2);
        RawTrader standby = bench.logOn("alice");
        if (cancelIsReplayed) {
            standby.send("D", "11=later|" + BUY_100);
        } else {
            cancelAll(standby, "later");
        }
        standby.hangUp();

        RawTrader engine = bench.connect("alice");
        engine.answersTestRequests = false;
        engine.nextOut = 24;
        engine.send("A", "98=0|108=30|789=2|554=alice-key-for-tests");
        engine.nextOut = 1;
        engine.queue("4", "43=Y|123=Y|36=23");
        engine.nextOut = 23;
        engine.send(
                cancelIsReplayed ? "q" : "D",
                "43=Y|122=" + time + "|11=old|60=" + time + "|" + (cancelIsReplayed ? "530=7" : BUY_100));

        assertThat(engine.heard(11)).contains("11=old");
        assertThat(open()).isEqualTo(cancelIsReplayed ? List.of("later") : List.of());
    }

    @CartesianTest
    void aCopyInWholeSecondsSparesAnOrderFromThatSecondAndSaysSo(
            @CartesianTest.Values(booleans = {false, true}) boolean ownOrder,
            @CartesianTest.Values(booleans = {false, true}) boolean coarseSendingTimes,
            @CartesianTest.Values(booleans = {false, true}) boolean newConnection,
            @CartesianTest.Values(ints = {0, 3}) int resentAfterSec) {
        RawTrader engine = logOn(0, coarseSendingTimes);
        RawTrader sender = ownOrder ? engine : other;
        sender.send("D", "11=earlier|" + BUY_100);
        bench.pass(2);
        String time = engine.time(0).replaceAll("[.].*", "");
        pause();
        assertThat(other.time(0)).startsWith(time);
        sender.send("D", "11=later|" + BUY_100);
        bench.pass(resentAfterSec);
        engine = newConnection ? logOn(0, coarseSendingTimes) : engine;

        engine.send("q", "97=Y|11=q|530=7|60=" + time);

        assertThat(open()).containsExactly("later");
        assertThat(engine.heard(35, 531)).contains("35=r 531=0");
    }

    @Test
    void itSaysSoEvenIfItsDateIsFromBeforeThatOrder() {
        RawTrader old = logOn(0, true);
        String time = "60=" + old.time(0);
        old.send("D", "11=a|" + time + "|" + BUY_100);
        RawTrader engine = logOn(5, true);

        engine.send("q", "97=Y|11=q|530=7|" + time);

        assertThat(open()).containsExactly("a");
        assertThat(engine.heard(35, 531)).contains("35=r 531=0");
    }

    @Test
    void itIsConfirmedIfTheFirstWasSaved() {
        RawTrader old = logOn(0, true);
        String cancel = "11=q|530=7|60=" + old.time(0);
        old.send("D", "11=before|" + BUY_100);
        old.send("q", cancel);
        old.send("D", "11=after|" + BUY_100);
        RawTrader engine = logOn(0, true);

        engine.send("q", "97=Y|" + cancel);

        assertThat(open()).containsExactly("after");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itEndsAnOrderFromThatSecondThatWasResentAheadOfIt(boolean coarseSendingTimes) {
        String time = "60=" + other.time(0).replaceAll("[.].*", "");
        bench.pass(3);
        RawTrader engine = logOn(0, coarseSendingTimes);

        engine.send("D", "97=Y|11=a|" + time + "|" + BUY_100);
        engine.send("q", "97=Y|11=q|530=7|" + time);

        assertThat(open()).isEmpty();
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @Test
    void butNotALaterOneWhoseTransactTimeWasCutShort() {
        String cancel = "97=Y|11=q|530=7|60=" + other.time(0);
        pause();
        bench.logOn("alice").send("D", "11=later|60=" + other.time(0).replaceAll("[.].*", "") + "|" + BUY_100);

        bench.logOn("alice").send("q", cancel);

        assertThat(open()).containsExactly("later");
    }

    @Test
    void aCopyStaysOutAfterItsCancelHasBeenForgotten() {
        String order = "11=a|60=" + other.time(0) + "|" + BUY_100;
        cancelAll(other, "all");
        bench.pass(310);
        assertThat(bench.cluster.apply(new CancelCommand.ForgetOldBars())).isTrue();

        RawTrader engine = bench.logOn("alice");
        engine.send("D", "97=Y|" + order);

        assertThat(engine.heard(11, 39)).containsExactly("11=a 39=8");
        assertThat(bench.cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyOfAnyAgeEntersIfNoCancelCanHaveFollowedIt(boolean oneCameLongBefore) {
        if (oneCameLongBefore) {
            cancelAll(other, "all");
        }
        bench.pass(130);
        String order = "11=a|60=" + other.time(0) + "|" + BUY_100;
        cancelAll(bench.logOn("bob"), "all");
        bench.pass(3_600);
        assertThat(bench.cluster.apply(new CancelCommand.ForgetOldBars())).isTrue();

        bench.logOn("alice").send("D", "97=Y|" + order);

        assertThat(open()).containsExactly("a");
    }

    /** Which of an order, a mass cancel and another order had taken effect when their connection was lost. */
    enum Saved {
        NOTHING,
        FIRST_ORDER,
        FIRST_ORDER_AND_CANCEL,
        BOTH_ORDERS
    }

    @CartesianTest
    void aReplayGoesByItsNumbersThoughAllItsTimesAreEqual(
            @CartesianTest.Enum Saved saved, @CartesianTest.Values(booleans = {false, true}) boolean wholeSeconds) {
        RawTrader engine = replayACancelBetweenTwoOrders(saved, wholeSeconds, List.of(0, 0, 0));

        assertThat(open()).containsExactlyInAnyOrder("after", "new");
        assertThat(engine.heard(35, 531)).contains("35=r 531=7");
    }

    @CartesianTest
    void aClockThatIsSetBackInAReplaySparesNoEarlierOrderAndEndsNoLaterOne(
            @CartesianTest.Enum Saved saved, @CartesianTest.Values(ints = {0, -5}) int cancelsOffsetSec) {
        RawTrader engine = replayACancelBetweenTwoOrders(saved, false, List.of(0, cancelsOffsetSec, -5));

        assertThat(engine.heard(35)).contains("35=r");
        assertThat(bench.cluster.all())
                .filteredOn(order -> order.stop() != null)
                .allMatch(order -> order.key().clientOrderId().equals("before"));
        assertThat(open()).contains("new").doesNotContain("before");
    }

    private RawTrader replayACancelBetweenTwoOrders(Saved saved, boolean wholeSeconds, List<Integer> offsetsSec) {
        RawTrader old = bench.logOn("alice");
        old.wholeSeconds = wholeSeconds;
        old.answersTestRequests = false;
        List<String> times = offsetsSec.stream().map(old::time).toList();
        long first = old.nextOut;
        List<String> types = List.of("D", "q", "D");
        List<String> fields = List.of("11=before|" + BUY_100, "11=q|530=7|60=" + times.get(1), "11=after|" + BUY_100);
        List<String> frames = IntStream.range(0, 3)
                .mapToObj(i -> {
                    old.clockOffsetSec = offsetsSec.get(i);
                    boolean lost = i == 1 && saved == Saved.BOTH_ORDERS;
                    return RawTrader.frame(lost ? old.body("0", "") : old.body(types.get(i), fields.get(i)));
                })
                .toList();
        old.write(String.join("", frames.subList(0, List.of(Saved.values()).indexOf(saved))));
        bench.settle();
        old.hangUp();
        bench.pass(-offsetsSec.get(2)); // FIX allows no OrigSendingTime after the SendingTime.

        RawTrader engine = bench.connect("alice");
        engine.wholeSeconds = wholeSeconds;
        engine.clockOffsetSec = old.clockOffsetSec;
        engine.nextOut = old.nextOut;
        engine.send("A", "98=0|108=30|789=2|554=alice-key-for-tests");
        long next = engine.nextOut;
        engine.nextOut = 1;
        engine.queue("4", "43=Y|123=Y|36=" + first);
        engine.nextOut = first;
        IntStream.range(0, 3)
                .forEach(i -> engine.queue(types.get(i), "43=Y|122=" + times.get(i) + "|" + fields.get(i)));
        engine.nextOut = next;
        engine.send("D", "11=new|" + BUY_100);
        bench.pass(1);
        return engine;
    }

    private RawTrader logOn(int clockOffsetSec, boolean wholeSeconds) {
        RawTrader engine = bench.connect("alice");
        engine.clockOffsetSec = clockOffsetSec;
        engine.wholeSeconds = wholeSeconds;
        engine.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        return engine;
    }

    private RawTrader holdACancelBetweenTwoOrders(HoldUp how) {
        other.send("D", "11=earlier|" + BUY_100);
        RawTrader engine = hold(how);
        cancelAll(engine, "held");
        pause();
        bench.cluster.enter("later", bench.cluster.named("earlier").terms().with(OrderOptions.NONE));
        return engine;
    }

    /** Gives an engine whose next messages will be held up. */
    private RawTrader hold(HoldUp how) {
        RawTrader engine = bench.connect("alice");
        if (how == HoldUp.STALL_AFTER_A_SLOW_LOGON) {
            bench.router.pauseFor(Duration.ofSeconds(2));
            engine.answersTestRequests = false;
        }
        engine.queue("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        bench.pass(2);
        bench.settle();
        assertThat(engine.all).anyMatch(message -> message.get(35).equals("A"));
        engine.answersTestRequests = true;
        if (how == HoldUp.CUT_LINK) {
            engine.holdUp();
        } else {
            bench.router.pauseFor(Duration.ofSeconds(2));
        }
        return engine;
    }

    private void release(RawTrader engine) {
        pause();
        engine.letThrough();
        bench.pass(3);
    }

    private void pause() {
        bench.world.runFor(Duration.ofMillis(500));
    }

    private static void cancelAll(RawTrader engine, String id) {
        engine.send("q", "11=" + id + "|530=7|60=" + engine.time(engine.clockOffsetSec));
    }

    private List<String> open() {
        return bench.cluster.all().stream()
                .filter(order -> order.stop() == null)
                .map(order -> order.key().clientOrderId())
                .toList();
    }
}
