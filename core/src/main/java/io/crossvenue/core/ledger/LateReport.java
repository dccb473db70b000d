package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Stop;
import org.jspecify.annotations.Nullable;

/** A report about a child whose own fills can no longer change, because its order is final or an operator settled it. */
final class LateReport {
    /** How the venue went against its own word. Empty if it did not: an operator's word is not the venue's. */
    final String contradiction;

    /** The venue works a child that an operator settled, and nobody has been told yet. */
    final boolean foundLive;

    /** The child, if its venue has more to say about it. */
    final @Nullable Stray stray;

    /** Adds the corrections to the draft. {@code known} is the child as a stray, if it is one. */
    LateReport(OrderDraft draft, Command.Report report, @Nullable Stray known, boolean keepsWords) {
        Child child = draft.child(report.childId());
        ChildTrades trades = new ChildTrades(draft, child);
        long booked = trades.booked();
        boolean told = known != null && known.alerted();
        boolean explained = child.settledByHand()
                ? report.filled() <= Math.max(booked, child.intent().size())
                : booked > child.filled() && report.filled() <= booked;
        contradiction = told || explained ? "" : ReportMerge.contradiction(draft.old, report);
        foundLive = known != null && !told && report.state() == ChildState.WORKING;

        long itemised =
                keepsWords ? new CorrectionMerge(trades).mergeLate(report) : new MergeBySize(trades).merge(report);
        boolean filledMore = keepsWords ? report.filled() > child.filled() : itemised > booked;
        if (filledMore && !draft.old.isFinal() && draft.stop == null) {
            // The remainder was being routed on an operator's word, which has proved wrong.
            draft.stop = Stop.SETTLED;
        }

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
                            false)
                    .resting(mayRest);
        } else {
            stray = known == null || (report.state().endedByVenue() && !unitemised) ? null : known.resting(mayRest);
        }
    }
}
