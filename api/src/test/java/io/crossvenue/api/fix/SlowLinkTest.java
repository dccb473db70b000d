package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link that holds up every message equally, the Logon included, does not pass for a clock that is behind. */
class SlowLinkTest {
    private static final String CANCEL_ALL = "11=all|530=7|60=";

    private final Bench bench = new Bench();
    private final RawTrader other = bench.logOn("alice", "other", "");

    @Test
    void itsOrderStaysOutAfterAnotherSendersLaterCancelAll() {
        RawTrader slow = logOn(2, 0);
        slow.send("D", "11=held|" + BUY_100);
        bench.pass(1);

        other.send("q", CANCEL_ALL + other.time(0));
        bench.pass(3);

        assertThat(bench.cluster.all()).isEmpty();
        assertThat(slow.heard(11, 39)).containsExactly("11=held 39=8");
    }

    @Test
    void itsCancelsSpareAnotherSendersLaterOrder() {
        RawTrader slow = logOn(2, 0);
        other.send("D", "11=earlier|" + BUY_100);
        bench.pass(1);
        slow.send("q", CANCEL_ALL + slow.time(0));
        slow.send("F", "11=c|41=later|55=RAIN|54=1");
        bench.pass(1);

        other.send("D", "11=later|" + BUY_100);
        bench.pass(3);

        assertThat(bench.cluster.named("earlier").stop()).isNotNull();
        assertThat(bench.cluster.named("later").stop()).isNull();
    }

    @Test
    void itsOwnOrdersStillEnterAndAreCancelled() {
        RawTrader slow = logOn(2, 0);

        slow.send("D", "11=first|" + BUY_100);
        slow.send("q", CANCEL_ALL + slow.time(0));
        slow.send("D", "11=second|" + BUY_100);
        bench.pass(4);

        assertThat(bench.cluster.named("first").stop()).isNotNull();
        assertThat(bench.cluster.named("second").stop()).isNull();
    }

    @Test
    void aClockThatIsBehindOnAQuickLinkCostsNoOrderAndOnlyTheRegularTestRequests() {
        RawTrader behind = logOn(0, -2);
        other.send("q", CANCEL_ALL + other.time(0));
        bench.pass(1);

        behind.send("D", "11=new|" + BUY_100);
        bench.pass(70);

        assertThat(bench.cluster.named("new").stop()).isNull();
        assertThat(behind.all)
                .filteredOn(message -> message.getOrDefault(112, "").startsWith("clock:"))
                .hasSizeBetween(2, 3);
    }

    @Test
    void anEngineThatWasTooBusyToAnswerAtOnceLosesNoLaterOrder() {
        RawTrader behind = bench.connect("engine");
        behind.clockOffsetSec = -10;
        behind.answersTestRequests = false;
        behind.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests");
        bench.pass(5);
        behind.answersTestRequests = true;
        behind.send("0", "112=clock:1");
        other.send("q", CANCEL_ALL + other.time(0));
        bench.pass(1);

        behind.send("D", "11=new|" + BUY_100);

        assertThat(behind.heard(11, 39)).containsExactly("11=new 39=0");
    }

