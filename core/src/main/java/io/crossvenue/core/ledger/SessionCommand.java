package io.crossvenue.core.ledger;

import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;

/** The commands that keep traders' FIX sessions. */
public sealed interface SessionCommand extends Command {
    /** From here on the shard takes no order or replacement from an earlier epoch of the session. */
    record RaiseEpoch(SessionEpoch epoch) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.epochs().raise(epoch);
        }
    }

    /** A connection takes over a trader's FIX session. */
    record OpenSession(FixSession.Id id, long connection, boolean reset) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sessions().open(id, connection, reset, ledger.rules().atLeast(LedgerRules.FROM_0_4));
        }
    }

    /** Follows each Logon, so that new SenderCompIDs cannot fill the shard's memory. */
    record MakeRoomForSessions(String trader) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            boolean anEpoch = ledger.epochs().makeRoom(trader);
            return ledger.sessions().makeRoom(trader) || anEpoch;
        }
    }

    /** How far some FIX sessions have come. */
    record SaveSessions(List<FixSession> sessions) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sessions().save(sessions);
        }
    }
}
