package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Correction.Kind;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Restatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a venue says of one child into corrections. Any order and any repetition of its reports leave the same net
 * size. An operator's fills need not have the venue's ids, so those are matched by size.
 */
final class CorrectionMerge {
    /** The id of the bust that takes back what an operator booked beyond the venue's last word. */
    private static final String UNCONFIRMED = "unconfirmed";

    private final OrderDraft draft;
    private final Child child;

    CorrectionMerge(OrderDraft draft, Child child) {
        this.draft = draft;
        this.child = child;
    }

    /** The gross size that the order shows for the child: its fills and late fills. */
    long booked() {
        return child.filled()
                + corrections(Kind.LATE_FILL).stream().mapToLong(Fill::size).sum();
    }

    /** For a child whose own fills can no longer change. */
    void mergeLate(Command.Report report) {
        long excess = report.filled() - booked();
        List<Execution> executions = report.executions();
        // What was booked stands for the venue's first fills, so the excess comes from its last.
        for (int i = executions.size() - 1; i >= 0 && excess > 0; i--) {
            excess -= executions.get(i).restatement() == null ? addLateFill(executions.get(i), excess) : 0;
        }
        // A correction also tells of its fill, and may never be heard again once that fill has come.
        for (int i = 0; i < executions.size() && excess > 0; i++) {
            excess -= addLateFill(executions.get(i), Math.min(excess, overtaken(executions.get(i))));
        }
        if (child.settledByHand() && report.filled() == child.filled()) {
            executions.forEach(this::adoptFigures);
        }
        executions.forEach(this::restate);
        if (child.settledByHand() && report.state().endedByVenue() && report.filled() < child.filled()) {
            bust(UNCONFIRMED, "", child.filled() - report.filled(), 0);
        }
    }

    /** Does nothing for a plain fill. */
    void restate(Execution execution) {
        Restatement word = execution.restatement();
        if (word == null) {
            return;
        }
        Correction known = draft.correction(child.id(), word.id());
        if (!word.bust() && known == null) {
            reprice(word.id(), execution, word.venueAtMicros());
        } else if (word.bust() && (known == null || known.trade().size() < execution.size())) {
            bust(word.id(), execution.execId(), execution.size(), word.venueAtMicros());
        }
    }

    private long addLateFill(Execution execution, long most) {
        Fill fill = draft.fill(child.id(), execution.execId());
        long booked = (fill == null ? 0 : fill.size()) + sizeUnder(execution.execId());
        long size = Math.min(most, execution.size() - booked);
        if (size <= 0) {
            return 0;
        }
        Fill trade = draft.fillOf(child, execution);
        add(Kind.LATE_FILL, execution.execId(), part(trade, size), execution.venueAtMicros());
        return size;
    }

    /** How much of a corrected fill nothing in the order stands for yet. It is 0 for a plain fill. */
    private long overtaken(Execution execution) {
        Restatement word = execution.restatement();
        if (word == null) {
            return 0;
        }
        long standing = netFills().stream()
                .filter(trade -> trade.execId().equals(execution.execId()) || byHand(trade))
                .mapToLong(Fill::size)
                .sum();
        return execution.size() - sizeUnder(word.id()) - standing;
    }

    /** Where one of the venue's fills is plainly one of the operator's, the venue's price and fee are the true ones. */
    private void adoptFigures(Execution execution) {
        Fill given = counterpart(execution);
        if (given != null
                && execution.restatement() == null
                && byHand(given)
                && draft.correction(child.id(), execution.execId()) == null
                && (given.price() != execution.price() || given.feeMicros() != execution.feeMicros())) {
            reprice(execution.execId(), execution, execution.venueAtMicros());
        }
    }

    private void reprice(String id, Execution execution, long venueAtMicros) {
        Fill old = counterpart(execution);
        if (old != null
                && corrections(Kind.PRICE).stream()
                        .noneMatch(later ->
                                later.execId().equals(old.execId()) && later.venueAtMicros() > venueAtMicros)) {
            Fill whole = old.with(execution.price(), execution.size(), execution.feeMicros());
            add(Kind.PRICE, id, part(whole, old.size()), venueAtMicros);
        }
    }

    /** The standing trade with the execution's id, or else the operator's only one, if it has the same size. */
    private @Nullable Fill counterpart(Execution execution) {
        List<Fill> netFills = netFills();
        for (Fill trade : netFills) {
            if (trade.execId().equals(execution.execId())) {
                return trade;
            }
        }
        List<Fill> given = netFills.stream().filter(this::byHand).toList();
        return given.size() == 1
                        && given.get(0).size() == execution.size()
                        && draft.fill(child.id(), execution.execId()) == null
                ? given.get(0)
                : null;
    }

    /** Takes the size off the trade with this execution id and then, if an operator had a hand in them, off others. */
    private void bust(String id, String execId, long size, long venueAtMicros) {
        long left = size - sizeUnder(id);
        if (left <= 0) {
            return;
        }
        List<Fill> netFills = netFills();
        netFills.removeIf(trade -> !trade.execId().equals(execId) && !child.settledByHand());
        netFills.sort(Comparator.comparing((Fill trade) -> !trade.execId().equals(execId))
                .thenComparing(trade -> !byHand(trade)));
        for (int i = 0; i < netFills.size() && left > 0; i++) {
            Fill taken = part(netFills.get(i), Math.min(left, netFills.get(i).size()));
            add(Kind.BUST, id, taken, venueAtMicros);
            left -= taken.size();
        }
    }

    /** One of the venue's ids can lead to several corrections. The later ones get a suffix. */
    private static String idOfPiece(String id, int piece) {
        return piece == 1 ? id : id + "#" + piece;
    }

    private long sizeUnder(String id) {
        long size = 0;
        Correction piece;
        for (int n = 1; (piece = draft.correction(child.id(), idOfPiece(id, n))) != null; n++) {
            size += piece.kind() == Kind.PRICE ? 0 : piece.trade().size();
        }
        return size;
    }

    private void add(Kind kind, String id, Fill trade, long venueAtMicros) {
        int piece = 1;
        while (draft.correction(child.id(), idOfPiece(id, piece)) != null) {
            piece++;
        }
        draft.add(new Correction(
                kind,
                idOfPiece(id, piece),
                new Fill(
                        child.id(),
                        trade.execId(),
                        child.venue(),
                        trade.price(),
                        trade.size(),
                        trade.feeMicros(),
                        draft.atMicros,
                        draft.version,
                        venueAtMicros,
                        trade.liquidity())));
    }

    private boolean byHand(Fill fill) {
        return child.settledByHand()
                && fill.liquidity() == LiquidityFlag.UNKNOWN
                && fill.atMicros() == child.endedAtMicros();
    }

    private List<Fill> netFills() {
        List<Fill> netFills = new ArrayList<>(Correction.net(draft.fills, draft.corrections));
        netFills.removeIf(trade -> !trade.childId().equals(child.id()));
        return netFills;
    }

    private List<Fill> corrections(Kind kind) {
        return draft.corrections.stream()
                .filter(each -> each.kind() == kind && each.trade().childId().equals(child.id()))
                .map(Correction::trade)
                .toList();
    }

    /** Some of a trade's size, with its share of the fee. */
    private static Fill part(Fill trade, long size) {
        return trade.with(trade.price(), size, Math.round((double) trade.feeMicros() * size / trade.size()));
    }
}
