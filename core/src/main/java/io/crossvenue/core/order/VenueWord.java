package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.money.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a venue said of a child to which an operator gave fills: a fill, a bust, a new price, or how much the
 * child has filled. Of any other child it is a new price that waits for its fill. It is stored, so components are only ever added, at the end.
 *
 * @param execution null if it tells only a size
 * @param filled the child's cumulative size; 0 with an execution
 * @param ended the child ended with that size
 * @param version the parent's version that first held this
 */
public record VenueWord(
        String childId,
        @Nullable Execution execution,
        @Hundredths long filled,
        boolean ended,
        long version) implements TradeList.Item {

    /** A repeat has the same one. */
    @Override
    public String id() {
        if (execution == null) {
            return (ended ? "ended " : "filled ") + Sizes.text(filled);
        }
        Restatement restatement = execution.restatement();
        return restatement == null ? "fill " + execution.execId() : "correction " + restatement.id();
    }
}
