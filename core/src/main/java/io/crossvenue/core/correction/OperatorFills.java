package io.crossvenue.core.correction;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction.Kind;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.TradeList;
import io.crossvenue.core.order.VenueWord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the fills that an operator gave a child. The order keeps each of the venue's words, what should stand is
 * derived from them all, and the corrections are the difference from what stood. No correction is ever reasoned from.
 */
final class OperatorFills {
    /** The id of a correction that gives an operator's fill the venue's price, fee or larger size. */
    private static final String CONFIRMED = "confirmed";

    private final ChildTrades trades;
    private final TradeDraft draft;
    private final Child child;
    private final List<Fill> given;

    OperatorFills(ChildTrades trades) {
        this.trades = trades;
        draft = trades.draft();
        child = trades.child();
        // Without the first test, each page of a late answer would walk all of a large order's fills.
        given = child.settledByHand()
                ? draft.fills.stream().filter(trades::byHand).toList()
                : List.of();
    }

    boolean isEmpty() {
        return given.isEmpty();
    }

    /** Whether {@code MergeBySize} has been at work on these fills. */
    boolean correctedWithoutWords() {
        return words().isEmpty()
                && draft.corrections.stream()
                        .anyMatch(each -> each.childId().equals(child.id())
                                && !heardBefore(each.trade().execId()));
    }

    /** Whether the venue had reported this fill before the child was settled. No operator's fill stands for it. */
    boolean heardBefore(Execution execution) {
        return heardBefore(execution.execId());
    }

    /** Returns how much of the child's cumulative size the venue has now given prices for. */
    long merge(ChildReport report) {
        List<Execution> executions =
                report.executions().stream().filter(each -> !heardBefore(each)).toList();
        // A correction also tells of its fill, whose own report may be lost or still on its way.
        executions.forEach(each -> keep(each.plain()));
        boolean endedShort = report.state().endedByVenue() && report.filled() < child.filled();
        if (endedShort || report.filled() > fills().cumulative()) {
            keep(new VenueWord(child.id(), null, report.filled(), endedShort, draft.version));
        }
        book(null);
        for (Execution each : executions) {
            if (keep(each)) {
                book(each.restatement());
            }
        }
        return fills().itemised();
    }

    private boolean heardBefore(String execId) {
        Fill fill = draft.fill(child.id(), execId);
        return fill != null && !trades.byHand(fill);
    }

    private boolean keep(Execution execution) {
        return keep(new VenueWord(child.id(), execution, 0, false, draft.version));
    }

    /** Returns whether it is news. */
    private boolean keep(VenueWord word) {
        boolean news = TradeList.find(draft.words, child.id(), word.id()) == null;
        draft.words = news ? TradeList.plus(draft.words, word) : draft.words;
        return news;
    }

    private List<VenueWord> words() {
        return draft.words.stream()
                .filter(word -> word.childId().equals(child.id()))
                .toList();
    }

    private VenueFills fills() {
        return new VenueFills(trades, words(), child.filled() - ChildTrades.sizeOf(given));
    }

    /** Books the difference between what stands and what should. Busts come first, so that no step overstates it. */
    private void book(@Nullable Restatement cause) {
        Map<String, Fill> wanted = FillMatching.standing(given, fills());
        Map<String, Fill> stood = new HashMap<>();
        for (Fill old : trades.net()) {
            if (!heardBefore(old.execId())) {
                stood.put(
                        old.execId(), reduce(old, wanted.getOrDefault(old.execId(), ChildTrades.part(old, 0)), cause));
            }
        }
        List<Fill> lastFirst = new ArrayList<>(wanted.values());
        Collections.reverse(lastFirst);
        for (Fill trade : lastFirst) {
            Fill more = trade.less(stood.getOrDefault(trade.execId(), trade.with(trade.price(), 0, 0)));
            if (more.size() > 0) {
                // A fill and a correction never share an id, since FIX makes an ExecID of either.
                String id = draft.fill(child.id(), trade.execId()) == null ? trade.execId() : CONFIRMED;
                trades.add(Kind.LATE_FILL, id, more, trade.venueAtMicros());
            }
        }
    }

    /** Corrects a trade's price, and busts what it has beyond the wanted size. Returns what is left of it. */
    private Fill reduce(Fill old, Fill wanted, @Nullable Restatement cause) {
        long venueAtMicros = cause == null ? wanted.venueAtMicros() : cause.venueAtMicros();
        Fill trade = old;
        if (wanted.price() != old.price() || (wanted.size() == old.size() && wanted.feeMicros() != old.feeMicros())) {
            trade = ChildTrades.part(wanted, old.size());
            trades.add(Kind.PRICE, cause == null ? CONFIRMED : cause.id(), trade, venueAtMicros);
        }
        if (wanted.size() >= trade.size()) {
            return trade;
        }
        trades.add(Kind.BUST, cause == null ? ChildTrades.UNCONFIRMED : cause.id(), trade.less(wanted), venueAtMicros);
        return wanted;
    }
}
