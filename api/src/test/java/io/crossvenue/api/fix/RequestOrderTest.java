package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static io.crossvenue.core.Refusal.Kind.OUTCOME_UNKNOWN;
import static io.crossvenue.core.Refusal.Kind.TOO_FAST;
import static io.crossvenue.core.Refusal.Kind.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One order's requests take effect in the order sent, a "no" is final, and a cancel needs no connection. */
class RequestOrderTest extends OneOrderFixture {
    private static final Terms HUNDRED = new Terms(Side.BUY, Outcome.YES, 100_00, 5_500, TimeInForce.GTC, 0);
    private static final List<String> NAMES = List.of("41=a", "41=g0", "37=K001|41=other");

    static Stream<Arguments> pairsOfNames() {
        return Stream.of(true, false)
                .flatMap(known -> NAMES.stream()
                        .flatMap(first -> Stream.concat(NAMES.stream(), Stream.of("41=g1"))
                                .map(second -> Arguments.of(first, second, known))));
    }

    @ParameterizedTest
    @MethodSource("pairsOfNames")
    void aReplacementWaitsForTheOneBeforeItWhateverEachCallsTheOrder(String first, String second, boolean known) {
        enterAndReplace();
        if (!known) {
            alice = bench.logOn("alice", alice.cursor);
        }
        cluster.holdNextChange();
        alice.queue("G", replace("g1", first, 500));
        alice.send("G", replace("g2", second, 50));
        cluster.release();

        assertThat(alice.heard(35, 11, 150)).endsWith("35=8 11=g1 150=5", "35=8 11=g2 150=5");
        assertThat(size()).isEqualTo(50_00);
    }

    @Test
    void requestsAboutOtherOrdersOnTheSymbolDoNotWait() {
        enterAndReplace();
        alice.send("D", "11=b|" + BUY_100);
        alice = bench.logOn("alice", alice.cursor);
        cluster.holdNextChange();
        alice.send("G", replace("g1", "41=a", 500));
        alice.send("F", "11=x|41=b|55=RAIN|54=1");

        assertThat(alice.heard(11, 150)).containsExactly("11=x 150=4");
    }

    @ParameterizedTest
    @ValueSource(longs = {-90, 0, 90})
    void aReplacementThatWasHeldUpUndoesNoLaterOne(long clockOffsetSec) {
        alice = bench.connect("alice");
        alice.clockOffsetSec = clockOffsetSec;
        alice.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        enterAndReplace();
        String held = RawTrader.frame(alice.body("G", replace("g1", "41=g0", 500)));
        bench.pass(1);
        secondEngine().send("G", replace("g2", "41=g0", 50));
        bench.pass(1);
        alice.write(held);

        assertThat(alice.heard(35, 11)).endsWith("35=9 11=g1");
        assertThat(size()).isEqualTo(50_00);
    }

