package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Numbers as spreadsheets show them. One that could be read in two ways is refused: a limit must not be a guess. */
public final class SheetNumbers {
    private static final int LENGTH_MAX = 40;
    private static final Pattern DECORATION = Pattern.compile("^\\$\\h*|\\h*\\$$|(?<=\\d)[\\h'’](?=\\d{3})");
    private static final Pattern WITH_POINT =
            Pattern.compile("(\\d*|[1-9]\\d{0,2}(,\\d{3})+)(\\.\\d+)?([eE][+-]?\\d{1,2})?");
    private static final Pattern WITH_COMMA =
            Pattern.compile("(\\d+|[1-9]\\d{0,2}(\\.\\d{3})+)(,\\d+)?([eE][+-]?\\d{1,2})?");

    private SheetNumbers() {}

    static boolean hasDecimalComma(String cell) {
        String text = plain(cell);
        return WITH_COMMA.matcher(text).matches() && !WITH_POINT.matcher(text).matches();
    }

    /** @param decimalPoint the decimal mark is known to be a point */
    static BigDecimal read(String column, String cell, boolean decimalPoint) {
        String text = plain(cell);
        boolean plausible = text.matches("\\.?\\d.*");
        BigDecimal point =
                plausible && WITH_POINT.matcher(text).matches() ? Numbers.valueOf(text.replace(",", "")) : null;
        BigDecimal comma = plausible && WITH_COMMA.matcher(text).matches()
                ? Numbers.valueOf(text.replace(".", "").replace(',', '.'))
                : null;
        if (point != null && comma != null && !decimalPoint && point.compareTo(comma) != 0) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    column + " '" + cell + "' could be "
                            + point.stripTrailingZeros().toPlainString() + " or "
                            + comma.stripTrailingZeros().toPlainString() + "; save it without thousands separators");
        }
        BigDecimal number = point != null ? point : comma;
        if (number == null) {
            // A long cell may be someone's key, in the wrong column.
            String shown = cell.length() < Keys.LENGTH_MIN ? ", not '" + cell + "'" : "";
            throw new Refusal(Refusal.Kind.INVALID, column + " must be a number above 0" + shown);
        }
        return number;
    }

    /** As {@link #read}, for a column that may be negative. */
    public static BigDecimal readSigned(String column, String cell, boolean decimalPoint) {
        return cell.startsWith("-") || cell.startsWith("\u2212")
                ? read(column, cell.substring(1), decimalPoint).negate()
                : read(column, cell.replaceFirst("^\\+", ""), decimalPoint);
    }

    private static String plain(String cell) {
        return cell.length() <= LENGTH_MAX ? DECORATION.matcher(cell).replaceAll("") : "";
    }
}
