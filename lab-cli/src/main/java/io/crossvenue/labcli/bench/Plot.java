package io.crossvenue.labcli.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Every run of every check as a dot, placed by how it compares with its target. Left of the line is a pass. */
final class Plot {
    private static final int WIDTH = 1_180;
    private static final int TOP = 44;
    private static final int ROW = 22;
    private static final int ZERO_X = 560;
    private static final int TARGET_X = 740;
    private static final double SHOWN_MAX = 2;

    private final StringBuilder svg = new StringBuilder();

    private Plot() {}

    /** Each check's readings are best first. */
    static String of(Map<Check, List<Check.Reading>> results) {
        Plot plot = new Plot();
        int height = TOP + ROW * results.size();
        plot.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                WIDTH, height);
        plot.add("<rect width='100%%' height='100%%' fill='white'/>");
        plot.add("<path d='M%d 26V%d' stroke='black'/>", TARGET_X, height);
        plot.add(
                "<text x='%d' y='18' text-anchor='middle'>better &#8592; target &#8594; twice as bad, or worse</text>",
                TARGET_X + 52);
        plot.add("<text x='%d' y='18'>worst run (target)</text>", 2 * TARGET_X - ZERO_X + 16);
        int y = TOP;
        for (Map.Entry<Check, List<Check.Reading>> result : results.entrySet()) {
            plot.row(result.getKey(), result.getValue(), y);
            y += ROW;
        }
        return plot.svg + "</svg>\n";
    }

    private void row(Check check, List<Check.Reading> readings, int y) {
        add("<text x='8' y='%d' font-weight='bold'>%s</text>", y + 4, check.row());
        add("<text x='108' y='%d'>%s</text>", y + 4, check.what());
        add("<path d='M%d %dH%d' stroke='#ddd'/>", ZERO_X, y, 2 * TARGET_X - ZERO_X);
        for (Check.Reading reading : readings) {
            boolean met = check.isMetBy(reading);
            double share = check.atMost() ? reading.value() / check.target() : check.target() / reading.value();
            double shown = Double.isNaN(share) ? (met ? 0 : SHOWN_MAX) : Math.min(share, SHOWN_MAX);
            add(
                    "<circle cx='%.1f' cy='%d' r='5' fill='%s' opacity='0.7'/>",
                    ZERO_X + shown * (TARGET_X - ZERO_X), y, met ? "#1a7f5a" : "#c8372d");
        }
        add(
                "<text x='%d' y='%d'>%s (%s)</text>",
                2 * TARGET_X - ZERO_X + 16,
                y + 4,
                readings.get(readings.size() - 1).text(),
                check.targetText().replace("<", "&lt;"));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
