package io.crossvenue.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints JSON for people. Control characters in other users' text never reach the terminal. */
public final class Printer {
    private static final Pattern SLOT = Pattern.compile("\\{([\\w/]+)}");
    private static final Pattern NUMBER = Pattern.compile("-|-?[0-9]+(\\.[0-9]+)?");
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    private final PrintWriter out;

    Printer(PrintWriter out) {
        this.out = out;
    }

    /** Each {@code {path}} in the template is replaced by that field. */
    public Printer line(JsonNode values, String template) {
        out.println(SLOT.matcher(template).replaceAll(slot -> Matcher.quoteReplacement(cell(values, slot.group(1)))));
        return this;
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
     * @param columns fields with spaces between, each a path such as {@code limits/position} or {@code HEADING=path} */
    public Printer table(Iterable<JsonNode> rows, String columns) {
        List<String> fields = List.of(columns.split(" ", -1));
        List<List<String>> lines = new ArrayList<>();
        lines.add(fields.stream().map(Printer::heading).toList());
        rows.forEach(row -> lines.add(fields.stream()
                .map(field -> cell(row, field.substring(field.indexOf('=') + 1)))
                .toList()));
        String format = IntStream.range(0, fields.size())
                .mapToObj(column -> format(lines, column))
                .collect(Collectors.joining("  "));
        lines.forEach(line -> out.println(format.formatted(line.toArray()).stripTrailing()));
        return this;
    }

    /** Numbers line up on the right. */
    private static String format(List<List<String>> lines, int column) {
        int width =
                lines.stream().mapToInt(line -> line.get(column).length()).max().orElseThrow();
        boolean numbers = lines.stream()
                .skip(1)
                .allMatch(line -> NUMBER.matcher(line.get(column)).matches());
        return "%" + (numbers ? "" : "-") + width + "s";
    }

    private static String heading(String field) {
        String name = field.contains("=")
                ? field.substring(0, field.indexOf('='))
                : field.substring(field.lastIndexOf('/') + 1);
        return name.replaceAll("(?<=[a-z])(?=[A-Z])", " ").toUpperCase(Locale.ROOT);
    }

    private static String cell(JsonNode row, String path) {
        String text = CONTROL.matcher(text(row.at("/" + path))).replaceAll("?");
        return text.isEmpty() ? "-" : text;
    }

    private static String text(JsonNode value) {
        if (value.isContainerNode()) {
            return value.valueStream().map(Printer::text).collect(Collectors.joining(value.isArray() ? ", " : " "));
        }
        return value.isNull() ? "" : value.asText();
    }
}