    @Test
    void aHeldReplacementThatCountsWholeSecondsUndoesNoLaterOne() {
        alice.wholeSeconds = true;
        bench.pass(200);
        enterAndReplace();
        String held = RawTrader.frame(alice.body("G", replace("g1", "41=g0", 500)));
        bench.world.runFor(Duration.ofMillis(300));
        secondEngine().send("G", replace("g2", "41=g0", 50));
        alice.write(held);

        assertThat(alice.heard(35, 11)).endsWith("35=9 11=g1");
        assertThat(size()).isEqualTo(50_00);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacementFromAClockThatWasSetBackIsNotUndoneByAnOlderOne(boolean answersTestRequests) {
        enterAndReplace();
        bench.pass(5);
        RawTrader other = secondEngine();
        String held = RawTrader.frame(other.body("G", replace("g1", "41=a", 500)));
        bench.pass(1);
        alice.clockOffsetSec = -2;
        alice.answersTestRequests = answersTestRequests;
        alice.send("G", replace("g2", "41=g0", 50));
        bench.pass(answersTestRequests ? 0 : 1);
        other.write(held);

        assertThat(other.heard(35, 11)).endsWith("35=9 11=g1");
        assertThat(size()).isEqualTo(50_00);
    }

    @Test
    void norIsOneFromAClockThatStayedBackUntilJustAfterIt() {
        enterAndReplace();
        bench.pass(5);
        RawTrader other = secondEngine();
        alice.clockOffsetSec = -2;
        alice.send("0", "");
        String held = RawTrader.frame(other.body("G", replace("g1", "41=a", 500)));
        bench.pass(1);
        alice.queue("G", replace("g2", "41=g0", 50));
        alice.clockOffsetSec = 0;
        bench.settle();
        other.write(held);

        assertThat(other.heard(35, 11)).endsWith("35=9 11=g1");
        assertThat(size()).isEqualTo(50_00);
    }

    @Test
    void aLaterReplacementWithADeadlineMayTakeANameThatWasCalledUnknown() {
        enterAndReplace();
        alice.send("H", "11=g1|55=RAIN|54=1");
        alice.send("G", replace("g1", "41=g0", 50) + "|62=" + alice.time(10));

        assertThat(alice.heard(11, 150)).containsExactly("11=g1 150=I", "11=g1 150=5");
    }

    @Test
    void aReplacementThatWasRefusedStaysRefusedWhenAnEarlierCopyTurnsUp() {
        enterAndReplace();
        cluster.holdNextChange();
        String sent = alice.time(0);
        long number = alice.nextOut;
        alice.send("G", replace("g1", "41=g0", 500));
        reconnect();
        replay(number, "G", sent, replace("g1", "41=g0", 500));
        assertThat(alice.heard(35, 11)).endsWith("35=9 11=g1");

        cluster.release();
        bench.settle();

        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void aRefusalAfterAnUnansweredAttemptKeepsThatAttemptOut() {
        enterAndReplace();
        cluster.loseNextChange();
        alice.send("G", replace("g1", "41=g0", 500) + "|62=" + alice.time(1));
        cluster.down = true;
        bench.pass(2);
        assertThat(alice.take()).isEmpty();
        cluster.down = false;
        bench.pass(1);
        assertThat(alice.heard(35, 11, 58)).singleElement().asString().startsWith("35=9 11=g1 58=stale");

        cluster.slowMicros = 5_000_000;
        cluster.release();
        bench.settle();

        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void aReplacementThatWasSavedInTimeIsNotRefusedForComingAgainLate() {
        enterAndReplace();
        String fields = replace("g1", "41=g0", 500) + "|62=" + alice.time(1);
        alice.send("G", fields);
        bench.pass(2);
        alice.take();
        alice.send("G", "97=Y|" + fields);

        assertThat(alice.heard(11, 150, 38)).containsExactly("11=g1 150=I 38=500");
    }

    @Test
    void aReplacementPastItsValidUntilTimeIsRefused() {
        enterAndReplace();
        alice.send("G", replace("g1", "41=g0", 50) + "|62=" + alice.time(-60));

        assertThat(alice.heard(35, 58)).singleElement().asString().contains("35=9", "ValidUntilTime(62) has passed");
        assertThat(size()).isEqualTo(200_00);
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=a", "41=g0", "41=g1"})
    void aResentReplacementThatWasRefusedUnseenUndoesNoLaterOne(String secondNames) {
        enterAndReplace();
        alice.answersTestRequests = false;
        List<String> both = List.of(
                replace("g1", "41=g0", 500) + "|60=" + alice.time(0),
                replace("g2", secondNames, 50) + "|60=" + alice.time(0));
        bench.failNext(1, TOO_FAST, false);
        both.forEach(fields -> alice.send("G", fields));
        bench.pass(1);
        alice = bench.logOn("alice");
        alice.take();
        both.forEach(fields -> alice.send("G", "97=Y|" + fields));

        assertThat(alice.heard(35, 11, 38)).containsExactly("35=9 11=g1", "35=8 11=g2 38=50");
        assertThat(size()).isEqualTo(50_00);
    }

    @ParameterizedTest
    @CsvSource({"41=g0, 41=g1, false", "41=g0, 41=a, false", "41=a, 41=a, true"})
    void resentReplacementsThatNeverArrivedAreTaken(String first, String second, boolean stamped) {
        enterAndReplace();
        bench.pass(1);
        String stamp = stamped ? "|60=" + alice.time(0) : "";
        bench.pass(1);
        alice = bench.logOn("alice");
        alice.take();
        alice.queue("G", "97=Y|" + replace("g1", first, 500) + stamp);
        alice.send("G", "97=Y|" + replace("g2", second, 50) + stamp);

        assertThat(alice.heard(11, 150)).containsExactly("11=g1 150=5", "11=g2 150=5");
    }

    @ParameterizedTest
    @CsvSource({"H, 11=a|55=RAIN|54=1", "F, 11=x|41=a|55=RAIN|54=1", "G, 11=g|41=a|" + BUY_100})
    void anOrderThatWasCalledUnknownNeverEntersButALaterMessageDoes(String type, String fields) {
        cluster.holdNextChange();
        alice.send("D", "11=a|" + BUY_100);
        alice = bench.logOn("alice");
        alice.send(type, fields);
        assertThat(alice.heard(39)).containsExactly("39=8");

        cluster.release();
        bench.settle();
        assertThat(cluster.all()).isEmpty();

        alice.send("D", "11=a|" + BUY_100);
        assertThat(alice.heard(11, 150)).containsExactly("11=a 150=0");
    }

    @ParameterizedTest
    @CsvSource({"H, 11=a|55=RAIN|54=1", "F, 11=x|41=a|55=RAIN|54=1", "G, 11=g|41=a|" + BUY_100})
    void anOrderIsNotCalledUnknownUnlessThatCanBeSaved(String type, String fields) {
        cluster.cannotRuleOut = true;
        alice.send(type, fields);

        assertThat(alice.heard(35, 39, 380)).containsExactly("35=j 380=4");
    }

    @Test
    void anEngineThatCountsWholeSecondsCanEnterAnOrderAsSoonAsItIsToldThatThereIsNone() {
        alice.wholeSeconds = true;
        alice.send("H", "11=a|55=RAIN|54=1");
        List<String> heard = new ArrayList<>();
        for (int turns = 0; turns < 100 && heard.isEmpty(); turns++) {
            heard.addAll(alice.heard(39));
        }
        alice.send("D", "11=a|" + BUY_100);
        heard.addAll(alice.heard(39));

        assertThat(heard).containsExactly("39=8", "39=0");
    }

    @Test
    void anOrderThatIsStillPendingWhenItsCancelHasWaitedIsNeverEntered() {
        cluster.loseNextChange();
        cluster.down = true;
        alice.send("D", "11=a|" + BUY_100);
        alice.send("F", "11=x|41=a|55=RAIN|54=1");
        bench.pass(20);
        cluster.down = false;
        bench.pass(1);
        cluster.release();

        assertThat(alice.heard(35, 11, 39)).containsExactly("35=8 11=a 39=A", "35=8 11=a 39=8", "35=9 11=x 39=8");
        assertThat(cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancelPassesAReplacementThatKeepsBeingRetried(boolean overRate) {
        alice = bench.connect("alice");
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        enterAndReplace();
        cluster.amendmentsTooFast = overRate;
        cluster.sessionsDown = !overRate;
        alice.send("G", (overRate ? "97=Y|" : "") + replace("g1", "41=g0", 500) + (overRate ? "" : "|110=5"));
        alice.send("F", "11=x|41=g1|55=RAIN|54=1");
        bench.pass(1);
        assertThat(alice.heard(11, 150)).containsExactly("11=x 150=4");

        cluster.amendmentsTooFast = false;
        cluster.sessionsDown = false;
        bench.pass(1);
        assertThat(alice.heard(35, 11, 102)).containsExactly("35=9 11=g1 102=0");
    }

    @Test
    void twoCancelsOfOneOrderThatBothWaitAreBothAnswered() {
        enterAndReplace();
        cluster.answers.shut();
        bench.failNext(2, UNAVAILABLE, false);
        alice.send("F", "11=x1|41=a|37=K001|55=RAIN|54=1");
        alice.send("F", "11=x2|41=a|37=K001|55=RAIN|54=1");
        bench.pass(1);
        cluster.answers.open();

        assertThat(alice.heard(35, 379, 380)).containsExactly("35=j 379=x1 380=4", "35=j 379=x2 380=4");
    }

    @Test
    void aLogonsNumberIsNoProofThatAReportWasRead() {
        alice = bench.connect("alice");
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        alice.send("D", "11=a|" + BUY_100);
        bench.pass(5);
        alice.answersTestRequests = false;
        cluster.fill("a", "alder", 5_000, 100, 0);
        long fill = Long.parseLong(
                alice.take().stream().reduce((one, next) -> next).orElseThrow().get(34));
        alice.hangUp();
        long next = alice.nextOut;
        alice = bench.connect("alice");
        alice.nextOut = next;
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        alice.send("2", "7=" + (fill + 1) + "|16=0");

        assertThat(alice.heard(97, 150)).contains("97=Y 150=F");
    }

    @Test
    void cancelsBehindTheirOrdersOutliveTheConnection() {
        cluster.holdNextChange();
        for (int n = 0; n < 5; n++) {
            alice.queue("D", "11=a" + n + "|" + BUY_100);
            alice.queue("G", replace("g" + n, "41=a" + n, 500));
            alice.queue("F", "11=x" + n + "|41=g" + n + "|55=RAIN|54=1");
        }
        alice.hangUp();
        cluster.release();
        bench.settle();

        assertThat(cluster.all()).extracting(Order::status).hasSize(5).containsOnly(Status.CANCELLED);
    }

    @Test
    void aCancelOfUnknownOutcomeIsRepeatedAfterItsConnectionHasClosed() {
        enterAndReplace();
        bench.failNext(1, OUTCOME_UNKNOWN, false);
        bench.failNext(20, UNAVAILABLE, false);
        alice.send("F", "11=x|41=a|55=RAIN|54=1");
        alice.hangUp();
        bench.pass(10);

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void anOrderOfUnknownOutcomeDoesNotOutliveTheCancelThatWasLeftBehindIt() {
        cluster.loseNextChange();
        alice.queue("D", "11=a|" + BUY_100);
        alice.send("F", "11=x|41=a|55=RAIN|54=1");
        alice.hangUp();
        cluster.release();
        bench.settle();

        assertThat(cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"F, 0, 500", "G, 0, 500", "F, -90, 500", "F, 90, 500", "F, 0, -5", "G, 0, -5", "F, -90, -5", "F, 90, -5"
    })
    void aReplayReachesOnlyAnOrderThatCameBeforeIt(String type, long clockOffsetSec, long orderLaterMillis) {
        alice = bench.connect("alice");
        alice.clockOffsetSec = clockOffsetSec;
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        alice.send("D", "11=first|" + BUY_100);
        bench.pass(5);
        alice.hangUp();
        if (orderLaterMillis < 0) {
            cluster.enter("a", HUNDRED);
        }
        bench.world.runFor(Duration.ofMillis(Math.max(0, -orderLaterMillis)));
        String sent = alice.time(clockOffsetSec);
        long number = alice.nextOut++;
        if (orderLaterMillis > 0) {
            bench.world.runFor(Duration.ofMillis(orderLaterMillis));
            cluster.enter("a", HUNDRED);
        }
        bench.pass(2);
        reconnect();
        replay(number, type, sent, type.equals("F") ? "11=x|41=a|55=RAIN|54=1" : replace("x", "41=a", 50));

        boolean untouched = !cluster.named("a").isFinal() && size() == 100_00;
        assertThat(untouched).isEqualTo(orderLaterMillis > 0);
        assertThat(alice.heard(35, 11)).endsWith(untouched ? "35=9 11=x" : "35=8 11=x");
    }

    @ParameterizedTest
    @CsvSource({"H, 11=lost", "H, 11=lost|37=K009", "F, 11=x|41=lost", "G, 11=x|41=lost|38=5|40=2|44=0.55"})
    void aRequestAboutALostOrderIsNotToldThatThereIsNone(String type, String fields) {
        bench.failNext(10, Refusal.Kind.FORGOTTEN, false);

        alice.send(type, fields + "|55=RAIN|54=1");
        bench.pass(1);

        assertThat(alice.heard(35, 39, 380)).containsExactly("35=j 380=0");
    }

    @ParameterizedTest
    @CsvSource({"H, 11=held", "F, 11=x|41=held", "G, 11=x|41=held|38=5|40=2|44=0.55"})
    void aNameThatMayBeLostIsNotCalledUnknownAndIsStillKeptOut(String type, String fields) {
        cluster.historyLost = true;

        alice.send(type, fields + "|55=RAIN|54=1");
        bench.pass(1);

        assertThat(alice.heard(35, 39, 380, 58))
                .as("the leader's answer")
                .containsExactly("35=j 380=0 58=history was lost");
    }

    @Test
    void aCancelThatFindsNoLeaderGetsTheReasonThatTellsAnEngineToMove() {
        enterAndReplace();
        cluster.down = true;

        alice.send("F", "11=x|41=a|55=RAIN|54=1");
        bench.pass(5);

        assertThat(alice.heard(35, 380)).containsExactly("35=j 380=4");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aHeldReplacementOfAnEarlierLogonUndoesNoLaterOneWhateverItsClockShowed(int aheadSec) {
        enterAndReplace();
        alice.clockOffsetSec = aheadSec;
        String held = RawTrader.frame(alice.body("G", replace("g1", "41=a", 500)));
        bench.logOn("alice").send("G", replace("g2", "41=g0", 50));

        alice.write(held);
        bench.pass(1);

        assertThat(size()).isEqualTo(50_00);
        assertThat(alice.closed).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"100, 300", "300, 100", "100, 100", "0, 2000", "2000, 2001"})
    void theLaterOfTwoHeldReplacementsFromDifferentSessionsStands(long firstComesMillis, long lastComesMillis) {
        enterAndReplace();
        RawTrader other = secondEngine();
        bench.pass(1);
        String first = RawTrader.frame(alice.body("G", replace("g1", "41=a", 500)));
        bench.world.runFor(Duration.ofMillis(300));
        String last = RawTrader.frame(other.body("G", replace("g2", "41=a", 50)));

        for (long millis = 0; millis <= Math.max(firstComesMillis, lastComesMillis); millis++) {
            alice.write(millis == firstComesMillis ? first : "");
            other.write(millis == lastComesMillis ? last : "");
            bench.world.runFor(Duration.ofMillis(1));
        }

        assertThat(other.heard(11, 150)).endsWith("11=g2 150=5");
        assertThat(size()).isEqualTo(50_00);
    }

    @Test
    void aReplayedCancelTakesEffectIfItsFirstCopyWasToldToComeAgain() {
        alice = bench.connect("alice");
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        enterAndReplace();
        bench.pass(5);
        alice.answersTestRequests = false;
        bench.failNext(1, Refusal.Kind.NOT_FOUND, false);
        bench.failNext(1, UNAVAILABLE, false);
        String sent = alice.time(0);
        long number = alice.nextOut;
        alice.send("F", "11=x|41=g0|55=RAIN|54=1");
        assertThat(alice.heard(35, 380)).endsWith("35=j 380=4");

        reconnect();
        replay(number, "F", sent, "11=x|41=g0|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"D, false", "G, false", "D, true", "G, true"})
    void aSessionThatFillsUpWhileShard0IsDownGoesOnOnTheOthersUntilItCanBeReplaced(
            String type, boolean majorityLinked) {
        alice = bench.connect("alice");
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        enterAndReplace();
        alice.send("D", "11=snow|" + BUY_100.replace("RAIN", "SNOW"));
        cluster.secondShard = "SNOW";
        cluster.outOfReach = majorityLinked ? List.of() : List.of(0);
        cluster.leaderless = List.of(0);
        cluster.sessionsDown = true;
        for (int n = 0; n < TradingSession.REQUESTS_MAX + 10; n++) {
            alice.queue(type, replace("n" + n, "41=a", 50));
        }
        bench.pass(2);
        assertThat(alice.heard(35)).doesNotContain("35=5", "35=j", "35=9");

        alice.send("G", replace("less", "41=snow", 10).replace("RAIN", "SNOW"));
        alice.send("F", "11=x|41=less|55=SNOW|54=1");
        assertThat(alice.heard(11, 150)).containsExactly("11=less 150=5", "11=x 150=4");

        cluster.outOfReach = List.of();
        cluster.leaderless = List.of();
        bench.pass(2);
        assertThat(alice.heard(35)).endsWith("35=5");
    }

    @Test
    void cancelsThatWereAnsweredAheadOfAReplacementTakeUpNoRoom() {
        enterAndReplace();
        alice.send("D", "11=snow|" + BUY_100.replace("RAIN", "SNOW"));
        cluster.holdNextChange();
        alice.send("G", replace("g1", "41=g0", 50));
        cluster.down = true;
        for (int n = 1; n < TradingSession.CANCELS_MAX; n++) {
            alice.queue("F", "11=y" + n + "|41=a|55=RAIN|54=1");
        }
        bench.pass(2);
        assertThat(alice.heard(35, 380)).filteredOn("35=j 380=4"::equals).hasSize(TradingSession.CANCELS_MAX - 1);
        cluster.down = false;

        alice.send("F", "11=x|41=snow|55=SNOW|54=1");
        alice.send("G", replace("g2", "41=g1", 10));
        assertThat(alice.heard(11, 150)).containsExactly("11=x 150=4");

        cluster.release();
        assertThat(alice.heard(11, 150)).containsExactly("11=g1 150=5", "11=g2 150=5");
    }

    /** With its numbers going on, and without closing the old connection. */
    private void reconnect() {
        alice.stopReading(true);
        RawTrader before = alice;
        alice = bench.connect("alice");
        alice.nextOut = before.nextOut;
        alice.clockOffsetSec = before.clockOffsetSec;
        alice.send("A", "98=0|108=30|554=alice-key-for-tests");
        bench.pass(2);
    }

    /** As a stock engine answers a ResendRequest: all but this message is filled as a gap. */
    private void replay(long number, String type, String firstSent, String fields) {
        long next = alice.nextOut;
        alice.answersTestRequests = false; // An answer would take one of the old numbers.
        alice.nextOut = alice.all.stream()
                .filter(message -> message.get(35).equals("2"))
                .mapToLong(message -> Long.parseLong(message.get(7)))
                .findFirst()
                .orElseThrow();
        if (alice.nextOut < number) {
            alice.send("4", "43=Y|123=Y|36=" + number);
            alice.nextOut = number;
        }
        alice.send(type, "43=Y|122=" + firstSent + "|" + fields);
        alice.send("4", "43=Y|123=Y|36=" + next);
        alice.nextOut = next;
        alice.answersTestRequests = true;
    }
}
