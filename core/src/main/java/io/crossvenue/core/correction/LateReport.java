package io.crossvenue.core.correction;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** A report about a child whose own fills can no longer change, because its order is final or an operator settled it. */
public final class LateReport {
    /** How the venue went against its own word. Empty if it did not: an operator's word is not the venue's. */
    public final String contradiction;

    /** The venue works a child that an operator settled, and nobody has been told yet. */
    public final boolean foundLive;

    /** The child, if its venue has more to say about it. */
    public final @Nullable Stray stray;

    /** The child filled more than its end or its operator said. */
    public final boolean filledMore;

    /**
     * Adds the corrections to the draft.
     *
     * @param known the child as a stray, if it is one
     * @param withoutWords merges a report as release 0.2.0 did, which kept none of the venue's words
     * @param against how the report would contradict the child, were it not late
     */
    public LateReport(
            TradeDraft draft,
            ChildReport report,
            @Nullable Stray known,
            boolean keepsWords,
            ToLongBiFunction<ChildTrades, ChildReport> withoutWords,
            Supplier<String> against) {
        Child child = draft.child(report.childId());
        ChildTrades trades = new ChildTrades(draft, child);
        long booked = trades.booked();
        boolean told = known != null && known.alerted();
        boolean explained = child.settledByHand()
                ? report.filled() <= Math.max(booked, child.intent().size())
                : booked > child.filled() && report.filled() <= booked;
        contradiction = told || explained ? "" : against.get();
        foundLive = known != null && !told && report.state() == ChildState.WORKING;

        long itemised = keepsWords
                ? new CorrectionMerge(draft, child).mergeLate(report, withoutWords)
                : withoutWords.applyAsLong(trades, report);
        filledMore = keepsWords ? report.filled() > child.filled() : itemised > booked;

        boolean unitemised = report.filled() > itemised;
        boolean mayRest = report.state() == ChildState.WORKING
                || (known != null && known.mayRest() && !report.state().endedByVenue());
        if (!contradiction.isEmpty() || foundLive || (known == null && unitemised)) {
            long sinceMicros = known == null ? draft.atMicros : known.sinceMicros();
            stray = new Stray(
                            child,
                            draft.old.terms(),
                            sinceMicros,
                            true,
                            draft.old.key().contract(),
                            false,
                            draft.old.key().trader(),
                            false)
                    .resting(mayRest);
        } else {
            stray = known == null || (report.state().endedByVenue() && !unitemised) ? null : known.resting(mayRest);
        }
    }
}
