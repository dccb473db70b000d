package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an engine is told of a ClOrdID that no order has, and what may follow. No clock decides any of it. */
class UnknownNameTest extends OneOrderFixture {
    private static final String LOGON = "98=0|108=30|554=alice-key-for-tests";

    @ParameterizedTest
    @CsvSource({"H, 100, 0", "F, 100, 0", "G, 100, 0", "H, 60000, 0", "F, 60000, 0", "H, 1, -5", "F, 1, -5"})
    void anOrderThatFollowsTheAnswerEntersWhateverTheClockShows(String type, long tickMillis, long stepSec) {
        alice.tickMillis = tickMillis;
        for (int n = 0; n < 10; n++) {
            ask(type, "o" + n);
            assertThat(alice.heard(39)).containsExactly("39=8");
            alice.clockOffsetSec += stepSec;
            alice.send("D", "11=o" + n + "|" + BUY_100);

            assertThat(alice.heard(11, 150)).containsExactly("11=o" + n + " 150=0");
            bench.world.runFor(Duration.ofMillis(7));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"H", "F", "G"})
    void anOrderFromBeforeItStaysOutThoughTheClockWasSetBackBetweenThem(String type) {
        String held = RawTrader.frame(alice.body("D", "11=a|" + BUY_100));
        RawTrader first = alice;
        alice = bench.logOn("alice");
        alice.clockOffsetSec = -5;
        ask(type, "a");
        assertThat(alice.heard(39)).containsExactly("39=8");

        first.write(held);

        assertThat(first.heard(35, 58)).singleElement().asString().contains("35=5", "another Logon");
        assertThat(cluster.all()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"D, 11=b|, 110=5|", "G, 11=b|41=g0|, 62=20200101-00:00:00|"})
    void aRejectionThatNeedsNoLeaderIsFinalForAnotherEngineToo(String type, String names, String fault) {
        enterAndReplace();
        String request = names + BUY_100.replace("38=100", "38=500");
        String held = RawTrader.frame(alice.body(type, request));
        RawTrader backup = secondEngine();

        backup.send(type, fault + request);
        assertThat(backup.heard(35, 11, 150)).containsAnyOf("35=8 11=b 150=8", "35=9 11=b");
        alice.write(held);
        bench.pass(1);

        assertThat(cluster.all()).hasSize(1);
        assertThat(size()).isEqualTo(200_00);
    }

