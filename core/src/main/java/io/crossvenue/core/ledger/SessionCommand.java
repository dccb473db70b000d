package io.crossvenue.core.ledger;

import io.crossvenue.core.StoredAs;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.RefusedNames;
import java.util.List;

/** The commands that keep traders' FIX sessions. */
public sealed interface SessionCommand extends Command {
    /** No copy of a FIX order that is being rejected may become an order. */
    @StoredAs("FenceOrder")
    record SetTombstone(Tombstones.Tombstone tombstone) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.advanceClock(ledger.tombstones().set(tombstone, atMicros));
            return true;
        }
    }

    /** A connection takes over a trader's FIX session. */
    record OpenSession(FixSession.Id id, long connection, boolean reset) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sessions().open(id, connection, reset, ledger.rules().atLeast(LedgerRules.FROM_0_4));
        }
    }

    /** How far some FIX sessions have come. */
    record SaveSessions(List<FixSession> sessions) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.sessions().save(sessions);
        }
    }

    /** These FIX replacements and cancels are being refused. */
    record SaveRefusedNames(List<RefusedNames.Name> names) implements SessionCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            names.forEach(ledger.refusedNames()::add);
            return true;
        }
    }
}
