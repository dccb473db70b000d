package io.crossvenue.api.json;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Names;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.List;

/** Adjustments to positions, as operators send and see them. */
public final class AdjustmentJson {
    public static final List<String> FIELDS = List.of(
            "id", "trader", "contract", "venue", "size", "price", "fee", "note", "carried", "account", "tradedAt");

    private AdjustmentJson() {}

    public static Adjustment read(JsonFields body, String by) {
        Names.check("id", body.text("id")); // So that it cannot pass for an undo.
        Adjustment adjustment = new Adjustment(
                        body.text("id"),
                        body.text("trader"),
                        body.text("contract"),
                        body.text("venue"),
                        body.size("size", -Terms.SIZE_MAX),
                        body.limit("price"),
                        body.has("fee") ? body.micros("fee") : 0,
                        body.has("note") ? body.text("note") : "",
                        by,
                        0,
                        body.has("carried") && body.flag("carried"),
                        body.has("account") ? account(body.text("account")) : "")
                .tradedAt(body.has("tradedAt") ? body.time("tradedAt") : 0)
                .checked();
        Refusal.require(
                Math.abs(adjustment.feeMicros()) <= Sizes.valueMicros(Dollars.ONE, Math.abs(adjustment.size())),
                "fee is in dollars, and may be at most 1 for each contract");
        return adjustment;
    }

    private static String account(String given) {
        OrderKey.checkId("account", given);
        return given;
    }

    public static void booked(JsonOut out, Adjustment adjustment) {
        terms(out, adjustment);
        out.text("by", adjustment.by()).time("at", adjustment.atMicros());
    }

    static void terms(JsonOut out, Adjustment adjustment) {
        out.text("id", adjustment.id())
                .text("trader", adjustment.trader())
                .text("contract", adjustment.contract())
                .text("venue", adjustment.venue())
                .size("size", adjustment.size())
                .price("price", adjustment.price())
                .money("fee", adjustment.feeMicros())
                .text("note", adjustment.note())
                .textIfAny("account", adjustment.account());
        if (adjustment.tradedMicros() != 0) {
            out.time("tradedAt", adjustment.tradedMicros());
        }
        if (adjustment.carried()) {
            out.flag("carried", true);
        }
    }
}