    @Test
    void aCancelOfAnEarlierLogonIsStillCarriedOut() {
        enterAndReplace();
        bench.logOn("alice").send("D", "11=b|" + BUY_100);

        alice.send("F", "11=x|41=a|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"true, true, ''", "true, false, ''", "false, true, ''", "false, false, ''", "true, false, 97=Y|"})
    void butItSparesAnOrderThatALaterLogonGaveTheName(boolean heardOfTheOrder, boolean hangsUp, String resent) {
        RawTrader first = alice;
        String held = RawTrader.frame(first.body("F", "11=x|41=a|55=RAIN|54=1"));
        alice = bench.logOn("alice");
        ask("H", "a");
        assertThat(alice.heard(39)).containsExactly("39=8");
        if (!heardOfTheOrder) {
            cluster.stream.shut();
        }
        alice.send("D", resent + "11=a|" + BUY_100);

        cluster.answers.shut();
        first.write(held);
        if (hangsUp) {
            first.hangUp();
        }
        cluster.answers.open();
        cluster.stream.open();
        bench.pass(1);

        assertThat(cluster.named("a").isFinal()).isFalse();
        if (!hangsUp) {
            assertThat(first.heard(35, 11)).contains("35=9 11=x");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void andOneThatGotItFromAReplacementOrAnotherEngineAfterItWasRuledOut(boolean replacement, boolean hangsUp) {
        enterAndReplace();
        RawTrader first = alice;
        String held = RawTrader.frame(first.body("F", "11=x|41=b|55=RAIN|54=1"));
        alice = bench.logOn("alice");
        ask("H", "b");
        if (replacement) {
            alice.send("G", replace("b", "41=g0", 300));
        } else {
            secondEngine().send("D", "11=b|" + BUY_100);
        }

        cluster.answers.shut();
        first.write(held);
        if (hangsUp) {
            first.hangUp();
        }
        cluster.answers.open();
        bench.pass(1);

        assertThat(cluster.named(replacement ? "a" : "b").isFinal()).isFalse();
    }

    @Test
    void itEndsAnotherEnginesOrderThatHadTheNameBeforeItWasSent() {
        secondEngine().send("D", "11=a|" + BUY_100);
        bench.pass(5);
        bench.logOn("alice").send("G", replace("g0", "41=a", 200));

        alice.send("F", "11=x|41=a|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"alice-2, 41=a", "alice, 41=a|37=K001"})
    void itEndsOneThatIsAnotherEnginesOrIsNamedByItsOrderId(String sender, String names) {
        bench.logOn("alice", sender, "").send("D", "11=a|" + BUY_100);

        alice.send("F", "11=x|" + names + "|55=RAIN|54=1");

        assertThat(cluster.named("a").status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNameOfAnotherEnginesReplacementDoesNotCallThisEnginesOrderDead(boolean arrived) {
        enterAndReplace();
        RawTrader other = secondEngine();
        if (arrived) {
            other.send("G", replace("g1", "41=g0", 500).replace("54=1", "54=2"));
        }

        assertMustNameItsOrder(alice, "g1");

        alice.take();
        ask("H", "g1");
        assertThat(alice.heard(39)).as("once that order has ended").containsExactly("39=8");
    }

    @Test
    void anOrderThatItsOwnSessionsRaiseOvertookIsEnteredAllTheSame() {
        cluster.holdNextChange();
        alice.send("D", "11=slow|" + BUY_100);
        cluster.loseNextChange();
        alice.send("D", "11=lost|" + BUY_100);
        ask("H", "other");

        cluster.release();
        bench.pass(1);

        assertThat(alice.heard(11, 150)).contains("11=slow 150=0", "11=lost 150=0");
        assertThat(alice.closed).isFalse();
    }

    @Test
    void theNameOfAReplacementThatNoRouterSawDoesNotCallItsOrderDead() {
        enterAndReplace();
        alice.body("G", replace("g1", "41=g0", 500));

        assertMustNameItsOrder(bench.logOn("alice"), "g1");
    }

    @Test
    void norDoesItOnceThatOrderIsResent() {
        alice = bench.logOn("alice");
        alice.send("D", "97=Y|11=a|" + BUY_100);

        assertMustNameItsOrder(alice, "g1");
    }

    @Test
    void norDoesTheNameOfAReplacementThatItsOrderHasTrimmed() {
        enterAndReplace();
        for (int n = 1; n < 5; n++) {
            alice.send("G", replace("g" + n, "41=g" + (n - 1), 200 + n));
        }
        cluster.trim("a");

        assertMustNameItsOrder(alice, "g0");
    }

    @Test
    void anOpenOrderOnAnotherSymbolLeavesANameUnknown() {
        alice.send("D", "11=snow|" + BUY_100.replace("RAIN", "SNOW"));
        alice = bench.logOn("alice");
        alice.take();

        ask("F", "a");

        assertThat(alice.heard(35, 39)).containsExactly("35=9 39=8");
    }

    @Test
    void aReplayedCancelSparesTheOrderThatFollowedItsRefusalInTheSameTick() {
        alice.tickMillis = 60_000;
        alice.answersTestRequests = false;
        String sent = alice.time(0);
        long number = alice.nextOut;
        ask("F", "a");
        alice.send("D", "11=a|" + BUY_100);
        assertThat(alice.heard(39)).containsExactly("39=8", "39=0");

        logOnAgain(LOGON);
        replay(number, "F", sent, "11=xa|41=a|55=RAIN|54=1");

        assertThat(alice.heard(35, 11)).endsWith("35=9 11=xa");
        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    /** Only an engine that has lost what it had read is asked for the skipped order. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplayDoesNotEnterAnOrderThatWasCalledUnknownAfterACursorSkippedIt(boolean lostItsStore) {
        ask("H", "other");
        bench.pass(3);
        alice.answersTestRequests = false;
        String sent = alice.time(0);
        long number = alice.nextOut;
        alice.nextOut++;
        logOnAgain("98=0|108=30|95=" + alice.cursor.length() + "|96=" + alice.cursor + "|554=alice-key-for-tests");
        ask("H", "a");
        assertThat(alice.heard(39)).containsExactly("39=8");
        alice.hangUp();

        logOnAgain(lostItsStore ? LOGON + "|789=1" : LOGON);
        replay(number, "D", sent, "11=a|" + BUY_100);

        assertThat(alice.heard(11, 39)).isEqualTo(lostItsStore ? List.of("11=a 39=8") : List.of());
        assertThat(cluster.all()).isEmpty();
    }

    @Test
    void aCancelThatACursorSkippedSparesTheOrderThatWasGivenItsNameInTheSameTick() {
        alice.tickMillis = 60_000;
        alice.answersTestRequests = false;
        String sent = alice.time(0);
        long number = alice.nextOut++;
        logOnAgain("98=0|108=30|95=" + alice.cursor.length() + "|96=" + alice.cursor + "|554=alice-key-for-tests");
        alice.tickMillis = 60_000;
        ask("H", "a");
        alice.send("D", "11=a|" + BUY_100);
        assertThat(alice.heard(39)).containsExactly("39=8", "39=0");

        logOnAgain(LOGON);
        replay(number, "F", sent, "11=x|41=a|55=RAIN|54=1");

        assertThat(cluster.named("a").isFinal()).isFalse();
    }

    @Test
    void aReplayThatRejectsAnOrderDoesNotGoOnToEnterItsRepeat() {
        alice = bench.connect("alice");
        alice.answersTestRequests = false;
        alice.send("A", LOGON);
        String sent = alice.time(0);
        long number = alice.nextOut;
        bench.failNext(1, Refusal.Kind.UNAVAILABLE, false);
        alice.send("D", "11=a|" + BUY_100);
        alice.nextOut++;

        logOnAgain(LOGON);
        replay(number, "D", sent, "11=a|" + BUY_100);
        alice.send("D", "43=Y|122=" + sent + "|11=a|" + BUY_100);

        assertThat(alice.heard(11, 39)).containsExactly("11=a 39=8", "11=a 39=8");
        assertThat(cluster.all()).isEmpty();
    }

    @Test
    void aReplacementWhoseRefusalWasNeverSavedUndoesNoLaterOneFromAClockThatWasSetBack() {
        alice = bench.connect("alice");
        alice.answersTestRequests = false;
        alice.send("A", LOGON);
        alice.send("D", "11=a|" + BUY_100);
        cluster.sessionsDown = true;
        cluster.amendmentsOverLimit = true;
        String sent = alice.time(0);
        long number = alice.nextOut;
        alice.send("G", replace("g1", "41=a", 500));
        cluster.amendmentsOverLimit = false;
        alice.clockOffsetSec = -1;
        alice.send("G", replace("g2", "41=a", 10));
        bench.pass(1);
        alice.hangUp();
        cluster.sessionsDown = false;

        logOnAgain(LOGON);
        replay(number, "G", sent, replace("g1", "41=a", 500));

        assertThat(alice.heard(35, 11)).endsWith("35=9 11=g1");
        assertThat(size()).isEqualTo(10_00);
    }

    @Test
    void cancelsThatSucceedDoNotMakeANameDoubtful() {
        for (int n = 0; n <= OrderNames.REFUSED_MAX; n++) {
            alice.queue("D", "11=o" + n + "|" + BUY_100);
            ask("F", "o" + n);
        }
        alice.take();

        ask("H", "other");

        assertThat(alice.heard(39)).containsExactly("39=8");
    }

    private void ask(String type, String name) {
        alice.send(
                type,
                switch (type) {
                    case "F" -> "11=x" + name + "|41=" + name + "|55=RAIN|54=1";
                    case "G" -> replace("g" + name, "41=" + name, 50);
                    default -> "11=" + name + "|55=RAIN|54=1";
                });
    }

    private void logOnAgain(String logon) {
        long next = alice.nextOut;
        long clockOffsetSec = alice.clockOffsetSec;
        alice = bench.connect("alice");
        alice.clockOffsetSec = clockOffsetSec;
        alice.answersTestRequests = false;
        alice.nextOut = next;
        alice.send("A", logon);
        bench.pass(2);
        alice.take();
    }

    /** All before this message is filled as a gap. */
    private void replay(long number, String type, String firstSent, String fields) {
        alice.nextOut = 1;
        alice.send("4", "43=Y|123=Y|36=" + number);
        alice.nextOut = number;
        alice.send(type, "43=Y|122=" + firstSent + "|" + fields);
    }
}
