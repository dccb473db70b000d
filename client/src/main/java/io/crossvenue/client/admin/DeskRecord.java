package io.crossvenue.client.admin;

import io.crossvenue.api.http.FillRows;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads the desk's export of fills and corrections, in the venues' own terms. */
final class DeskRecord {
    private DeskRecord() {}

    static void read(Path csv, Consumer<RecordedFill> each) throws IOException {
        try (CSVParser rows = open(csv)) {
            for (CSVRecord row : rows) {
                RecordedFill.Kind kind = switch (row.get("kind")) {
                    case "bust" -> RecordedFill.Kind.BUST;
                    case "price" -> RecordedFill.Kind.PRICE;
                    default -> RecordedFill.Kind.FILL;
                };
                // A corrected price is two rows. The negative one only takes back the figures of an earlier row.
                if (kind != RecordedFill.Kind.PRICE || !row.get("size").startsWith("-")) {
                    each.accept(fill(kind, row));
                }
            }
        }
    }

    /** By venue and symbol, the listing under which each last traded. */
    static Map<List<String>, ListedContracts.Listed> listings(Path csv) throws IOException {
        Map<List<String>, ListedContracts.Listed> listings = new HashMap<>();
        try (CSVParser rows = open(csv)) {
            for (CSVRecord row : rows) {
                listings.put(
                        List.of(row.get("venue"), FillRows.original(row.get("symbol"))),
                        new ListedContracts.Listed(FillRows.original(row.get("contract")), venueOutcome(row)));
            }
        }
        return listings;
    }

    private static CSVParser open(Path csv) throws IOException {
        return CSVParser.parse(
                csv,
                StandardCharsets.UTF_8,
                CSVFormat.RFC4180.builder().setHeader().get());
    }

    private static Outcome venueOutcome(CSVRecord row) {
        return Words.choice("venueOutcome", row.get("venueOutcome"), Outcome.class);
    }

    private static RecordedFill fill(RecordedFill.Kind kind, CSVRecord row) {
        Outcome traded = Words.choice("outcome", row.get("outcome"), Outcome.class);
        Outcome listed = venueOutcome(row);
        Side side = traded.side(Words.choice("side", row.get("side"), Side.class), listed);
        int sign = kind == RecordedFill.Kind.BUST ? -1 : 1;
        boolean venuesTime = !row.get("venueAt").isEmpty();
        return new RecordedFill(
                false,
                kind,
                row.get("venue"),
                row.get("childId"),
                FillRows.original(row.get("execId")),
                Words.of(side) + " " + FillRows.original(row.get("symbol")),
                RecordedFill.Figures.of(
                        sign * Sizes.of(new BigDecimal(row.get("size"))),
                        traded.price(Dollars.price("price", new BigDecimal(row.get("price"))), listed),
                        sign * Dollars.micros("fee", new BigDecimal(row.get("fee")))),
                Words.micros("time", row.get(venuesTime ? "venueAt" : "time")),
                venuesTime,
                row.isMapped("byHand") && Boolean.parseBoolean(row.get("byHand")),
                0);
    }
}
