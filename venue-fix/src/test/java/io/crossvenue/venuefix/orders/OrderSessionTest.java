package io.crossvenue.venuefix.orders;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OrderSessionTest {
    private static final Request ORDER = new Request.NewOrder("A-1", "C0", true, 5000, 60, true, 0);

    @Test
    void theLogonNamesTheVersionAndIsGivenUpAfterTwoSeconds() {
        DialectPair line = new DialectPair();
        assertThat(line.desk.drain())
                .isEqualTo(DialectPair.frame(
                        "35=A|49=S0|56=alder|34=1|52=20300101-00:00:00.000000|98=0|108=1|141=Y|1137=9|"));

        line.world.runFor(Duration.ofMillis(1999));
        assertThat(line.desk.closed).isFalse();
        line.world.runFor(Duration.ofMillis(2));
        line.desk.reportClose();
        assertThat(line.closed).isEqualTo("no logon within 2000 ms");
    }

    @Test
    void aResendRequestGetsAGapFillAndNoOrder() {
        DialectPair line = DialectPair.loggedOn();
        line.session.send(ORDER);
        line.carry(1000);
        line.venueEnd.requestResend(1000);
        line.desk.deliver(line.venue.drain(), 1000);

        byte[] answer = line.desk.drain();
        assertThat(DialectPair.text(answer))
                .contains("|35=4|", "|34=1|", "|43=Y|", "|123=Y|36=3|")
                .doesNotContain("35=D");
        line.venue.deliver(answer, 1000);
        line.session.send(ORDER);
        line.carry(1000);
        assertThat(line.requests).hasSize(2);
    }

    @Test
    void aRejectIsNoReplyAndClosesTheConnection() {
        DialectPair line = DialectPair.loggedOn();
        line.desk.deliver(DialectPair.frame("35=3|34=2|"), 1000);

        assertThat(line.closed).contains("not a reply");
    }

    @Test
    void heartbeatsKeepAnIdleLineUpAndCarryTheVenuesClockButSilenceEndsIt() {
        DialectPair line = DialectPair.loggedOn();
        for (int i = 0; i < 100; i++) {
            line.world.runFor(Duration.ofMillis(100));
            line.carry(1000);
        }
        assertThat(line.closed).isNull();
        assertThat(line.venueMicros).isEqualTo(World.EPOCH_MICROS + 10_000_000);

        line.world.runFor(Duration.ofMillis(2600));
        line.desk.reportClose();
        assertThat(line.closed).startsWith("silent for");
    }

    @Test
    void aFullSocketClosesTheConnectionAndNothingMoreIsSent() {
        DialectPair line = DialectPair.loggedOn();
        line.desk.backlogBytes = 5 << 20;
        line.session.send(ORDER);
        line.desk.backlogBytes = 0;
        line.session.send(ORDER);
        line.desk.reportClose();

        assertThat(line.desk.drain()).isEmpty();
        assertThat(line.closed).contains("not reading");
    }
}
