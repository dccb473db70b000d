package io.crossvenue.core.history;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.history.HistoryState.Checkpoint;
import io.crossvenue.core.history.HistoryState.Restart;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What may be read of a ledger's {@link HistoryIntegrity}. Only commands change it. */
public interface History {
    /** With an operator's name, the author of the revision that follows their pull. No trader's name has a space. */
    String PULL_BY = "pull by ";

    /** How {@link #loss} begins, unless a pull could explain its cause. */
    String LOST = "history was lost";

    /** For the gap between the log's clock and a venue's, and for children that ended after their orders. */
    long LIST_MARGIN_MICROS = 60_000_000;

    long beganMicros();

    @Nullable
    Checkpoint checkpoint(String venue);

    Restart restart();

    /** Of a search that found no order: until the shard has reopened, the order may be one that the log has forgotten. */
    default Refusal doubting(Refusal refusal) {
        return refusal.kind() == Refusal.Kind.NOT_FOUND && restart().closed()
                ? new Refusal(
                        Refusal.Kind.UNAVAILABLE,
                        "after a restart, the cluster calls no order unknown until every venue has listed its children")
                : refusal;
    }

    long lostThrough();

    /** Where the last gap in the archives ends that the log knows of, or 0. */
    long archiveLostThrough();

    /** When a loss was last declared, or 0. */
    long lastLossMicros();

    /** The id of the lost order that had this key, if a venue has named it. */
    @Nullable
    String forgottenOrder(OrderKey key);

    /** Whether a venue has named the order with this id as lost. */
    boolean forgot(String orderId);

    boolean anyForgotten();

    /** Whether a restore or a pick may have undone a listing on this shard, so that its orders' repeats now go to another. */
    boolean mayHaveHadOthersContractsSince(long micros);

    /** Whether a venue's word has left this mark of {@link LostFills}. */
    boolean hasLostFillsMark(long mark);

    /** A lost order that a venue has, and that {@link #forgottenOrder} does not know, was made by this time. 0 if there can be none. */
    long unnamedThroughMicros();

    /**
     * Whether an order that cannot be found may be such a lost one, from after this time. No loss need have shown, since the
     * venue that could show it may be unable to list. While the shard is closed, {@link #doubting} applies instead.
     */
    default boolean mayLackOrdersSince(long micros) {
        return unnamedThroughMicros() > Math.max(0, micros) && !restart().closed();
    }

    /** Whether orders may be lacking since this time only because a waiver did not say that nothing was restored. */
    boolean onlyWaiverLeavesDoubtSince(long micros);

    /** What was lost, what may be missing and how to go on. Empty unless that has stopped trading. */
    String loss();

    /** Whether the order is from before a restart, and may have a past at this venue that the log lacks. */
    boolean awaits(Order order, String venue);

    /** See {@link HistoryState#doubtedCancel}. */
    @Nullable
    DoubtedCancel doubtedCancel();

    OutageState outages();

    /** Whether the order may send nothing yet: the shard is closed or {@link OutageState#held}, or a restore may have hidden a child of it at a venue that has not listed. */
    boolean holds(Order order);

    /** An order's stop stands for the cancels of all its children. */
    boolean cancelLogged(Order order, String childId);

    /** The children whose cancels were logged one by one, and that have not ended. */
    List<String> cancelledChildren();

    /** Whether the release that placed the order could have cancelled its child there without an entry. */
    boolean cancelMayBeUnlogged(Order order, String venue);
}
