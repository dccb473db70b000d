package io.crossvenue.core.legacy;

import io.crossvenue.core.correction.ChildReport;
import io.crossvenue.core.correction.ChildTrades;
import io.crossvenue.core.correction.TradeDraft;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Correction.Kind;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Restatement;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How release 0.2.0 merged a late report: by size alone, keeping none of the venue's words. Its result can depend on
 * the order of reports, and must never change, since that release's log entries replay through it. So do later reports
 * about a child whose operator's fills it has corrected, because the words behind those corrections are gone.
 */
public final class MergeBySize {
    private final ChildTrades trades;
    private final TradeDraft draft;
    private final Child child;

    private MergeBySize(ChildTrades trades) {
        this.trades = trades;
        draft = trades.draft();
        child = trades.child();
    }

    /** Returns the gross size that is then booked. */
    public static long merge(ChildTrades trades, ChildReport report) {
        return new MergeBySize(trades).merge(report);
    }

    private long merge(ChildReport report) {
        long excess = report.filled() - trades.booked();
        List<Execution> executions = report.executions();
        // What was booked stands for the venue's first fills, so the excess comes from its last.
        for (int i = executions.size() - 1; i >= 0 && excess > 0; i--) {
            excess -= executions.get(i).restatement() == null ? trades.addLateFill(executions.get(i), excess) : 0;
        }
        for (int i = 0; i < executions.size() && excess > 0; i++) {
            excess -= trades.addLateFill(executions.get(i), Math.min(excess, overtaken(executions.get(i))));
        }
        if (child.settledByHand() && report.filled() == child.filled()) {
            executions.forEach(this::adoptFigures);
        }
        executions.forEach(this::restate);
        if (child.settledByHand() && report.state().endedByVenue() && report.filled() < child.filled()) {
            bust(ChildTrades.UNCONFIRMED, "", child.filled() - report.filled(), 0);
        }
        return trades.booked();
    }

    private void restate(Execution execution) {
        Restatement word = execution.restatement();
        if (word == null) {
            return;
        }
        Correction known = draft.correction(child.id(), word.id());
        if (!word.bust() && known == null) {
            Fill old = counterpart(execution);
            if (old != null) {
                trades.reprice(word.id(), old, execution, word.venueAtMicros());
            }
        } else if (word.bust() && (known == null || known.trade().size() < execution.size())) {
            bust(word.id(), execution.execId(), execution.size(), word.venueAtMicros());
        }
    }

    /** How much of a corrected fill nothing in the order stands for yet. It is 0 for a plain fill. */
    private long overtaken(Execution execution) {
        Restatement word = execution.restatement();
        if (word == null) {
            return 0;
        }
        long standing = ChildTrades.sizeOf(trades.net().stream()
                .filter(trade -> trade.execId().equals(execution.execId()) || trades.byHand(trade))
                .toList());
        return execution.size() - trades.sizeUnder(word.id()) - standing;
    }

    private void adoptFigures(Execution execution) {
        Fill given = counterpart(execution);
        if (given != null
                && execution.restatement() == null
                && trades.byHand(given)
                && draft.correction(child.id(), execution.execId()) == null
                && (given.price() != execution.price() || given.feeMicros() != execution.feeMicros())) {
            trades.reprice(execution.execId(), given, execution, execution.venueAtMicros());
        }
    }

    /** The standing trade with the execution's id, or else the operator's only one, if it has the same size. */
    private @Nullable Fill counterpart(Execution execution) {
        List<Fill> net = trades.net();
        for (Fill trade : net) {
            if (trade.execId().equals(execution.execId())) {
                return trade;
            }
        }
        List<Fill> given = net.stream().filter(trades::byHand).toList();
        return given.size() == 1
                        && given.get(0).size() == execution.size()
                        && draft.fill(child.id(), execution.execId()) == null
                ? given.get(0)
                : null;
    }

    /** Takes the size off the trade with this execution id and then, if an operator had a hand in them, off others. */
    private void bust(String id, String execId, long size, long venueAtMicros) {
        long left = size - trades.sizeUnder(id);
        if (left <= 0) {
            return;
        }
        List<Fill> net = trades.net();
        net.removeIf(trade -> !trade.execId().equals(execId) && !child.settledByHand());
        net.sort(Comparator.comparing((Fill trade) -> !trade.execId().equals(execId))
                .thenComparing(trade -> !trades.byHand(trade)));
        for (int i = 0; i < net.size() && left > 0; i++) {
            Fill taken = ChildTrades.part(net.get(i), Math.min(left, net.get(i).size()));
            trades.add(Kind.BUST, id, taken, venueAtMicros);
            left -= taken.size();
        }
    }
}
