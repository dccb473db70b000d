package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * A table as a spreadsheet saves it: any common encoding, separator and line ending, with stray spaces, blank rows and
 * blank columns. Headings are matched without regard to case, spaces or punctuation.
 */
final class Sheet {
    private static final String SEPARATORS = ",;\t|";
    /** The first line with a cell "name". A title above it, or Excel's "sep=" line, is passed over. */
    private static final Pattern HEADING = Pattern.compile(
            "^(.*[,;\t|])?[\" \u00A0]*+name[\" \u00A0]*+([,;\t|].*)?$", Pattern.CASE_INSENSITIVE | Pattern.MULTILINE);

    private final List<String> headings = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private final boolean mayHoldKeys;
    private final char separator;
    private final long headingLine;

    /** Spreadsheets mostly separate cells by commas only where the decimal mark is a point. */
    private final boolean decimalPoints;

    /** Refuses a column that is neither given here nor for notes: a misspelt limit must not pass for no limit. */
    Sheet(byte[] bytes, List<String> columns) {
        mayHoldKeys = columns.contains("key");
        String text = Text.decode(bytes);
        Refusal.require(!text.isBlank(), "the file is empty; its first line must name the columns");
        Matcher heading = HEADING.matcher(text);
        Refusal.require(heading.find(), "line 1: there is no column 'name'; the first row must name the columns");
        headingLine = text.substring(0, heading.start() + 1).lines().count();
        separator = (char) heading.group()
                .chars()
                .filter(c -> SEPARATORS.indexOf(c) >= 0)
                .findFirst()
                .orElse(',');
        read(text.substring(heading.start()), columns);
        checkTitle(text.substring(0, heading.start()));
        Refusal.require(!rows.isEmpty(), "there are no rows under the headings");
        checkWidths(columns);
        decimalPoints = separator == ','
                && rows.stream().flatMap(row -> row.cells.stream()).noneMatch(SheetNumbers::hasDecimalComma);
        Row last = rows.get(rows.size() - 1);
        if (rows.size() > 1 && String.valueOf(last.text("name")).matches("(?i)totals?|sum")) {
            throw at(last.line, "this looks like a row of totals; delete it, or move it up if that is its name");
        }
    }

    private boolean has(String column) {
        return headings.contains(column);
    }

    /** One value for each row. Names must differ. A {@link Refusal} gains the row's line. */
    <T> List<T> map(Function<Row, T> reader) {
        Map<String, Long> lines = new HashMap<>();
        List<T> values = new ArrayList<>();
        for (Row row : rows) {
            try {
                Long earlier = lines.put(Values.required("name", row.text("name")), row.line);
                Refusal.require(earlier == null, row.text("name") + " is also on line " + earlier);
                values.add(reader.apply(row));
            } catch (Refusal e) {
                throw at(row.line, discreet(e.detail(), row.cells));
            }
        }
        return List.copyOf(values);
    }

    private void read(String text, List<String> columns) {
        CSVFormat format = CSVFormat.EXCEL
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .setLenientEof(false)
                .setTrailingData(false)
                .get();
        long line = headingLine;
        try (CSVParser parser = CSVParser.parse(text, format)) {
            for (CSVRecord record : parser) {
                List<String> cells = record.stream().map(Text::trimmed).toList();
                if (line == headingLine) {
                    cells.forEach(cell -> addHeading(cell, columns));
                } else if (!cells.stream().allMatch(String::isEmpty)) {
                    addRow(line, cells);
                }
                line = headingLine + parser.getCurrentLineNumber();
            }
        } catch (IOException | UncheckedIOException e) {
            throw at(line, "a quoted cell is not closed properly");
        }
    }

    /** Sorting a sheet can leave its headings among the rows, and those above would pass for a title. */
    private void checkTitle(String above) {
        int nameAt = headings.indexOf("name");
        long cellsMin = Math.min(
                2, headings.stream().filter(heading -> !heading.isEmpty()).count());
        long line = 0;
        for (String title : above.lines().toList()) {
            line++;
            List<String> cells = Stream.of(title.replace("\"", "").split(Pattern.quote(String.valueOf(separator))))
                    .map(Text::trimmed)
                    .toList();
            if (nameAt >= 0
                    && nameAt < cells.size()
                    && cells.get(nameAt).matches("[\\w.:@+-]+")
                    && cells.stream().filter(cell -> !cell.isEmpty()).count() >= cellsMin) {
                throw at(
                        line,
                        "this looks like a row, but the headings are on line " + headingLine
                                + "; move it or delete it");
            }
        }
    }

