package io.crossvenue.core.correction;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction.Kind;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Restatement;
import java.util.function.ToLongBiFunction;

/**
 * Turns what a venue says of one child into corrections. Any order and any repetition of its reports leave the same
 * size, cost and fees. The venue's fills are booked whole and corrected by id, unless an operator's stand for them.
 */
public final class CorrectionMerge {
    private final ChildTrades trades;

    public CorrectionMerge(TradeDraft draft, Child child) {
        trades = new ChildTrades(draft, child);
    }

    /**
     * For a child whose own fills can no longer change.
     *
     * @return how much of the child's cumulative size the venue has now given prices for
     */
    long mergeLate(ChildReport report, ToLongBiFunction<ChildTrades, ChildReport> withoutWords) {
        Child child = trades.child();
        OperatorFills given = new OperatorFills(trades);
        if (given.isEmpty()) {
            if (report.filled() > child.filled()) {
                // A correction also tells of its fill, whose own report may be lost or still on its way.
                report.executions().forEach(execution -> trades.addLateFill(execution, execution.size()));
            }
            report.executions().forEach(this::restate);
            return trades.booked();
        } else if (given.correctedWithoutWords()) {
            return withoutWords.applyAsLong(trades, report);
        }
        report.executions().stream().filter(given::heardBefore).forEach(this::restate);
        return given.merge(report);
    }

    /** For a fill that is booked under the venue's id. Does nothing for a plain fill. */
    public void restate(Execution execution) {
        Restatement word = execution.restatement();
        if (word == null) {
            return;
        }
        long left = execution.size() - trades.sizeUnder(word.id());
        if (word.bust() ? left <= 0 : trades.draft().correction(trades.child().id(), word.id()) != null) {
            return;
        }
        for (Fill trade : trades.net(execution.execId())) {
            if (word.bust()) {
                Fill taken = ChildTrades.part(trade, Math.min(left, trade.size()));
                trades.add(Kind.BUST, word.id(), taken, word.venueAtMicros());
            } else {
                trades.reprice(word.id(), trade, execution, word.venueAtMicros());
            }
        }
    }
}
