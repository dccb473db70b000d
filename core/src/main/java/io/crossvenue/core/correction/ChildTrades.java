package io.crossvenue.core.correction;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Correction.Kind;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One child's fills and corrections in a draft, and the ways to add a correction to them. Only this package can make
 * one, so it decides who adds corrections.
 */
public final class ChildTrades {
    /** The id of a bust that takes back what an operator booked and the venue did not bear out. */
    public static final String UNCONFIRMED = "unconfirmed";

    private final TradeDraft draft;
    private final Child child;

    ChildTrades(TradeDraft draft, Child child) {
        this.draft = draft;
        this.child = child;
    }

    public TradeDraft draft() {
        return draft;
    }

    public Child child() {
        return child;
    }

    /** Some of a trade's size, with its share of the fee. */
    public static Fill part(Fill trade, long size) {
        // Counted in contracts, so that the share is rounded as it was when older logs were written.
        double share = trade.feeMicros() * Sizes.approximate(size) / Sizes.approximate(trade.size());
        return trade.with(trade.price(), size, Math.round(share));
    }

    public static long sizeOf(List<Fill> trades) {
        return trades.stream().mapToLong(Fill::size).sum();
    }

    /** The gross size that the order shows for the child: its fills and late fills. */
    public long booked() {
        return child.filled() + (draft.corrections.isEmpty() ? 0 : sizeOf(corrections(Kind.LATE_FILL)));
    }

    public boolean byHand(Fill fill) {
        return child.gaveByHand(fill);
    }

    /** What stands, in a list of the caller's own. */
    public List<Fill> net() {
        List<Fill> net = new ArrayList<>(Correction.net(draft.fills, draft.corrections));
        net.removeIf(trade -> !trade.childId().equals(child.id()));
        return net;
    }

    /** What stands of one fill, if anything. An order may have too many to net them all for each correction. */
    List<Fill> net(String execId) {
        return Correction.net(
                Stream.ofNullable(draft.fill(child.id(), execId)).toList(),
                draft.corrections.stream()
                        .filter(each -> each.trade().execId().equals(execId)
                                && each.childId().equals(child.id()))
                        .toList());
    }

    List<Fill> corrections(Kind kind) {
        return draft.corrections.stream()
                .filter(each -> each.kind() == kind && each.childId().equals(child.id()))
                .map(Correction::trade)
                .toList();
    }

    /** What has been busted, or added as a late fill, under this id. */
    public long sizeUnder(String id) {
        long size = 0;
        Correction piece;
        for (int n = 1; (piece = draft.correction(child.id(), idOfPiece(id, n))) != null; n++) {
            size += piece.kind() == Kind.PRICE ? 0 : piece.trade().size();
        }
        return size;
    }

    /** Books what the order lacks of the execution, up to {@code most}, and returns that size. */
    public long addLateFill(Execution execution, long most) {
        Fill fill = draft.fill(child.id(), execution.execId());
        long booked = (fill == null ? 0 : fill.size()) + sizeUnder(execution.execId());
        long size = Math.min(most, execution.size() - booked);
        if (size <= 0) {
            return 0;
        }
        add(Kind.LATE_FILL, execution.execId(), part(draft.fillOf(child, execution), size), execution.venueAtMicros());
        return size;
    }

    /** Gives a trade the execution's price and fee, unless it has a later price already. */
    public void reprice(String id, Fill old, Execution execution, long venueAtMicros) {
        if (corrections(Kind.PRICE).stream()
                .noneMatch(later -> later.execId().equals(old.execId()) && later.venueAtMicros() > venueAtMicros)) {
            Fill whole = old.with(execution.price(), execution.size(), execution.feeMicros());
            add(Kind.PRICE, id, part(whole, old.size()), venueAtMicros);
        }
    }

    public void add(Kind kind, String id, Fill trade, long venueAtMicros) {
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

    /** One of the venue's ids can lead to several corrections. The later ones get a suffix. */
    private static String idOfPiece(String id, int piece) {
        return piece == 1 ? id : id + "#" + piece;
    }
}
