package io.crossvenue.core.order;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A change to what an order traded, which stands beside its fills. It is the one thing that a final order can gain.
 *
 * @param id tells it from its child's other corrections: the venue's id for a bust or a new price, or the execution id
 *     of a late fill
 * @param trade the trade that it concerns, under that trade's execution id. Its times and version are the correction's.
 */
public record Correction(Kind kind, String id, Fill trade) implements TradeList.Item {

    /** What happened, and so what the figures of {@code trade} are. */
    public enum Kind {
        /** The venue took a fill back. The figures are what came off the order. */
        BUST,
        /** A fill was heard of after its child or its order had ended. The figures are what it added. */
        LATE_FILL,
        /** The venue changed a fill's price or fee. The figures are the new ones. */
        PRICE
    }

    /** The fills and late fills that have not been busted, at their latest prices. */
    public static List<Fill> net(List<Fill> fills, List<Correction> corrections) {
        Map<List<String>, Fill> net = new LinkedHashMap<>();
        fills.forEach(fill -> net.put(List.of(fill.childId(), fill.execId()), fill));
        for (Correction correction : corrections) {
            Fill trade = correction.trade;
            net.compute(List.of(trade.childId(), trade.execId()), (key, old) -> switch (correction.kind) {
                case LATE_FILL -> old == null ? trade : old.plus(trade);
                case PRICE -> old == null ? null : old.with(trade.price(), old.size(), trade.feeMicros());
                case BUST -> old == null || old.size() <= trade.size() ? null : old.less(trade);
            });
        }
        return new ArrayList<>(net.values());
    }

    @Override
    public String childId() {
        return trade.childId();
    }

    @Override
    public long sizeChange() {
        return switch (kind) {
            case BUST -> -trade.size();
            case LATE_FILL -> trade.size();
            case PRICE -> 0;
        };
    }

    /** In words, for alerts and an order's history. */
    public String describe() {
        String figures = Sizes.text(trade.size()) + " at " + Dollars.priceText(trade.price()) + ", fee "
                + Dollars.moneyText(trade.feeMicros());
        return switch (kind) {
            case BUST -> "bust of " + trade.execId() + " on " + trade.venue() + " takes back " + figures;
            case LATE_FILL -> "late fill " + trade.execId() + " on " + trade.venue() + " adds " + figures;
            case PRICE -> "price of " + trade.execId() + " on " + trade.venue() + " is corrected: " + figures;
        };
    }
}
