package io.crossvenue.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.LimitsEntry;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints JSON for people. Control characters in other users' text never reach the terminal. */
public final class Printer {
    private static final String NOTHING = "-";
    private static final Pattern SLOT = Pattern.compile("\\{([\\w/]+)}");
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
    private static final Pattern ZERO = Pattern.compile("0(\\.0+)?");
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    private final PrintWriter out;

    public Printer(PrintWriter out) {
        this.out = out;
    }

    /** Each {@code {path}} in the template is replaced by that field. */
    public Printer line(JsonNode values, String template) {
        out.println(SLOT.matcher(template).replaceAll(slot -> Matcher.quoteReplacement(cell(values, slot.group(1)))));
        return this;
    }

    /** Says how to go on, if the page is not the last. */
    public Printer nextPage(JsonNode page) {
        return page.hasNonNull("nextCursor") ? line(page, "There are more: add --cursor {nextCursor}") : this;
    }

    public Printer gap() {
        out.println();
        return this;
    }

    /** A table under a title, or nothing if it has no rows. */
    public Printer section(String title, Iterable<JsonNode> rows, String columns) {
        if (rows.iterator().hasNext()) {
            gap().out.println(title);
            table(rows, columns);
        }
        return this;
    }

    /**
     * A heading, and a line for each row.
     *
     * @param columns fields with spaces between, each a path such as {@code limits/position} or {@code HEADING=path}.
     *     A path that ends with {@code ?} is of a number for which 0 means that there is none.
     */
    public Printer table(Iterable<JsonNode> rows, String columns) {
        List<List<String>> cells = Stream.of(columns.split(" ", -1))
                .map(field -> column(rows, field))
                .toList();
        for (int line = 0; line < cells.get(0).size(); line++) {
            int at = line;
            out.println(cells.stream()
                    .map(column -> column.get(at))
                    .collect(Collectors.joining("  "))
                    .stripTrailing());
        }
        return this;
    }

    /** Its heading and cells, all of one width. Numbers line up on the right, with the same number of decimals. */
    private static List<String> column(Iterable<JsonNode> rows, String field) {
        List<String> cells = new ArrayList<>();
        rows.forEach(row -> cells.add(cell(row, field.substring(field.indexOf('=') + 1))));
        List<String> given = cells.stream()
                .filter(cell -> !cell.equals(NOTHING) && !cell.equals(LimitsEntry.NONE))
                .toList();
        boolean numbers = !given.isEmpty() && given.stream().allMatch(NUMBER.asMatchPredicate());
        if (numbers) {
            int decimals = given.stream().mapToInt(Printer::decimals).max().orElseThrow();
            cells.replaceAll(cell -> cell.contains(".") ? cell + "0".repeat(decimals - decimals(cell)) : cell);
        }
        cells.add(0, heading(field));
        int width = cells.stream().mapToInt(String::length).max().orElseThrow();
        return cells.stream()
                .map(cell ->
                        numbers ? " ".repeat(width - cell.length()) + cell : cell + " ".repeat(width - cell.length()))
                .toList();
    }

    private static int decimals(String number) {
        return number.contains(".") ? number.length() - number.indexOf('.') - 1 : 0;
    }

    private static String heading(String field) {
        String name = field.contains("=")
                ? field.substring(0, field.indexOf('='))
                : field.substring(field.lastIndexOf('/') + 1);
        return name.replace("?", "").replaceAll("(?<=[a-z])(?=[A-Z])", " ").toUpperCase(Locale.ROOT);
    }

    private static String cell(JsonNode row, String path) {
        String text = CONTROL.matcher(text(row.at("/" + path.replace("?", "")))).replaceAll("?");
        return text.isEmpty() || (path.endsWith("?") && ZERO.matcher(text).matches()) ? NOTHING : text;
    }

    private static String text(JsonNode value) {
        if (value.isContainerNode()) {
            return value.valueStream().map(Printer::text).collect(Collectors.joining(value.isArray() ? ", " : " "));
        } else if (value.isFloatingPointNumber()) {
            return value.decimalValue().toPlainString();
        }
        return value.isNull() ? "" : value.asText();
    }
}
