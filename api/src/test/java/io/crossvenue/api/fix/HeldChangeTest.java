package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** A cancel or a replacement that was held up does not reach an order that has been given its OrigClOrdID since. */
class HeldChangeTest {
    private final Bench bench = new Bench();
    private final RawTrader main = bench.logOn("alice", "main", "");

    @CartesianTest
    void whicheverEngineSentThat(
            @Values(strings = {"F", "G"}) String type, @Values(strings = {"main", "backup"}) String engine) {
        checkSpared(type, engine);
    }

    @CartesianTest
    void norIfItsClockHadJumpedAhead(@Values(strings = {"F", "G"}) String type) {
        main.clockOffsetSec = 20;
        checkSpared(type, "main");
    }

    private void checkSpared(String type, String engine) {
        main.holdUp();
        main.send("D", "11=a|" + BUY_100);
        main.send(type, "11=change|41=a|" + BUY_100.replace("38=100", "38=500"));
        bench.pass(1);
        RawTrader next = bench.logOn("alice", engine, "");
        next.send("H", "11=a|55=RAIN|54=1");
        next.send("D", "11=a|" + BUY_100.replace("38=100", "38=50"));

        main.letThrough();
        bench.pass(3);

        assertSpared();
    }

    @CartesianTest
    void norIfItsClockJumpedAheadWhileItsRouterStalled(
            @Values(strings = {"F", "G"}) String type, @Values(booleans = {false, true}) boolean logsOnAgain) {
        main.send("D", "11=first|" + BUY_100);
        bench.router.pauseFor(Duration.ofSeconds(3));
        main.clockOffsetSec = 20;
        main.send(type, "11=change|41=a|" + BUY_100.replace("38=100", "38=500"));
        if (logsOnAgain) {
            bench.logOn("alice", "main", "");
        }
        bench.pass(2);

        bench.cluster.enter("a", bench.cluster.named("first").terms().with(OrderOptions.NONE));
        bench.pass(4);

        assertSpared();
    }

    @Test
    void butACancelEndsAnEarlierOrderThatWasSavedAfterItWasSent() {
        RawTrader backup = bench.logOn("alice", "backup", "");
        main.holdUp();
        backup.holdUp();
        main.send("D", "11=a|" + BUY_100);
        bench.pass(1);
        backup.send("F", "11=c|41=a|55=RAIN|54=1");
        bench.pass(1);

        main.letThrough();
        bench.settle();
        backup.letThrough();
        bench.pass(1);

        assertThat(bench.cluster.named("a").stop()).isNotNull();
    }

    @Test
    void andItsReplayEndsOneWhoseReplacementWasSavedLate() {
        main.send("D", "11=a|" + BUY_100);
        main.answersTestRequests = false;
        main.holdUp();
        main.send("G", "11=r|41=a|" + BUY_100.replace("38=100", "38=50"));
        String sent = main.time(0);
        long lost = main.nextOut;
        bench.pass(1);
        main.letThrough();
        bench.pass(1);
        main.hangUp();
        assertThat(bench.cluster.named("a").amendments()).hasSize(1);

        RawTrader again = bench.connect("main");
        again.nextOut = lost + 1;
        again.send("A", "98=0|108=30|789=2|553=alice|554=alice-key-for-tests");
        again.answersTestRequests = false;
        again.nextOut = 1;
        again.queue("4", "43=Y|123=Y|36=" + lost);
        again.nextOut = lost;
        again.send("F", "43=Y|122=" + sent + "|11=c|41=r|55=RAIN|54=1");

        assertThat(bench.cluster.named("a").stop()).isNotNull();
    }

    @Test
    void andAClockThatWasSetBackStopsNoCancel() {
        main.clockOffsetSec = -5;
        main.send("0", "");
        bench.logOn("alice", "backup", "").send("D", "11=a|" + BUY_100);
        bench.pass(1);

        main.send("F", "11=c|41=a|55=RAIN|54=1");

        assertThat(bench.cluster.named("a").stop()).isNotNull();
    }

    @Test
    void aLinkThatHasBecomeSlowDoesNotPassForOne() {
        RawTrader backup = bench.logOn("alice", "backup", "");
        main.answersTestRequests = false;
        String heartbeat = RawTrader.frame(main.body("0", ""));
        bench.pass(1);
        String cancel = RawTrader.frame(main.body("F", "11=c|41=a|55=RAIN|54=1"));
        bench.pass(1);
        backup.send("D", "11=a|" + BUY_100);

        main.write(heartbeat);
        bench.pass(1);
        main.write(cancel);
        bench.pass(1);

        assertSpared();
        assertThat(main.heard(35, 11)).contains("35=9 11=c");
    }

    @ParameterizedTest
    @CsvSource({"backup, -5, 0", "main, -5, -5"})
    void aReplayedCancelSparesALaterOrderWhateverThatOnesClockSays(String sender, int offsetSec, int replaysOffsetSec) {
        RawTrader engine = sender.equals("main") ? main : bench.logOn("alice", sender, "");
        main.answersTestRequests = false;
        String sent = main.time(0);
        long lost = main.nextOut;
        bench.cluster.down = true;
        main.queue("F", "11=c|41=a|55=RAIN|54=1");
        bench.cluster.sessionsDown = true;
        bench.pass(1);
        bench.cluster.down = false;
        engine.clockOffsetSec = offsetSec;
        engine.send("D", "11=a|" + BUY_100);
        assertThat(main.heard(35, 380)).contains("35=j 380=4");
        main.hangUp();
        bench.pass(5);
        bench.cluster.sessionsDown = false;

        RawTrader again = bench.connect("main");
        again.clockOffsetSec = replaysOffsetSec;
        again.answersTestRequests = false;
        again.nextOut = main.nextOut;
        again.send("A", "98=0|108=30|789=2|553=alice|554=alice-key-for-tests");
        again.nextOut = 1;
        again.queue("4", "43=Y|123=Y|36=" + lost);
        again.nextOut = lost;
        again.send("F", "43=Y|122=" + sent + "|11=c|41=a|55=RAIN|54=1");

        assertSpared();
        assertThat(again.heard(35, 11)).contains("35=9 11=c");
    }

    private void assertSpared() {
        Order later = bench.cluster.named("a");
        assertThat(later.stop()).isNull();
        assertThat(later.amendments()).isEmpty();
    }
}
