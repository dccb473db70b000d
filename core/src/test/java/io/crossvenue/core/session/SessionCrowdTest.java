package io.crossvenue.core.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SessionCrowdTest {
    private static final int TRADERS = 150;

    @Test
    void newSenderCompIdsHaveABoundForTheShardAndADroppedOneStaysOut() {
        FixSessions sessions = new FixSessions(List.of());
        SessionEpochs epochs = new SessionEpochs(List.of());

        for (int trader = 1; trader <= TRADERS; trader++) {
            for (int logon = 1; logon <= SessionEpochs.PER_TRADER_MAX; logon++) {
                FixSession.Id id = new FixSession.Id("t" + trader, "e" + logon);
                epochs.raise(new SessionEpoch(id, logon, 0));
                sessions.open(id, logon, true, true);
                epochs.makeRoom(id.trader());
                sessions.makeRoom(id.trader());
            }
        }

        int shares = TRADERS * (FixSessions.PER_TRADER_IN_A_CROWD + 1);
        assertThat(sessions.all().size()).isLessThanOrEqualTo(FixSessions.CROWD + shares);
        assertThat(epochs.all().size()).isLessThanOrEqualTo(SessionEpochs.CROWD + shares);
        assertThat(sessions.get(new FixSession.Id("t" + TRADERS, "e250")).connection())
                .isEqualTo(250);
        assertThatThrownBy(() -> epochs.raise(new SessionEpoch(new FixSession.Id("t" + TRADERS, "e9"), 8, 0)))
                .hasMessageContaining("another Logon");
    }

    @Test
    void aCopyIsUntouchedByLaterLogonsAndDrops() {
        FixSessions sessions = new FixSessions(List.of());
        SessionEpochs epochs = new SessionEpochs(List.of());

        for (int logon = 1; logon <= SessionEpochs.PER_TRADER_MAX + 5; logon++) {
            FixSessions copiedSessions = sessions.copy();
            SessionEpochs copiedEpochs = epochs.copy();
            List<FixSession> sessionsBefore = sessions.all();
            List<SessionEpoch> epochsBefore = epochs.all();

            FixSession.Id id = new FixSession.Id("ann", "e" + logon);
            epochs.raise(new SessionEpoch(id, logon, 0));
            sessions.open(id, logon, true, true);

            assertThat(copiedSessions.all()).isEqualTo(sessionsBefore).isNotEqualTo(sessions.all());
            assertThat(copiedEpochs.all()).isEqualTo(epochsBefore).isNotEqualTo(epochs.all());
        }
    }
}