    /**
     * A separator in a cell without quotes moves the cells after it, which shows only in the row's width. A row that ends
     * early may mean to clear its last cells or to keep them, or the file may have been cut off.
     */
    private void checkWidths(List<String> columns) {
        int needed = IntStream.range(0, headings.size())
                .filter(index -> columns.contains(headings.get(index)))
                .reduce(0, (unused, index) -> index + 1);
        for (Row row : rows) {
            if (row.cells.size() > headings.size()) {
                throw at(
                        row.line,
                        "this row has more cells than there are headings; quote a cell that holds a '" + separator
                                + "'");
            } else if (row.cells.size() < needed) {
                throw at(
                        row.line,
                        "this row ends before the column '" + headings.get(needed - 1) + "'; add a '" + separator
                                + "' for each empty cell");
            }
        }
    }

    private void addHeading(String cell, List<String> columns) {
        String column = columns.stream()
                .filter(known -> known.equals(cell))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(known -> Text.folded(known).equals(Text.folded(cell)))
                        .findFirst())
                .orElse("");
        if (column.isEmpty() && cell.matches("(?i)(note|remark|comment)s?")) {
            column = Text.folded(cell);
        } else if (column.isEmpty() && !cell.isEmpty()) {
            throw at(
                    headingLine,
                    "unknown column '" + discreet(cell, List.of(cell)) + "'; the columns are "
                            + String.join(", ", columns));
        }
        if (!column.isEmpty() && has(column)) {
            throw at(headingLine, "there are two columns '" + column + "'");
        }
        headings.add(column);
    }

    private void addRow(long line, List<String> cells) {
        for (int i = 0; i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()
                    && (i >= headings.size() || headings.get(i).isEmpty())) {
                throw at(line, "cell " + (i + 1) + " has no heading; quote a cell that holds a '" + separator + "'");
            }
        }
        if (rows.size() == Desk.ROWS_MAX) {
            throw at(line, "a sheet may have at most " + Desk.ROWS_MAX + " rows");
        }
        Row row = new Row(line, cells);
        if ("name".equalsIgnoreCase(row.text("name"))) {
            throw at(line, "the headings come again; delete this row");
        }
        rows.add(row);
    }

    /** A key may have slipped into any cell, so a complaint quotes none that could be one, whole or cut short. */
    private String discreet(String complaint, List<String> cells) {
        String told = complaint;
        for (String cell : cells) {
            if (mayHoldKeys && cell.length() >= Keys.LENGTH_MIN && !cell.contains(" ")) {
                told = told.replaceAll(
                        Pattern.quote(cell) + "|" + Pattern.quote(cell.substring(0, Keys.LENGTH_MIN)) + "[^' ]*",
                        "[a long word]");
            }
        }
        return told;
    }

    private static Refusal at(long line, String complaint) {
        return new Refusal(Refusal.Kind.INVALID, "line " + line + ": " + complaint);
    }

    /** One row. An empty cell and a missing column are both null. */
    final class Row {
        private final long line;
        private final List<String> cells;

        private Row(long line, List<String> cells) {
            this.line = line;
            this.cells = cells;
        }

        /** Whether it has a cell in this column, if only an empty one. */
        boolean has(String column) {
            int index = headings.indexOf(column);
            return index >= 0 && index < cells.size();
        }

        @Nullable
        String text(String column) {
            String cell = has(column) ? cells.get(headings.indexOf(column)) : "";
            return cell.isEmpty() ? null : cell;
        }

        @Nullable
        BigDecimal number(String column, boolean whole) {
            String cell = text(column);
            // Nobody writes a whole 10 as 10.000.
            return cell == null
                    ? null
                    : SheetNumbers.read(column, cell, decimalPoints && !(whole && cell.contains(".")));
        }
    }
}
