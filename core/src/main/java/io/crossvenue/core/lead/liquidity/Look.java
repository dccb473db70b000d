package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.market.Market;
import java.util.function.Supplier;

/** A stretch of planning in which no book and no order changes, so that an answer about a book is worked out only once. */
public final class Look {
    private static final long NONE = 0;

    private final Market market;
    private final Proposals proposals;
    private long number = NONE;
    private long taken;

    Look(Market market, Proposals proposals) {
        this.market = market;
        this.proposals = proposals;
    }

    /** A look within another is part of it. It throws if the planning changes a book or an order. */
    public <T> T take(Supplier<T> planning) {
        if (number != NONE) {
            return planning.get();
        }
        long version = proposals.ledger().version();
        number = ++taken;
        market.freeze(true);
        try {
            T plan = planning.get();
            Invariant.check(version == proposals.ledger().version(), "an order changed during a look");
            return plan;
        } finally {
            market.freeze(false);
            number = NONE;
        }
    }

    /** To be kept beside an answer, for {@link #stands}. */
    public long stamp() {
        return number;
    }

    /** Whether the answer with this stamp is from the look that is under way. */
    public boolean stands(long stamp) {
        return stamp == number && number != NONE;
    }
}
