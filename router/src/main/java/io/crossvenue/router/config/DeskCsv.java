package io.crossvenue.router.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Contracts and traders from CSV. A mistake is a {@link Refusal} that names its line, and then nothing is returned. */
public final class DeskCsv {
    private static final List<String> TRADER_COLUMNS = List.of(
            "name",
            "role",
            "key",
            "keyHash",
            "orderSize",
            "orderValue",
            "distance",
            "position",
            "messagesPerSec",
            "children");

    private DeskCsv() {}

    /** The columns are name, title, one named for each venue with the symbol there, and opposite, which lists venues. */
    public static List<Contract> contracts(byte[] csv, Collection<String> venues) {
        Sheet sheet = new Sheet(
                csv,
                Stream.concat(Stream.of("name", "title", "opposite"), venues.stream())
                        .toList());
        List<String> listed = venues.stream().filter(sheet::has).toList();
        return sheet.map(row -> {
            Map<String, String> symbols = new LinkedHashMap<>();
            for (String venue : listed) {
                String symbol = identifier(row, venue);
                if (symbol != null) {
                    symbols.put(venue, symbol);
                }
            }
            List<String> opposite = Stream.of(text(row, "opposite").split("[\\s,;|/]+"))
                    .filter(word -> !word.isEmpty())
                    .map(word -> venues.stream()
                            .filter(word::equalsIgnoreCase)
                            .findFirst()
                            .orElse(word))
                    .toList();
            return new ContractEntry(name(row), text(row, "title"), symbols, opposite).contract();
        });
    }

    /** The columns are name, role, key or keyHash, and one for each limit. A trader given no key has none. */
    public static List<Trader> traders(byte[] csv) {
        return new Sheet(csv, TRADER_COLUMNS).map(row -> {
            String key = row.text("key");
            Refusal.require(key == null || row.text("keyHash") == null, "give a key or a keyHash, not both");
            Long messagesPerSec = whole(row, "messagesPerSec", Integer.MAX_VALUE);
            Long children = whole(row, "children", Limits.CHILDREN_MAX);
            LimitsEntry limits = new LimitsEntry(
                    whole(row, "orderSize", Long.MAX_VALUE),
                    row.number("orderValue"),
                    row.number("distance"),
                    whole(row, "position", Long.MAX_VALUE),
                    messagesPerSec == null ? null : messagesPerSec.intValue(),
                    children == null ? null : children.intValue());
            String keyHash = key == null ? row.text("keyHash") : Keys.hashOfChosen(key);
            return new TraderEntry(name(row), row.text("role"), keyHash, limits).trader();
        });
    }

    private static String name(Sheet.Row row) {
        return Values.required("name", identifier(row, "name"));
    }

    private static String text(Sheet.Row row, String column) {
        return Objects.requireNonNullElse(row.text(column), "");
    }

    /** A spreadsheet takes a long run of digits for a number, and saves only its first few. */
    private static @Nullable String identifier(Sheet.Row row, String column) {
        String cell = row.text(column);
        Refusal.require(
                cell == null || !cell.matches("\\d([.,]\\d+)?E\\+\\d+"),
                column + " '" + cell
                        + "' lost its digits in a spreadsheet; format the column as text and enter it again");
        return cell != null && cell.matches("=\".+\"") ? cell.substring(2, cell.length() - 1) : cell;
    }

    private static @Nullable Long whole(Sheet.Row row, String column, long max) {
        BigDecimal number = row.number(column);
        if (number == null) {
            return null;
        }
        Refusal.require(number.stripTrailingZeros().scale() <= 0, column + " must be a whole number");
        Refusal.require(number.compareTo(BigDecimal.valueOf(max)) <= 0, column + " may be at most " + max);
        return number.longValue();
    }
}
