package io.crossvenue.api.http;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** Fills and corrections as lines of CSV that a spreadsheet will not run. Sums of their sizes and fees are net. */
public final class FillRows {
    static final String HEADER =
            "time,trader,contract,outcome,side,orderId,clientOrderId,childId,execId,venue,symbol,venueOutcome,price,size,fee,venueAt,liquidity,kind,correctionId,account,byHand\r\n";

    /** Some locales' spreadsheets start a cell after a semicolon or a tab, and read full-width signs as formulas. */
    private static final Pattern FORMULA =
            Pattern.compile("(^|[;\\t\\r\\n])(?=[\\h\"]*[-=+@'\uFF0D\uFF1D\uFF0B\uFF20])");

    private static final Pattern GUARDED = Pattern.compile("(^|[;\\t\\r\\n])'");

    private FillRows() {}

    /** An id as it was before the export made it safe. */
    public static String original(String cell) {
        return GUARDED.matcher(cell).replaceAll("$1");
    }

    /** A bust is a negative row. A new price is a negative row with the old figures, and then a row with the new. */
    static void append(StringBuilder rows, Order order, Predicate<Fill> wanted) throws IOException {
        append(trade -> rows, order, wanted);
    }

    /** The same, with a place of its own for each trade's rows. */
    static void append(Function<Fill, StringBuilder> rows, Order order, Predicate<Fill> wanted) throws IOException {
        for (Fill fill : order.fills()) {
            if (wanted.test(fill)) {
                append(rows.apply(fill), order, fill, "fill", "");
            }
        }
        // By fill: what stands of it so far, if anything.
        Map<List<String>, List<Fill>> standing = new HashMap<>();
        if (!order.corrections().isEmpty()) {
            order.fills().forEach(fill -> standing.put(idOf(fill), List.of(fill)));
        }
        for (Correction correction : order.corrections()) {
            List<Fill> before = standing.getOrDefault(idOf(correction.trade()), List.of());
            standing.put(idOf(correction.trade()), Correction.net(before, List.of(correction)));
            if (wanted.test(correction.trade())) {
                for (Fill figures : figures(correction, before)) {
                    append(
                            rows.apply(correction.trade()),
                            order,
                            figures,
                            Words.of(correction.kind()),
                            correction.id());
                }
            }
        }
    }

    private static List<String> idOf(Fill fill) {
        return List.of(fill.childId(), fill.execId());
    }

    private static List<Fill> figures(Correction correction, List<Fill> before) {
        Fill trade = correction.trade();
        return switch (correction.kind()) {
            case LATE_FILL -> List.of(trade);
            case BUST -> List.of(trade.with(trade.price(), -trade.size(), -trade.feeMicros()));
            case PRICE -> {
                Fill old = before.get(0);
                yield List.of(trade.with(old.price(), -old.size(), -old.feeMicros()), trade);
            }
        };
    }

    private static void append(StringBuilder rows, Order order, Fill fill, String kind, String correctionId)
            throws IOException {
        Child child = Objects.requireNonNull(order.child(fill.childId()));
        Listing listing = child.intent().listing();
        CSVFormat.RFC4180.printRecord(
                rows,
                Words.time(fill.atMicros()),
                order.key().trader(),
                order.key().contract(),
                Words.of(order.terms().outcome()),
                Words.of(order.terms().side()),
                order.id(),
                inert(order.key().clientOrderId()),
                fill.childId(),
                inert(fill.execId()),
                fill.venue(),
                inert(listing.symbol()),
                Words.of(listing.outcome()),
                Dollars.priceText(fill.price()),
                Sizes.text(fill.size()),
                Dollars.moneyText(fill.feeMicros()),
                fill.venueAtMicros() == 0 ? "" : Words.time(fill.venueAtMicros()),
                fill.liquidity() == LiquidityFlag.UNKNOWN ? "" : Words.of(fill.liquidity()),
                kind,
                inert(correctionId),
                inert(order.terms().options().account()),
                child.settledByHand());
    }

    /** Any text as a cell that is not the first of its row. */
    static String cell(String text) {
        return text.isEmpty() ? "" : CSVFormat.RFC4180.format(inert(text));
    }

    /** Puts an apostrophe before what could start a formula. Names need none: they start with a letter or a digit. */
    private static String inert(String text) {
        return FORMULA.matcher(text).replaceAll("$1'");
    }
}
