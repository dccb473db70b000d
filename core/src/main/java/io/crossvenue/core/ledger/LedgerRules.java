package io.crossvenue.core.ledger;

/**
 * Which release's checks and alerts a ledger applies. A log must replay to the same state for ever, so a check changes only
 * at a {@link ShardCommand.AdoptRules}. The names are stored, and the oldest comes first.
 */
public enum LedgerRules {
    UP_TO_0_3,
    FROM_0_4,
    FROM_0_5,
    FROM_0_6,
    FROM_0_7,
    FROM_0_7_1;

    public static final LedgerRules CURRENT = FROM_0_7_1;

    public boolean atLeast(LedgerRules other) {
        return compareTo(other) >= 0;
    }
}
