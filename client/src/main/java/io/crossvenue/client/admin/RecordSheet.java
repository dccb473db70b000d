package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.config.SheetNumbers;
import io.crossvenue.config.Text;
import io.crossvenue.core.Refusal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a venue's record from CSV, as a spreadsheet saves it. An empty cell is a field that is left out, and a row with no event is a fill. */
final class RecordSheet {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final List<String> OF_FILLS = List.of("t", "id", "execId", "price", "size", "fee");
    private static final Set<String> NUMBERS = Set.of("t", "price", "size", "fee");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?(\\d+(\\.\\d\\d?)?|0\\.\\d+)");
    private static final Pattern TIME = Pattern.compile("\\d{16}|\\d[eE]\\+?15");

    private List<String> columns = List.of();
    private char separator;
    private long line;

    private RecordSheet() {}

    static void read(Path record, Consumer<JsonNode> each) throws IOException {
        RecordSheet sheet = new RecordSheet();
        try (BufferedReader text = Text.open(record)) {
            sheet.findHeadings(text);
            sheet.readRows(text, each);
        } catch (Refusal | UncheckedIOException e) {
            throw new IllegalArgumentException(record + " row " + sheet.line + ": " + e.getMessage(), e);
        }
    }

    /** A title above them is passed over. */
    private void findHeadings(BufferedReader text) throws IOException {
        boolean empty = true;
        for (String row = text.readLine(); row != null; row = text.readLine()) {
            line++;
            empty &= row.isBlank();
            if (TIME.matcher(row).find()) {
                break;
            }
            for (char tried : SEPARATORS) {
                separator = tried;
                CSVFormat lenient =
                        format().setLenientEof(true).setTrailingData(true).get();
                try (CSVParser cells = CSVParser.parse(row, lenient)) {
                    columns = cells.stream()
                            .flatMap(CSVRecord::stream)
                            .map(VenueRecord::field)
                            .toList();
                }
                if (columns.containsAll(OF_FILLS) || isOfPositionsAlone()) {
                    columns.forEach(name -> Refusal.require(
                            name.isEmpty() || columns.indexOf(name) == columns.lastIndexOf(name),
                            "there are two columns '" + name + "'"));
                    return;
                }
            }
        }
        line = Math.max(1, line);
        throw new Refusal(
                Refusal.Kind.INVALID,
                empty
                        ? "the file is empty, and so proves nothing"
                        : "a row above the first fill must name the columns " + String.join(", ", OF_FILLS));
    }

    private boolean isOfPositionsAlone() {
        return columns.containsAll(List.of("event", "size"))
                && (columns.contains("contract") || columns.contains("symbol"))
                && !columns.contains("price");
    }

    private void readRows(BufferedReader text, Consumer<JsonNode> each) throws IOException {
        long headings = line++;
        try (CSVParser rows = CSVParser.parse(text, format().get())) {
            for (CSVRecord row : rows) {
                List<String> cells = row.stream().map(Text::trimmed).toList();
                if (!cells.stream().allMatch(String::isEmpty)) {
                    Refusal.require(cells.size() == columns.size(), "it must have a cell for each column");
                    each.accept(event(cells));
                }
                line = headings + rows.getCurrentLineNumber() + 1;
            }
        }
    }

    private JsonNode event(List<String> cells) {
        ObjectNode event = ApiClient.JSON.createObjectNode().put("event", "fill");
        boolean decimalPoint = separator == ','
                || (columns.contains("price")
                        && cells.get(columns.indexOf("price")).startsWith("0."));
        for (int i = 0; i < cells.size(); i++) {
            String column = columns.get(i);
            if (!column.isEmpty() && !cells.get(i).isEmpty()) {
                event.put(column, NUMBERS.contains(column) ? number(column, cells.get(i), decimalPoint) : cells.get(i));
            }
        }
        return event;
    }

    private static String number(String column, String cell, boolean decimalPoint) {
        return PLAIN_NUMBER.matcher(cell).matches()
                ? cell
                : SheetNumbers.readSigned(column, cell, decimalPoint).toString();
    }

    private CSVFormat.Builder format() {
        return CSVFormat.EXCEL.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true);
    }
}
