package io.crossvenue.router.shard.replica;

import io.crossvenue.core.ledger.AppliedEntry;
import io.crossvenue.core.ledger.Ledger;

/**
 * Sees each entry that a leader commits in one term. A leader adopts most results without applying their commands again, so the
 * simulator checks them through this. A real router has {@link #NONE}.
 */
public interface AdoptionCheck {
    AdoptionCheck NONE = (bytes, applied) -> {};

    /** The committed ledger has taken the entry, and nothing has been sent or told. A throw stops the process. */
    void committed(byte[] bytes, AppliedEntry applied);

    /** Makes one for each term. */
    interface Factory {
        /** The ledger has every entry of earlier terms. */
        AdoptionCheck of(Ledger committed);
    }
}
