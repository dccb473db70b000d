package io.crossvenue.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Heartbeats are due every second, a Logon within two, and a test request's answer within two. */
class PulseTest {
    private static final String TEST_REQUEST = "35=1|";

    @Test
    void aConnectionThatNeverLogsOnIsClosed() {
        OtherEnd them = new OtherEnd();
        them.waitMillis(1_990);
        assertThat(them.whyClosed()).isNull();

        them.waitMillis(20);
        assertThat(them.whyClosed()).isEqualTo("no logon within 2000 ms");
    }

    @Test
    void aHeartbeatLeavesOnlyAfterASecondWithNothingElse() {
        OtherEnd them = OtherEnd.loggedOn();
        them.waitMillis(900);
        them.fix.begin('D').send();
        them.say("35=0|34=2|");
        them.waitMillis(900);
        assertThat(them.heard()).containsExactly("35=D|49=us|56=them|34=2|");

        them.waitMillis(200);
        assertThat(them.heard()).containsExactly("35=0|49=us|56=them|34=3|");
    }

    @Test
    void aTestRequestIsAnsweredWithItsId() {
        OtherEnd them = OtherEnd.loggedOn();
        them.say("35=1|34=2|112=there?|");

        assertThat(them.heard()).containsExactly("35=0|49=us|56=them|34=2|112=there?|");
    }

    @Test
    void silenceIsTestedOnceAndThenEndsTheSession() {
        OtherEnd them = OtherEnd.loggedOn();
        them.waitMillis(3_450);
        assertThat(them.heard())
                .filteredOn(each -> each.startsWith(TEST_REQUEST))
                .hasSize(1);
        assertThat(them.whyClosed()).isNull();

        them.waitMillis(100);
        assertThat(them.whyClosed()).startsWith("silent for 35");
    }

    @Test
    void anyMessageAnswersATestRequest() {
        OtherEnd them = OtherEnd.loggedOn();
        them.waitMillis(3_000);
        them.say("35=8|34=2|");
        them.waitMillis(3_000);

        assertThat(them.whyClosed()).isNull();
    }

    @Test
    void anEndThatHasStoppedReadingStillBeatsAndBlamesNobodyForTheSilence() {
        OtherEnd them = OtherEnd.loggedOn();
        them.fix.pauseReading(true);
        them.waitMillis(10_500);
        assertThat(them.heard()).hasSize(10).allMatch(each -> each.startsWith("35=0|"));

        them.fix.pauseReading(false);
        them.waitMillis(3_000);
        assertThat(them.whyClosed()).isNull();
        them.waitMillis(1_000);
        assertThat(them.whyClosed()).startsWith("silent for");
    }
}
