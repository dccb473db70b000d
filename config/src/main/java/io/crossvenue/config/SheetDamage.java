package io.crossvenue.config;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognises what a spreadsheet makes of a name or a symbol that it takes for a number or a date. */
final class SheetDamage {
    /** A spreadsheet keeps this many of a number's digits. */
    private static final int DIGITS_KEPT = 15;

    /** It also saves a long fraction as it shows it, with at least this many. */
    private static final int DIGITS_SHOWN = 9;

    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d+|[1-9]\\d{14}0{5,}");
    private static final List<String> MONTHS = List.of("jan feb mar apr may jun jul aug sep oct nov dec".split(" "));

    private static final String DATE_PART = "(\\d{1,4}|(" + String.join("|", MONTHS) + ")[a-z]*)";
    private static final Pattern SAVED_DATE =
            Pattern.compile("(?i)" + DATE_PART + "([-/. ]+" + DATE_PART + "){1,2}\\.?");

    private SheetDamage() {}

    /** Whether the cell shows by itself that digits are gone, as 1.2E+11 does. */
    static boolean lostDigits(String cell) {
        return ROUNDED.matcher(cell).matches();
    }

    /** Whether the cell differs from the original only as a spreadsheet would have changed it. */
    static boolean changed(String original, String cell) {
        return !cell.equals(original) && (sameNumber(original, cell) || sameDate(original, cell));
    }

    /** Whether the cell is a number or a date, as a spreadsheet saves them. */
    static boolean couldBe(String cell) {
        return number(cell) != null || SAVED_DATE.matcher(cell).matches();
    }

    /** A key that is the same for all spellings of one number, and for all of one date. */
    static Object value(String text) {
        BigDecimal number = number(text);
        return number == null ? dateParts(text) : number;
    }

    private static @Nullable BigDecimal number(String text) {
        BigDecimal number = Numbers.valueOf(text);
        return number == null ? null : number.stripTrailingZeros();
    }

    private static boolean sameNumber(String original, String cell) {
        BigDecimal was = number(original);
        return was != null
                && Stream.of(cell.replaceAll("[,\\h]", ""), cell.replace(',', '.'))
                        .map(SheetDamage::number)
                        .anyMatch(now -> now != null && savedAs(was, now));
    }

    private static boolean savedAs(BigDecimal was, BigDecimal now) {
        int digits = now.scale() > 0 ? Math.max(DIGITS_SHOWN, now.precision()) : DIGITS_KEPT;
        return Stream.of(
                        was,
                        was.round(new MathContext(digits, RoundingMode.HALF_UP)),
                        was.round(new MathContext(digits, RoundingMode.DOWN)),
                        BigDecimal.valueOf(was.doubleValue()),
                        new BigDecimal(was.doubleValue()))
                .anyMatch(saved -> saved.compareTo(now) == 0);
    }

    /** MAY-26 comes back as 26-May, 2030-05-01 as 5/1/30, and 3-1 perhaps with this year. */
    private static boolean sameDate(String original, String cell) {
        if (!SAVED_DATE.matcher(cell).matches()) {
            return false;
        }
        List<String> was = dateParts(original);
        List<String> added = new ArrayList<>(dateParts(cell));
        return was.size() > 1 && was.stream().allMatch(added::remove);
    }

    /** In no order, with months as numbers and years without their centuries. */
    private static List<String> dateParts(String text) {
        return Stream.of(text.toLowerCase(Locale.ROOT)
                        .replaceAll("(?<!\\d)(19|20)(?=\\d\\d(?!\\d))", "")
                        .replaceAll("(?<!\\d)0(?=\\d)", "")
                        .replaceAll("(?<=[a-z]{3})[a-z]+", "")
                        .split("[-/. ]|(?<=[a-z])(?=\\d)|(?<=\\d)(?=[a-z])", -1))
                .filter(part -> !part.isEmpty())
                .map(part -> MONTHS.contains(part) ? Integer.toString(1 + MONTHS.indexOf(part)) : part)
                .sorted()
                .toList();
    }
}
