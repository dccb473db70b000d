package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;

/**
 * Work that is left to do for each customer in one contract. It is stored.
 *
 * @param paid for a kind that pays, the results that the customers after {@code through} have been paid by
 * @param due and those that the others have
 * @param through the last customer that it has visited; empty at first
 */
public record Sweep(Kind kind, String contract, Resolution paid, Resolution due, String through) {
    public enum Kind {
        SETTLE(1),
        RETIRE(8),
        FORGET(4),
        /** Forgets too, but first adds the position to its name's row of {@link FreedPositions}. */
        FREE(6),
        /** Settles a contract that has retired, and values each position again for its broker's lasting total. */
        CORRECT(16);

        /** About how long it takes for one customer, beside the others. */
        final int work;

        Kind(int work) {
            this.work = work;
        }

        boolean pays() {
            return this == SETTLE || this == CORRECT;
        }

        boolean forgets() {
            return this == FORGET || this == FREE;
        }
    }

    Sweep(Kind kind, String contract) {
        this(kind, contract, Resolution.NONE, Resolution.NONE, "");
    }

    Sweep at(String customer) {
        return new Sweep(kind, contract, paid, due, customer);
    }
}
