package io.crossvenue.core.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionEpochsTest {
    private final SessionEpochs epochs = new SessionEpochs(List.of());

    @Test
    void aLogonOutranksEveryRaiseOfTheOneBeforeItWhateverTheClockShows() {
        SessionEpoch first = logOn("ann", "engine", 1_000);
        assertThat(epochs.raise(first.raised())).isTrue();
        assertThat(epochs.raise(first.raised())).isFalse();
        assertRefused(first);

        logOn("ann", "engine", 5);

        assertRefused(first.raised().raised());
    }

    @Test
    void aSessionThatWasDroppedLetsNoEarlierCallInAndCanLogOnAgain() {
        SessionEpoch other = logOn("bob", "engine", 1);
        SessionEpoch first = logOn("ann", "engine", 2);
        epochs.raise(first.raised());
        for (int n = 0; n < SessionEpochs.PER_TRADER_MAX; n++) {
            logOn("ann", "e" + n, 3);
        }

        assertThat(epochs.all()).hasSize(SessionEpochs.PER_TRADER_MAX + 2).doesNotContain(first.raised());
        assertRefused(first);
        assertThat(epochs.raise(first.raised())).isFalse();
        assertThat(epochs.raise(other)).isFalse();
        logOn("ann", "engine", 3);
        assertThat(new SessionEpochs(epochs.all()).all()).isEqualTo(epochs.all());
    }

    private SessionEpoch logOn(String trader, String senderCompId, long nowMicros) {
        SessionEpoch epoch = epochs.next(new FixSession.Id(trader, senderCompId), nowMicros);
        assertThat(epochs.raise(epoch)).isTrue();
        return epoch;
    }

    private void assertRefused(SessionEpoch epoch) {
        assertThatThrownBy(() -> epochs.raise(epoch)).isInstanceOf(Refusal.class);
    }
}
