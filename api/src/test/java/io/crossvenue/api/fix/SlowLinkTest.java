package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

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
    void aClockThatIsBehindOnAQuickLinkCostsOneTestRequestAndNoOrder() {
        RawTrader behind = logOn(0, -2);
        other.send("q", CANCEL_ALL + other.time(0));
        bench.pass(1);

        behind.send("D", "11=new|" + BUY_100);
        bench.pass(70);

        assertThat(bench.cluster.named("new").stop()).isNull();
        assertThat(behind.all)
                .filteredOn(message -> message.getOrDefault(112, "").startsWith("clock:"))
                .hasSize(1);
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

    private RawTrader logOn(int delaySec, int clockOffsetSec) {
        RawTrader engine = bench.connect("engine");
        engine.linkDelay = Duration.ofSeconds(delaySec);
        engine.clockOffsetSec = clockOffsetSec;
        engine.send("A", "98=0|108=30|141=Y|553=alice|554=alice-key-for-tests");
        bench.pass(2 * delaySec + 1);
        return engine;
    }
}
