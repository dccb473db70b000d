package io.crossvenue.api.fix.report;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fill or a correction, in FIX's terms. A trade cancel takes back the whole of the report that it refers to, and a trade
 * correct replaces it, so a bust of part of a fill is a correction to what is left, and more of a fill that stands is a
 * correction to the sum.
 *
 * @param execId the same on every router and in every session, and made of ids that the HTTP API shows too
 * @param corrected the last report about the same fill, for a correction
 */
public record Trade(
        ExecType type,
        String execId,
        Fill figures,
        @Nullable Trade corrected) {
    /** The Text of a fill that is one of its order's corrections. */
    public static final String LATE_FILL = "late fill";

    private static final char ABSOLUTE_COMMISSION = '3';

    static Trade of(Fill fill) {
        return new Trade(ExecType.TRADE, execId(fill, fill.execId()), fill, null);
    }

    /** The order's fills, and then its corrections. */
    public static List<Trade> allOf(Order order) {
        return Stream.concat(order.fills().stream().map(Trade::of), correctionsOf(order).stream())
                .toList();
    }

    static List<Trade> correctionsOf(Order order) {
        if (order.corrections().isEmpty()) {
            return List.of();
        }
        Map<String, Trade> standing = new HashMap<>();
        order.fills().stream().map(Trade::of).forEach(trade -> standing.put(trade.execId, trade));
        Set<String> execIds = new HashSet<>(standing.keySet());
        List<Trade> trades = new ArrayList<>();
        for (Correction correction : order.corrections()) {
            String fillId = execId(correction.trade(), correction.trade().execId());
            Trade before = standing.get(fillId);
            if (correction.kind() == Correction.Kind.LATE_FILL || (before != null && before.size() > 0)) {
                String id = execId(correction.trade(), correction.id());
                // A late fill has its execution's id, which an operator's fill may have had before it.
                Trade trade = after(before, correction, execIds.add(id) ? id : id + "#" + (trades.size() + 1));
                standing.put(fillId, trade);
                trades.add(trade);
            }
        }
        return trades;
    }

    private static Trade after(@Nullable Trade before, Correction correction, String id) {
        Fill dated = correction.trade();
        if (before == null || before.size() == 0) {
            return new Trade(ExecType.TRADE, id, dated, null);
        }
        List<Fill> left = Correction.net(List.of(before.figures), List.of(correction));
        Fill shown = left.isEmpty() ? before.figures : left.get(0);
        return new Trade(
                left.isEmpty() ? ExecType.TRADE_CANCEL : ExecType.TRADE_CORRECT,
                id,
                dated.with(shown.price(), shown.size(), shown.feeMicros()),
                before);
    }

    private static String execId(Fill fill, String venuesId) {
        return fill.childId() + ":" + venuesId;
    }

    /** What it adds to CumQty. */
    long sizeChange() {
        return size() - (corrected == null ? 0 : corrected.size());
    }

    /** What it adds to the cost of the order's fills, before fees. */
    long grossChangeMicros() {
        return grossMicros() - (corrected == null ? 0 : corrected.grossMicros());
    }

    FixWriter writeFigures(FixWriter out) {
        return out.text(Tag.LAST_QTY, Sizes.text(figures.size()))
                .text(Tag.LAST_PX, Dollars.priceText(figures.price()))
                .text(Tag.LAST_MKT, figures.venue());
    }

    void writeFee(FixWriter out) {
        out.text(Tag.COMMISSION, Dollars.moneyText(figures.feeMicros())).character(Tag.COMM_TYPE, ABSOLUTE_COMMISSION);
    }

    private long size() {
        return type == ExecType.TRADE_CANCEL ? 0 : figures.size();
    }

    private long grossMicros() {
        return Sizes.valueMicros(figures.price(), size());
    }
}
