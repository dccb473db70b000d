package io.crossvenue.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import io.crossvenue.api.http.FillRows;
import io.crossvenue.api.json.Words;
import io.crossvenue.cli.client.ApiClient;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A fill as one side recorded it.
 *
 * @param price the venue's own, which is of the opposite outcome where it lists that
 */
record RecordedFill(
        boolean byVenue,
        String venue,
        String childId,
        String execId,
        int price,
        long size,
        long feeMicros,
        long atMicros) {
    /** Reads the desk's export. */
    static void readDesk(Path csv, Consumer<RecordedFill> each) throws IOException {
        try (CSVParser rows = CSVParser.parse(
                csv,
                StandardCharsets.UTF_8,
                CSVFormat.RFC4180.builder().setHeader().get())) {
            for (CSVRecord row : rows) {
                Outcome traded = Words.choice("outcome", row.get("outcome"), Outcome.class);
                Outcome listed = Words.choice("venueOutcome", row.get("venueOutcome"), Outcome.class);
                each.accept(new RecordedFill(
                        false,
                        row.get("venue"),
                        row.get("childId"),
                        FillRows.original(row.get("execId")),
                        traded.price(Dollars.price("price", new BigDecimal(row.get("price"))), listed),
                        Long.parseLong(row.get("size")),
                        Dollars.micros("fee", new BigDecimal(row.get("fee"))),
                        Words.micros("time", row.get("time"))));
            }
        }
    }

    /** Reads a venue's JSON Lines. Only the last line may be broken, since the venue may be writing it. */
    static void readVenue(String venue, Path record, Consumer<RecordedFill> each) throws IOException {
        ObjectReader json = ApiClient.JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
        try (BufferedReader lines = Files.newBufferedReader(record)) {
            long number = 1;
            for (String line = lines.readLine(), next; line != null; line = next, number++) {
                next = lines.readLine();
                try {
                    JsonNode event = json.readTree(line);
                    if (event.path("event").asText().equals("fill")) {
                        each.accept(ofVenue(venue, event));
                    }
                } catch (JsonProcessingException e) {
                    Refusal.require(next == null && line.startsWith("{"), record + " line " + number + " is not JSON");
                } catch (IllegalArgumentException | Refusal e) {
                    throw new IllegalArgumentException(
                            record + " line " + number + " needs t, id, execId, price, size and fee", e);
                }
            }
        }
    }

    private static RecordedFill ofVenue(String venue, JsonNode fill) {
        return new RecordedFill(
                true,
                venue,
                fill.required("id").asText(),
                fill.required("execId").asText(),
                Dollars.price("price", new BigDecimal(fill.required("price").asText())),
                Long.parseLong(fill.required("size").asText()),
                Dollars.micros("fee", new BigDecimal(fill.required("fee").asText())),
                Long.parseLong(fill.required("t").asText()));
    }

    /** What both sides call it. */
    List<String> identity() {
        return List.of(venue, childId, execId);
    }

    String terms() {
        return size + " at " + Dollars.priceText(price) + ", fee " + Dollars.moneyText(feeMicros);
    }
}
