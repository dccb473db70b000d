package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.Printer;
import java.math.BigDecimal;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An order, for people. */
public final class OrderView {
    private OrderView() {}

    public static void print(Printer out, JsonNode order) {
        summary(out, order)
                .section("Children", order.path("children"), "id venue price size filled state reason")
                .section("Fills", order.path("fills"), "child=childId venue price size fee")
                .section(
                        "Corrections",
                        order.path("corrections"),
                        "kind child=childId exec=execId venue price size fee");
    }

    static Printer summary(Printer out, JsonNode order) {
        out.line(
                order,
                "Order {orderId} ({clientOrderId}): {side} " + (order.has("amount") ? "{amount} dollars of" : "{size}")
                        + " {contract} {outcome}, limit {limit}, {timeInForce}" + options(order) + ", for {trader}");
        out.line(order, "Status {status}" + (order.has("reason") ? " ({reason})" : "") + progress(order));
        return order.has("trimmedChildren")
                ? out.line(order, "{trimmedChildren} old children that filled nothing are not listed.")
                : out;
    }

    private static String options(JsonNode order) {
        return (order.has("expireAt") ? " until {expireAt}" : "")
                + (order.has("workForMs") ? ", works for {workForMs} ms" : "")
                + (order.has("payForSpeed") ? ", pays up to {payForSpeed} for speed" : "")
                + (order.path("postOnly").asBoolean() ? ", post only" : "")
                + (order.path("reduceOnly").asBoolean() ? ", reduce only" : "")
                + (order.has("stopPrice") ? ", stop at {stopPrice}" : "")
                + (order.has("sliceMs") ? ", in slices of {sliceMs} ms" : "")
                + (order.has("displaySize") ? ", showing {displaySize}" : "")
                + (order.has("venues") ? ", only on {venues}" : "")
                + (order.has("account") ? ", account {account}" : "")
                + (order.has("lease") ? ", lease {lease}" : "");
    }

    /** A column for each option that any of these orders has. */
    static String optionColumns(JsonNode orders) {
        return Stream.of(
                        "amount",
                        "spent",
                        "expireAt",
                        "workForMs",
                        "postOnly",
                        "venues",
                        "account",
                        "lease",
                        "reduceOnly",
                        "payForSpeed",
                        "displaySize",
                        "sliceMs",
                        "stopPrice",
                        "released")
                .filter(option -> orders.valueStream().anyMatch(order -> order.has(option)))
                .map(option -> " " + option)
                .collect(Collectors.joining());
    }

    static String progress(JsonNode order) {
        return (order.has("amount")
                        ? ", bought {filled} for {spent} of {amount} dollars"
                        : ", filled {filled} of {size}")
                + (order.path("filled").asDouble() > 0 ? " at {averageNetPrice} net, fees {fees}" : "")
                + (order.path("corrections").isEmpty()
                                && order.path("correctionsBefore").asInt() == 0
                        ? ""
                        : afterCorrections(order))
                + (order.has("released") ? ", released {released}" : "")
                + (order.has("triggeredAt") ? ", triggered at {triggeredAt}" : "")
                + (order.has("amending") ? ", amending to {amending/size} at {amending/limit}" : "");
    }

    private static String afterCorrections(JsonNode order) {
        return "; after corrections, traded {traded/size}"
                + (order.at("/traded/size").asDouble() > 0
                        ? " at {traded/averageNetPrice} net, fees {traded/fees}"
                        : "");
    }

    static void saving(Printer out, JsonNode compared) {
        if (compared.has("arrivalCost")) {
            out.line(compared, "Cost against the price of {arrivalPrice} that it met: {arrivalCost}");
        } else if (compared.hasNonNull("bestSingleVenue")
                && !compared.path("order").has("stopPrice")) {
            out.line(
                    compared,
                    "Saving against the best single venue ({bestSingleVenue/venue}, which would fill {bestSingleVenue/size}): {saving} on {comparedSize}");
        }
        if (new BigDecimal(compared.path("steppingAsideSaving").asText()).signum() != 0) {
            out.line(compared, "Saving from the desk's own orders stepping aside: {steppingAsideSaving}");
        }
        if (new BigDecimal(compared.path("paidForSpeed").asText("0")).signum() != 0) {
            out.line(compared, "Paid for speed: {paidForSpeed}");
        }
        out.section("Passed over", compared.path("passedOver"), "venue FROM=price size why");
        out.section("Waits for", compared.path("waits"), "venue FROM=price size why");
    }
}
