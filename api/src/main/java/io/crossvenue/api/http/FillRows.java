package io.crossvenue.api.http;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import java.io.IOException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** A fill as a line of CSV that a spreadsheet will not run. */
public final class FillRows {
    static final String HEADER =
            "time,trader,contract,outcome,side,orderId,clientOrderId,childId,execId,venue,symbol,venueOutcome,price,size,fee\r\n";

    /** Some locales' spreadsheets start a cell after a semicolon or a tab, and read full-width signs as formulas. */
    private static final Pattern FORMULA =
            Pattern.compile("(^|[;\\t\\r\\n])(?=[\\h\"]*[-=+@'\uFF0D\uFF1D\uFF0B\uFF20])");

    private static final Pattern GUARDED = Pattern.compile("(^|[;\\t\\r\\n])'");

    private FillRows() {}

    /** An id as it was before the export made it safe. */
    public static String original(String cell) {
        return GUARDED.matcher(cell).replaceAll("$1");
    }

    static void append(StringBuilder rows, Order order, Fill fill) throws IOException {
        Listing listing =
                Objects.requireNonNull(order.child(fill.childId())).intent().listing();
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
                listing.symbol(),
                Words.of(listing.outcome()),
                Dollars.priceText(fill.price()),
                fill.size(),
                Dollars.moneyText(fill.feeMicros()));
    }

    /** Puts an apostrophe before what could start a formula. Names need none: they start with a letter or a digit. */
    private static String inert(String text) {
        return FORMULA.matcher(text).replaceAll("$1'");
    }
}
