package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * One order at one venue. Times are the leader's, and 0 until they happen.
 *
 * @param filled the largest cumulative size that its venue has reported
 * @param itemised how much of that is in its parent's fills, with a price and a fee
 * @param queries status queries that it took to learn the last thing known of it
 * @param reason why it ended, if a reason is known
 */
public record Child(
        String id,
        Intent intent,
        ChildState state,
        @Hundredths long filled,
        @Hundredths long itemised,
        long createdAtMicros,
        long acknowledgedAtMicros,
        long endedAtMicros,
        int queries,
        String reason) {

    /** The reason of a child that ended on an operator's word. */
    public static final String BY_HAND = "settled by hand";

    /** In the first release such a child could come back to life with its reason, and then it is an ordinary one. */
    public boolean settledByHand() {
        return reason.equals(BY_HAND) && settled();
    }

    /** Whether the fill is one that an operator gave this child. */
    public boolean gaveByHand(Fill fill) {
        return settledByHand()
                && fill.childId().equals(id)
                && fill.liquidity() == LiquidityFlag.UNKNOWN
                && fill.atMicros() == endedAtMicros;
    }

    public Child with(Intent other) {
        return new Child(
                id,
                other,
                state,
                filled,
                itemised,
                createdAtMicros,
                acknowledgedAtMicros,
                endedAtMicros,
                queries,
                reason);
    }

    /** Whether its venue has said, long after it left, that it does not have it. Nothing else is learned of a pending child. */
    public boolean absent() {
        return state == ChildState.PENDING && queries > 0;
    }

    public Child absentAfter(int asked) {
        return new Child(
                id,
                intent,
                state,
                filled,
                itemised,
                createdAtMicros,
                acknowledgedAtMicros,
                endedAtMicros,
                asked,
                reason);
    }

    public String venue() {
        return intent.listing().venue();
    }

    /** Ended, with every fill's price and fee known. */
    public boolean settled() {
        return state.ended() && itemised >= filled;
    }

    /** What it takes of its parent's budget: filled, plus all that may yet fill. */
    public long reserved() {
        return state.ended() ? filled : Math.max(filled, intent.size());
    }

    /** What may yet fill. */
    public long atRisk() {
        return reserved() - filled;
    }

    /** What its fills cost in order to save time, if it was sent to a dearer venue for that. */
    public long paidForSpeedMicros() {
        return Math.round((double) intent.paidForSpeedMicros() * filled / intent.size());
    }
}
