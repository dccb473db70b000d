package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Outcome;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Contracts and traders from CSV. A column that is left out keeps what the desk has, and an empty cell clears it. A
 * mistake is a {@link Refusal} that names its line, and then nothing is returned.
 */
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

    /** A spreadsheet takes a long run of digits for a number, and saves only its first 15 at most. */
    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d+|[1-9]\\d{14}0{5,}");

    /** What spreadsheets, databases and people put in a cell that has no value. */
    private static final Pattern NO_VALUE =
            Pattern.compile("#N/A|#[A-Z/0]+[!?]|#+|\\\\N|-+|n/a|null|none|nan", Pattern.CASE_INSENSITIVE);

    private DeskCsv() {}

    /** For a new cluster. */
    public static List<Contract> contracts(byte[] csv, Collection<String> venues) {
        return contracts(csv, venues, Desk.EMPTY);
    }

    /** The columns are name, title, one named for each venue with the symbol there, and opposite, which lists venues. */
    public static List<Contract> contracts(byte[] csv, Collection<String> venues, Desk desk) {
        List<String> columns = Stream.concat(Stream.of("name", "title", "opposite"), venues.stream())
                .toList();
        return new Sheet(csv, columns).map(row -> contract(row, venues, desk.contract(name(row))));
    }

    /** For a new cluster. */
    public static List<Trader> traders(byte[] csv) {
        return traders(csv, Desk.EMPTY);
    }

    /** The columns are name, role, key or keyHash, and one for each limit. A trader has keys only if they change. */
    public static List<Trader> traders(byte[] csv, Desk desk) {
        return new Sheet(csv, TRADER_COLUMNS).map(row -> trader(row, desk));
    }

    /** The keys in a file of traders, by name, for a program that acts as those traders. */
    public static Map<String, String> keys(byte[] csv) {
        Map<String, String> keys = new HashMap<>();
        new Sheet(csv, TRADER_COLUMNS)
                .map(row -> Map.entry(name(row), text(row, "key"))).stream()
                        .filter(each -> !each.getValue().isEmpty())
                        .forEach(each -> keys.put(each.getKey(), each.getValue()));
        return keys;
    }

    private static Contract contract(Sheet.Row row, Collection<String> venues, @Nullable Contract old) {
        List<String> mentioned = venues.stream().filter(row::has).toList();
        Map<String, String> symbols = new LinkedHashMap<>();
        Set<String> removed = new LinkedHashSet<>();
        for (String venue : mentioned) {
            String symbol = identifier(row, venue);
            if (symbol != null) {
                Refusal.require(
                        !NO_VALUE.matcher(symbol).matches(),
                        venue + " '" + symbol + "' is not a symbol; leave the cell empty if it is not listed there");
                symbols.put(venue, symbol);
            } else {
                removed.add(venue);
            }
        }
        boolean whole = old == null || old.listings().isEmpty() || mentioned.size() == venues.size();
        return new ContractEdit(
                        name(row),
                        row.has("title") ? text(row, "title") : null,
                        symbols,
                        row.has("opposite")
                                ? outcomes(row, mentioned.isEmpty() ? venues : mentioned, venues)
                                : Map.of(),
                        whole ? Set.of() : removed,
                        whole)
                .applyTo(old, venues);
    }

    /** A sheet about some venues says nothing of the side on the others, unless it names them as opposite. */
    private static Map<String, Outcome> outcomes(Sheet.Row row, Collection<String> covered, Collection<String> venues) {
        Map<String, Outcome> outcomes = new LinkedHashMap<>();
        covered.forEach(venue -> outcomes.put(venue, Outcome.YES));
        Stream.of(text(row, "opposite").split("[\\s,;|/]+"))
                .filter(word -> !word.isEmpty())
                .map(word -> venues.stream()
                        .filter(word::equalsIgnoreCase)
                        .findFirst()
                        .orElse(word))
                .forEach(venue -> outcomes.put(venue, Outcome.NO));
        return outcomes;
    }

    private static Trader trader(Sheet.Row row, Desk desk) {
        Trader old = desk.trader(name(row));
        String key = row.text("key");
        Refusal.require(
                key == null || !ROUNDED.matcher(key).matches(),
                "the key lost its digits in a spreadsheet; format the column as text and enter it again");
        Refusal.require(key == null || row.text("keyHash") == null, "give a key or a keyHash, not both");
        String keyHash = key == null ? row.text("keyHash") : Keys.hashOfChosen(key);
        Trader given = new TraderEntry(name(row), row.text("role"), keyHash, null).trader();
        Refusal.require(
                given.keyHashes().stream().noneMatch(desk::revoked),
                "this key has been revoked, and can never be used again; empty the cell to keep the keys that "
                        + given.name() + " has");
        Refusal.require(
                given.keyHashes().stream().noneMatch(desk::mayHaveRevoked),
                "this may be a key that was revoked before the upgrade to 0.4.0; empty the cell, and give any new key with: crossvenue admin issue-key "
                        + given.name());
        // The desk sees only a sheet's outcome, in which another row may have replaced the key.
        Trader holder = given.keyHashes().isEmpty()
                ? null
                : desk.traderWithKeyHash(given.keyHashes().get(0));
        Refusal.require(
                holder == null || holder.name().equals(given.name()),
                "this key is already in use, and cannot pass to another trader");
        Limits limits = limits(row).over(old == null ? Limits.UNSET : old.limits());
        return new Trader(
                        given.name(),
                        (old == null || row.text("role") != null) ? given.role() : old.role(),
                        (old != null && old.keyHashes().containsAll(given.keyHashes())) ? List.of() : given.keyHashes(),
                        limits,
                        old == null ? 0 : old.payForSpeed())
                .checked();
    }

    private static LimitsEntry limits(Sheet.Row row) {
        Long messagesPerSec = whole(row, "messagesPerSec", Integer.MAX_VALUE);
        Long children = whole(row, "children", Limits.CHILDREN_MAX);
        return new LimitsEntry(
                whole(row, "orderSize", Long.MAX_VALUE),
                limit(row, "orderValue", false),
                limit(row, "distance", false),
                whole(row, "position", Long.MAX_VALUE),
                messagesPerSec == null ? null : messagesPerSec.intValue(),
                children == null ? null : children.intValue());
    }

    /** An empty cell is 0, which stands for the desk's limit. */
    private static @Nullable BigDecimal limit(Sheet.Row row, String column, boolean whole) {
        return row.has(column) ? Objects.requireNonNullElse(row.number(column, whole), BigDecimal.ZERO) : null;
    }

    private static String name(Sheet.Row row) {
        return Values.required("name", identifier(row, "name"));
    }

    private static String text(Sheet.Row row, String column) {
        return Objects.requireNonNullElse(row.text(column), "");
    }

    private static @Nullable String identifier(Sheet.Row row, String column) {
        String cell = row.text(column);
        Refusal.require(
                cell == null || !ROUNDED.matcher(cell).matches(),
                column + " '" + cell
                        + "' lost its digits in a spreadsheet; format the column as text and enter it again");
        return cell != null && cell.matches("=\".+\"") ? cell.substring(2, cell.length() - 1) : cell;
    }

    private static @Nullable Long whole(Sheet.Row row, String column, long max) {
        BigDecimal number = limit(row, column, true);
        if (number == null) {
            return null;
        }
        Refusal.require(number.stripTrailingZeros().scale() <= 0, column + " must be a whole number");
        Refusal.require(number.compareTo(BigDecimal.valueOf(max)) <= 0, column + " may be at most " + max);
        return number.longValue();
    }
}
