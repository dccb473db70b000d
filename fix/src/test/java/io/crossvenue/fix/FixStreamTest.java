package io.crossvenue.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From bytes to messages and their fields, and the bounds on each. */
class FixStreamTest {
    private final OtherEnd them = OtherEnd.loggedOn();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 511, 513, 100_000})
    void messagesArriveWholeAndInOrderHoweverTheBytesAreCut(int sliceBytes) {
        StringBuilder stream = new StringBuilder();
        for (int i = 0; i < 20; i++) {
            stream.append(
                    OtherEnd.framed("35=8|34=" + (i + 2) + "|58=" + "x".repeat(1 + 800 * i) + "|11=id" + i + "|"));
        }
        them.write(stream.toString(), sliceBytes);

        assertThat(them.messages).hasSize(20);
        for (int i = 0; i < 20; i++) {
            assertThat(them.messages.get(i).text(11)).isEqualTo("id" + i);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "8=FIX.4.4|9=-20|, BodyLength",
        "8=FIX.4.4|9=999999|, over the limit",
        "8=FIX.4.2|9=5|, Incorrect BeginString",
        "GET /, must begin with",
        "8=FIX.4.4|9=5|35=0|10=000|, CheckSum"
    })
    void aBadFrameClosesTheConnectionAndNothingBehindItIsRead(String bytes, String why) {
        them.write(bytes + OtherEnd.framed("35=8|34=2|"), 3);

        assertThat(them.whyClosed()).contains(why);
        assertThat(them.told).isEmpty();
    }

    @Test
    void theTypeMustComeFirst() {
        them.say("34=2|35=8|");

        assertThat(them.whyClosed()).contains("MsgType (35) must be the third field");
    }

    @Test
    void aMessageMayHaveOnlySoManyFields() {
        them.say("35=8|34=2|" + "1=x|".repeat(18));
        them.say("35=8|34=3|" + "1=x|".repeat(19));

        assertThat(them.told).containsExactly("message 2");
        assertThat(them.whyClosed()).contains("a message may have 20 fields");
    }

    @Test
    void aDataFieldCannotSmuggleInAnother() {
        them.say("35=8|34=2|354=8|355=x|38=999|38=1|");

        assertThat(them.messages.get(0).count(38)).isOne();
        assertThat(them.messages.get(0).number(38)).isOne();
    }

    @Test
    void aLongIdIsRefusedWhereFreeTextIsCutShort() {
        them.say("35=8|34=2|58=" + "x".repeat(33) + "|");
        FixFields message = them.messages.get(0);

        assertThatThrownBy(() -> message.text(58)).hasMessage("tag 58 must be at most 32 bytes");
        assertThat(message.excerpt(58)).hasSize(32);
    }

    @Test
    void aPriceIsNeverRounded() {
        them.say("35=8|34=2|44=0.500000|31=0.50001|");
        FixFields message = them.messages.get(0);

        assertThat(message.decimal(44, 4)).isEqualTo(5_000);
        assertThatThrownBy(() -> message.decimal(31, 4)).hasMessageContaining("up to 4 decimals");
    }

    @Test
    void aGroupHasAsManyEntriesAsItSays() {
        them.say("35=8|34=2|136=2|137=5|139=a|137=6|139=b|");
        them.say("35=8|34=3|136=2|137=5|");

        assertThat(them.messages.get(0).group(136, 137))
                .extracting(entry -> entry.number(137) + entry.text(139))
                .containsExactly("5a", "6b");
        assertThatThrownBy(() -> them.messages.get(1).group(136, 137)).hasMessageContaining("number of entries, 1");
    }

    @Test
    void anEndThatDoesNotReadIsCutOffAndGetsNothingAfterTheMessageThatItMissed() {
        them.backlogBytes = OtherEnd.SETTINGS.backlogBytesMax() + 1;
        them.fix.begin('D').send();
        them.backlogBytes = 0;
        them.fix.begin('D').send();

        assertThat(them.heard()).isEmpty();
        assertThat(them.whyClosed()).contains("not reading");
    }
}
