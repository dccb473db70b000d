package io.crossvenue.client.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.admin.RecordedFill.Figures;
import io.crossvenue.client.admin.RecordedFill.Kind;
import io.crossvenue.config.Numbers;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a venue's record, as JSON Lines or as CSV with the same fields. A line that could hide a fill is refused, since a check that skipped it would pass. */
final class VenueRecord {
    private static final ObjectReader JSON = ApiClient.JSON
            .reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
    private static final Map<String, Kind> KINDS =
            Map.of("fill", Kind.FILL, "bust", Kind.BUST, "correct", Kind.PRICE, "order", Kind.ORDER);

    private static final int MICROS_DIGITS = 16;

    /** Far above any fill, and low enough that its value fits a long. */
    private static final long SIZE_MAX = Sizes.of(1_000_000_000_000L);

    private static final int POLLS = 20;
    private static final long POLL_MILLIS = 50;

    private VenueRecord() {}

    static void read(String venue, Path record, StatedPositions positions, Consumer<RecordedFill> fills)
            throws IOException, InterruptedException {
        Consumer<JsonNode> each = line -> {
            if (text(line, "event").strip().equalsIgnoreCase("position")) {
                positions.add(
                        venue,
                        text(line, line.has("symbol") ? "symbol" : "contract"),
                        Sizes.parse("size", number(line, "size"), -SIZE_MAX, SIZE_MAX));
            } else {
                event(venue, line, fills);
            }
        };
        if (record.toString().toLowerCase(Locale.ROOT).endsWith(".csv")) {
            readCsv(record, each);
        } else {
            readLines(venue, record, each);
        }
    }

    /** An empty cell is a field that is left out, and a row with no event is a fill. */
    private static void readCsv(Path record, Consumer<JsonNode> each) throws IOException {
        long number = 1;
        try (CSVParser rows = CSVParser.parse(
                record,
                StandardCharsets.UTF_8,
                CSVFormat.DEFAULT.builder().setHeader().get())) {
            Refusal.require(!rows.getHeaderNames().isEmpty(), "the file is empty, and so proves nothing");
            for (CSVRecord row : rows) {
                number++;
                Refusal.require(row.isConsistent(), "it must have a cell for each column");
                ObjectNode line = ApiClient.JSON.createObjectNode().put("event", "fill");
                row.toMap().forEach((name, cell) -> {
                    if (!cell.isBlank()) {
                        line.put(name.replace("\uFEFF", "").strip(), cell.strip());
                    }
                });
                each.accept(line);
            }
        } catch (Refusal | UncheckedIOException e) {
            throw new IllegalArgumentException(record + " row " + number + ": " + e.getMessage(), e);
        }
    }

    private static void readLines(String venue, Path record, Consumer<JsonNode> each)
            throws IOException, InterruptedException {
        long number = 1;
        boolean empty = true;
        try (BufferedReader lines = Files.newBufferedReader(record)) {
            for (String line = lines.readLine(), next; line != null; line = next, number++) {
                next = lines.readLine();
                String text = (next == null ? finished(line, lines) : line)
                        .replace("\uFEFF", "")
                        .strip();
                if (!text.isEmpty()) {
                    empty = false;
                    each.accept(JSON.readTree(text));
                }
            }
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(record + " line " + number + " is not one JSON object", e);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(record + " is not UTF-8 text", e);
        } catch (Refusal e) {
            throw new IllegalArgumentException(record + " line " + number + ": " + e.detail(), e);
        }
        Refusal.require(
                !empty, record + " is empty, and so proves nothing; if " + venue + " had no fills, leave it out");
    }

    /** The venue may still be writing its last line. One that stays cut off could be a fill, and is refused. */
    private static String finished(String last, BufferedReader rest) throws IOException, InterruptedException {
        String line = last;
        for (int poll = 0; poll < POLLS && !line.isBlank() && !line.strip().endsWith("}"); poll++) {
            Thread.sleep(POLL_MILLIS);
            line += Objects.requireNonNullElse(rest.readLine(), "");
        }
        return line;
    }

    private static void event(String venue, JsonNode line, Consumer<RecordedFill> each) {
        String event = text(line, "event");
        Kind kind = KINDS.get(event.strip().toLowerCase(Locale.ROOT));
        Refusal.require(
                kind != null || !line.has("execId"),
                "an event with an execId must be fill, correct or bust, not '" + event + "'");
        if (kind == Kind.ORDER) {
            each.accept(new RecordedFill(true, kind, venue, text(line, "id"), "", trade(line), null, 0, true, false));
        } else if (kind != null) {
            Figures figures = (kind == Kind.BUST && !line.has("size")) ? null : figures(line);
            each.accept(new RecordedFill(
                    true,
                    kind,
                    venue,
                    text(line, "id"),
                    text(line, "execId"),
                    trade(line),
                    figures,
                    time(line),
                    true,
                    false));
        }
    }

    private static String trade(JsonNode line) {
        String symbol = line.has("symbol") ? "symbol" : "contract";
        return line.has("side") || line.has(symbol)
                ? text(line, "side").toLowerCase(Locale.ROOT) + " " + text(line, symbol)
                : "";
    }

    private static Figures figures(JsonNode line) {
        return Figures.of(
                Sizes.parse("size", number(line, "size"), 0, SIZE_MAX),
                Dollars.price("price", number(line, "price")),
                Dollars.micros("fee", number(line, "fee")));
    }

    /** Microseconds have 16 digits from 2001 to 2286. A time in any other unit would fall outside every span. */
    private static long time(JsonNode line) {
        BigDecimal t = number(line, "t");
        Refusal.require(
                t.signum() > 0 && t.precision() - t.scale() == MICROS_DIGITS,
                "t must be microseconds since 1970, which have 16 digits, not '" + text(line, "t") + "'");
        return t.longValue();
    }

    private static BigDecimal number(JsonNode line, String key) {
        return Numbers.decimal(key, text(line, key));
    }

    private static String text(JsonNode line, String key) {
        Refusal.require(line.hasNonNull(key), key + " is missing");
        return line.get(key).asText();
    }
}
