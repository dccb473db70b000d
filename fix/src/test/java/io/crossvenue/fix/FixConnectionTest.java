package io.crossvenue.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logon, logout and sequence numbers. */
class FixConnectionTest {
    @Test
    void anInitiatorResetsTheNumbersAndTakesNoLogonFromAStranger() {
        OtherEnd them = new OtherEnd();
        them.fix.beginLogon("us", "them", 30).send();
        them.say("35=A|49=stranger|56=us|34=1|");

        assertThat(them.heard())
                .containsExactly(
                        "35=A|49=us|56=them|34=1|98=0|108=30|141=Y|",
                        "35=5|49=us|56=them|34=2|58=expected them, not stranger|");
        assertThat(them.told).isEmpty();
        assertThat(them.whyClosed()).isEqualTo("expected them, not stranger");
    }

    @Test
    void anAcceptorMirrorsTheLogonsNamesAndCountsOnFromItsNumber() {
        OtherEnd them = new OtherEnd();
        them.say("35=A|49=ann|56=desk|34=7|");
        them.fix.beginLogon(5).send();
        them.say("35=D|34=8|");

        assertThat(them.heard()).containsExactly("35=A|49=desk|56=ann|34=1|98=0|108=5|141=Y|");
        assertThat(them.told).containsExactly("logon", "message 8");
    }

    @Test
    void anOrderBeforeTheLogonReachesNobody() {
        OtherEnd them = new OtherEnd();
        them.say("35=D|49=them|56=us|34=1|");

        assertThat(them.told).isEmpty();
        assertThat(them.whyClosed()).contains("the first message must be a Logon");
    }

    @Test
    void aLogoutIsAnsweredUnlessItRefusesTheLogon() {
        OtherEnd leaving = OtherEnd.loggedOn();
        leaving.say("35=5|34=2|");
        assertThat(leaving.heard()).containsExactly("35=5|49=us|56=them|34=2|");
        assertThat(leaving.whyClosed()).isEqualTo("logged out: no reason given");

        OtherEnd refusing = new OtherEnd();
        refusing.fix.beginLogon("us", "them", 1).send();
        refusing.say("35=5|34=1|58=who are you|");
        assertThat(refusing.heard()).singleElement().asString().startsWith("35=A|");
        assertThat(refusing.whyClosed()).isEqualTo("logon refused: who are you");
    }

    @Test
    void aMarkedRepeatIsDroppedAndTheSessionGoesOn() {
        OtherEnd them = OtherEnd.loggedOn();
        them.say("35=8|34=2|");
        them.say("35=8|34=2|43=Y|");
        them.say("35=8|34=3|");

        assertThat(them.told).containsExactly("message 2", "out of sequence 2", "message 3");
        assertThat(them.whyClosed()).isNull();
    }

    @Test
    void aGapEndsTheSessionWithNoRequestForAReplay() {
        OtherEnd them = OtherEnd.loggedOn();
        them.write(OtherEnd.framed("35=8|34=3|43=Y|") + OtherEnd.framed("35=8|34=2|"), 1_000);

        assertThat(them.told).containsExactly("out of sequence 3");
        assertThat(them.heard()).containsExactly("35=5|49=us|56=them|34=2|58=expected MsgSeqNum 2, not 3|");
    }

    @ParameterizedTest
    @CsvSource({"7=1|16=0|, 1, 4", "7=2|16=2|, 2, 3", "7=2|16=99|, 2, 4"})
    void aResendRequestGetsAGapFillAndNoOrderTwice(String range, int from, int next) {
        OtherEnd them = OtherEnd.loggedOn();
        them.fix.begin('D').send();
        them.fix.begin('D').send();
        them.heard();
        them.say("35=2|34=2|" + range);
        them.fix.begin('F').send();

        assertThat(them.heard())
                .containsExactly(
                        "35=4|49=us|56=them|34=" + from + "|43=Y|123=Y|36=" + next + "|", "35=F|49=us|56=them|34=4|");
    }

    @Test
    void aResendRequestForWhatWasNeverSentGetsNothing() {
        OtherEnd them = OtherEnd.loggedOn();
        them.say("35=2|34=2|7=2|16=0|");

        assertThat(them.heard()).isEmpty();
        assertThat(them.whyClosed()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "35=0|34=3|, expected MsgSeqNum 2",
        "35=0|34=1|, expected MsgSeqNum 2",
        "35=4|34=2|123=Y|36=9|, skips",
        "35=4|34=1|43=Y|123=Y|36=9|, skips",
        "35=A|34=2|, already logged on",
        "35=0|, tag 34 is missing",
        "35=5|34=2|58=bye|, bye",
        "35=8|34=2|58=|, tag 58 has no value",
        "35=0|2B=3|34=2|, the field after tag 35 does not begin with a tag",
        "35=0|34=2|058=x|, the field after tag 34",
        "35=0|34=2|note|58=x|, the field after tag 34",
        "35=0|34=2|354=9|355=note|, tag 354 must be the length of tag 355",
        "35=0|354=6|355=x|34=2|, tag 34 is missing",
        "35=5|34=2|354=5|355=note||58=after the data|, after the data"
    })
    void anythingThatCouldHideAMessageClosesTheConnection(String body, String why) {
        OtherEnd them = OtherEnd.loggedOn();
        them.say(body);

        assertThat(them.whyClosed()).contains(why);
        assertThat(them.messages).isEmpty();
    }
}
