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
import io.crossvenue.config.Text;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads a venue's record, as JSON Lines or as CSV with the same fields. A line that could hide a fill is refused, since a check that skipped it would pass. */
final class VenueRecord {
    private static final ObjectReader JSON = ApiClient.JSON
            .reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
    private static final Map<String, Kind> KINDS =
            Map.of("fill", Kind.FILL, "bust", Kind.BUST, "correct", Kind.PRICE, "order", Kind.ORDER);

    private static final List<String> FIELDS =
            List.of("event", "t", "id", "execId", "contract", "symbol", "side", "price", "size", "fee");

    private static final int MICROS_DIGITS = 16;
    private static final int SECONDS_DIGITS = 10;
    private static final long ROUNDED_MICROS = 1_000_000_000;
    private static final String ROUNDED =
            ", so it has been rounded, as a spreadsheet does. Use the venue's own file, or import that column as text";

    /** Far above any fill, and low enough that its value fits a long. */
    private static final long SIZE_MAX = Sizes.of(1_000_000_000_000L);

    private static final int POLLS = 20;
    private static final long POLL_MILLIS = 50;

    private final String venue;
    private final StatedPositions positions;
    private final Consumer<RecordedFill> fills;
    private final Map<String, String> fieldsByKey = new HashMap<>();
    private long place;
    private boolean anyKnown;
    private boolean anyTimed;
    private boolean anyFinelyTimed;

    private VenueRecord(String venue, StatedPositions positions, Consumer<RecordedFill> fills) {
        this.venue = venue;
        this.positions = positions;
        this.fills = fills;
    }

    static void read(String venue, Path file, StatedPositions positions, Consumer<RecordedFill> fills)
            throws IOException, InterruptedException {
        VenueRecord record = new VenueRecord(venue, positions, fills);
        if (file.toString().toLowerCase(Locale.ROOT).endsWith(".csv")) {
            RecordSheet.read(file, record::event);
        } else {
            readLines(venue, file, line -> record.event(record.withKnownFields(line)));
        }
        Refusal.require(
                record.anyKnown || record.place == 0,
                file + " has no fill, order or position, and so proves nothing; if " + venue
                        + " had no fills, leave it out");
        Refusal.require(record.anyFinelyTimed || !record.anyTimed, file + ": every t ends in nine zeros" + ROUNDED);
    }

    /** The field that a heading or a key stands for, whatever its case and punctuation. Empty if there is none. */
    static String field(String name) {
        return FIELDS.stream()
                .filter(Text.folded(name)::equalsIgnoreCase)
                .findFirst()
                .orElse("");
    }

    private JsonNode withKnownFields(JsonNode line) {
        ObjectNode known = ApiClient.JSON.createObjectNode();
        line.forEachEntry((key, value) -> {
            String field = fieldsByKey.computeIfAbsent(key, VenueRecord::field);
            if (!field.isEmpty() && known.replace(field, value) != null) {
                throw new Refusal(Refusal.Kind.INVALID, field + " comes twice");
            }
        });
        return known;
    }

    private static void readLines(String venue, Path record, Consumer<JsonNode> each)
            throws IOException, InterruptedException {
        long number = 1;
        boolean empty = true;
        try (BufferedReader lines = Text.open(record)) {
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

    private void event(JsonNode line) {
        String event = text(line, "event").toLowerCase(Locale.ROOT);
        Kind kind = KINDS.get(event);
        place++;
        // A simulated venue's record begins with a start.
        anyKnown |= kind != null || event.equals("position") || event.equals("start");
        if (event.equals("position")) {
            String t = line.path("t").asText();
            positions.add(
                    venue,
                    text(line, line.has("symbol") ? "symbol" : "contract"),
                    Sizes.parse("size", number(line, "size"), -SIZE_MAX, SIZE_MAX),
                    t.matches("\\d{1,18}") ? Long.valueOf(t) : null);
        } else if (kind == null) {
            Refusal.require(
                    !line.has("execId"), "an event with an execId must be fill, correct or bust, not '" + event + "'");
        } else if (kind == Kind.ORDER) {
            fills.accept(new RecordedFill(
                    true, kind, venue, text(line, "id"), "", trade(line), null, 0, true, false, place));
        } else {
            Figures figures = (kind == Kind.BUST && !line.has("size")) ? null : figures(line);
            fills.accept(new RecordedFill(
                    true,
                    kind,
                    venue,
                    text(line, "id"),
                    text(line, "execId"),
                    trade(line),
                    figures,
                    time(line),
                    true,
                    false,
                    place));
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
    private long time(JsonNode line) {
        BigDecimal t = number(line, "t");
        Refusal.require(
                t.signum() > 0 && t.precision() - t.scale() == MICROS_DIGITS,
                "t must be microseconds since 1970, which have 16 digits, not '" + text(line, "t") + "'");
        Refusal.require(t.precision() >= SECONDS_DIGITS, "t is '" + text(line, "t") + "'" + ROUNDED);
        anyTimed = true;
        anyFinelyTimed |= t.longValue() % ROUNDED_MICROS != 0;
        return t.longValue();
    }

    private static BigDecimal number(JsonNode line, String key) {
        return Numbers.decimal(key, text(line, key));
    }

    private static String text(JsonNode line, String key) {
        Refusal.require(line.hasNonNull(key), key + " is missing");
        String text = line.get(key).asText().strip();
        Refusal.require(text.indexOf('\uFFFD') < 0, key + " is not UTF-8 text");
        return text;
    }
}