    @Test
    void anIdleSlowLinkIsAskedOnlyAFewTimesAMinute() {
        RawTrader slow = logOn(1, 0);

        bench.pass(25);

        assertThat(slow.all)
                .filteredOn(message -> message.getOrDefault(112, "").startsWith("clock:"))
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"200, 0", "2000, 2", "2000, 30"})
    void neitherAShortDelayNorAClockThatIsAheadHidesIt(int delayMillis, int clockOffsetSec) {
        RawTrader slow = logOn(Duration.ofMillis(delayMillis), clockOffsetSec);

        checkHeldOrderStaysOut(slow, Duration.ofMillis(delayMillis / 2));
    }

    @Test
    void norDoesAnEngineThatHasYetToAnswer() {
        RawTrader slow = bench.connect("engine");
        slow.linkDelay = Duration.ofSeconds(2);
        slow.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests");

        checkHeldOrderStaysOut(slow, Duration.ofSeconds(1));
    }

    @Test
    void norDoesAClockThatJumpsAheadAsTheLinkBecomesSlow() {
        RawTrader slow = logOn(0, 0);
        slow.clockOffsetSec = 5;
        slow.linkDelay = Duration.ofSeconds(2);

        checkHeldOrderStaysOut(slow, Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({"45, 0, 0", "200, 0, 0", "2000, 2, 2", "2000, 0, 5"})
    void aMassCancelSparesAnOrderFrom151MsLater(int delayMillis, int clockOffsetSec, int laterOffsetSec) {
        RawTrader slow = logOn(Duration.ofMillis(delayMillis), clockOffsetSec);
        slow.clockOffsetSec = laterOffsetSec;
        bench.cluster.down = true;
        slow.queue("q", CANCEL_ALL + slow.time(laterOffsetSec));
        bench.world.runFor(Duration.ofMillis(151));
        bench.cluster.down = false;

        other.send("D", "11=later|" + BUY_100);
        bench.pass(5);

        assertThat(slow.heard(35)).contains("35=r");
        assertThat(bench.cluster.named("later").stop()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"D", "F"})
    void aClockThatIsBehindCostsNoRequestThatComesBeforeItsFirstAnswer(String type) {
        other.send("q", CANCEL_ALL + other.time(0));
        other.send("D", "11=theirs|" + BUY_100);
        bench.pass(1);
        RawTrader behind = bench.connect("engine");
        behind.clockOffsetSec = -10;

        behind.write(RawTrader.frame(behind.body("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests"))
                + RawTrader.frame(
                        behind.body(type, "11=new|" + (type.equals("D") ? BUY_100 : "41=theirs|55=RAIN|54=1"))));
        bench.pass(1);

        assertThat(behind.heard(11, 39)).contains(type.equals("D") ? "11=new 39=0" : "11=new 39=4");
    }

    @Test
    @ExpectedToFail(
            value = "no round trip shows what a clock read before its connection",
            withExceptions = AssertionError.class)
    void aResentMassCancelSparesALaterOrderThoughItsClockWasSetBackMeanwhile() {
        String cancel = "97=Y|" + CANCEL_ALL + other.time(2);
        bench.pass(1);
        other.send("D", "11=later|" + BUY_100);
        bench.pass(2);

        logOn(0, 0).send("q", cancel);

        assertThat(bench.cluster.named("later").stop()).isNull();
    }

    /** A clock that is behind, with a slow way back, looks just like a right one with a slow way in. */
    @Test
    @ExpectedToFail(value = "no round trip shows which way is the slow one", withExceptions = AssertionError.class)
    void anOrderThatFollowsAConfirmedCancelAllEntersThoughAnswersAreSlow() {
        RawTrader distant = logOnAndAnswerAfter(Duration.ofMillis(400));
        other.send("q", CANCEL_ALL + other.time(0));
        bench.world.runFor(Duration.ofMillis(50));

        distant.send("D", "11=later|" + BUY_100);
        bench.pass(2);

        assertThat(distant.heard(11, 39)).contains("11=later 39=0");
    }

    @Test
    @ExpectedToFail(value = "no round trip shows which way is the slow one", withExceptions = AssertionError.class)
    void aMassCancelEndsAnotherSendersLatestOrderThoughAnswersAreSlow() {
        RawTrader distant = logOnAndAnswerAfter(Duration.ofMillis(400));
        other.send("D", "11=earlier|" + BUY_100);

        distant.send("q", CANCEL_ALL + distant.time(0));
        bench.pass(2);

        assertThat(bench.cluster.named("earlier").stop()).isNotNull();
    }

    private RawTrader logOnAndAnswerAfter(Duration delay) {
        RawTrader engine = bench.connect("engine");
        engine.answersTestRequests = false;
        bench.world.runFor(delay); // The handshake's answer is slow too.
        engine.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests");
        for (int question = 1; question <= 3; question++) {
            bench.world.runFor(delay);
            engine.send("0", "112=clock:" + question);
        }
        bench.pass(1);
        return engine;
    }

    private void checkHeldOrderStaysOut(RawTrader slow, Duration untilCancel) {
        slow.queue("D", "11=held|" + BUY_100);
        bench.world.runFor(untilCancel);

        other.send("q", CANCEL_ALL + other.time(0));
        bench.pass(5);

        assertThat(bench.cluster.all()).isEmpty();
        assertThat(slow.heard(11, 39)).containsExactly("11=held 39=8");
    }

    private RawTrader logOn(int delaySec, int clockOffsetSec) {
        return logOn(Duration.ofSeconds(delaySec), clockOffsetSec);
    }

    private RawTrader logOn(Duration delay, int clockOffsetSec) {
        RawTrader engine = bench.connect("engine");
        engine.linkDelay = delay;
        engine.clockOffsetSec = clockOffsetSec;
        engine.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests");
        bench.world.runFor(delay.multipliedBy(2).plusSeconds(1));
        return engine;
    }
}
