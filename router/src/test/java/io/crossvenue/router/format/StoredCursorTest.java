package io.crossvenue.router.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.correction.CorrectionCursor;
import io.crossvenue.core.correction.FollowUps;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand.CorrectionsRead;
import io.crossvenue.core.venue.CorrectionPage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log and the snapshot hold the place that has been reached in each venue's list of corrections. */
class StoredCursorTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "0", "007", "eyJwIjoxfQ=="})
    void anyTextComesBackAsItWas(String text) {
        Command read = new CorrectionsRead("A", new CorrectionCursor(text));
        FollowUps state = FollowUps.NONE.withCursor("A", new CorrectionCursor(text));

        assertThat(Cbor.decode(Cbor.encode(read), Command.class)).isEqualTo(read);
        assertThat(Cbor.decode(Cbor.encode(state), FollowUps.class)).isEqualTo(state);
    }

    @ParameterizedTest
    @CsvSource({"0, ''", "41, 41", "1893456000000000, 1893456000000000"})
    void anEarlierReleasesNumberBecomesItsDigits(long number, String text) {
        byte[] read = Cbor.encode(List.of("CorrectionsRead", List.of("A", number)));
        byte[] state = Cbor.encode(List.of(Map.of(), Map.of("A", number), Map.of()));

        assertThat(Cbor.decode(read, Command.class)).isEqualTo(new CorrectionsRead("A", new CorrectionCursor(text)));
        assertThat(Cbor.decode(state, FollowUps.class).correctionCursor("A").text())
                .isEqualTo(text);
    }

    @Test
    void anAdapterCannotGiveACursorThatIsUnfitToStore() {
        for (String text : List.of("x".repeat(1_025), "\ud800", "a\nb")) {
            assertThatThrownBy(() -> new CorrectionPage("C1", 0, List.of(), text))
                    .hasMessageContaining("1,024 printable ASCII");
        }
    }
}
