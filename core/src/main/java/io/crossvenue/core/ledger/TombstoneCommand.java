package io.crossvenue.core.ledger;

import io.crossvenue.core.StoredAs;
import io.crossvenue.core.legacy.TombstoneReplay.RefusedName;
import io.crossvenue.core.legacy.TombstoneReplay.Tombstone;
import java.util.List;

/** What releases up to 0.4.0 logged when they refused a FIX request. Nothing proposes these commands now. */
public sealed interface TombstoneCommand extends Command {
    /** Sets a tombstone, and drops those that have lapsed. */
    @StoredAs("FenceOrder")
    record SetTombstone(Tombstone tombstone) implements TombstoneCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.advanceClock(ledger.tombstoneReplay().dropLapsed(atMicros));
            ledger.tombstoneReplay().add(tombstone);
            return true;
        }
    }

    /** It changes nothing. */
    record SaveRefusedNames(List<RefusedName> names) implements TombstoneCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return true;
        }
    }
}
