package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Listing;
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
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Contracts and traders from CSV. A column that is left out keeps what the desk has, and an empty cell clears it. A
 * mistake is a {@link Refusal} that names its line, and then nothing is returned.
 */
public final class DeskCsv {
    private static final List<String> TRADER_COLUMNS = Stream.concat(
                    Stream.of("name", "role", "key", "keyHash"), LimitsEntry.NAMES.stream())
            .toList();

    /** What spreadsheets, databases and people put in a cell that has no value. */
    private static final Pattern NO_VALUE =
            Pattern.compile("#N/A|#[A-Z/0]+[!?]|#+|\\\\N|-+|n/a|null|none|nan", Pattern.CASE_INSENSITIVE);

    private DeskCsv() {}

    /** For a new cluster. */
    public static List<Contract> contracts(byte[] csv, Collection<String> venues) {
        return contracts(csv, venues, Desk.EMPTY);
    }

    /** The columns are name, title, event, closesAt, shard, one named for each venue with the symbol there, and opposite, which lists venues. */
    public static List<Contract> contracts(byte[] csv, Collection<String> venues, Desk desk) {
        List<String> columns = Stream.concat(
                        Stream.of("name", "title", "event", "closesAt", "opposite", "shard"), venues.stream())
                .toList();
        KnownNames names =
                new KnownNames("name", () -> desk.contracts().stream().map(Contract::name));
        KnownNames events = new KnownNames(
                "event", () -> desk.contracts().stream().map(Contract::event).distinct());
        return new Sheet(csv, columns).map(row -> {
            Contract old = desk.contract(name(row));
            if (old == null) {
                names.check(row);
            }
            if (!venues.contains("event")) {
                events.check(row);
            }
            return contract(row, venues, old);
        });
    }

    /** For a new cluster. */
    public static List<Trader> traders(byte[] csv) {
        return traders(csv, Desk.EMPTY);
    }

    /** The columns are name, role, key or keyHash, and one for each limit. A trader has keys only if they change. */
    public static List<Trader> traders(byte[] csv, Desk desk) {
        KnownNames known = new KnownNames("name", () -> desk.traders().stream().map(Trader::name));
        return new Sheet(csv, TRADER_COLUMNS).map(row -> {
            if (desk.trader(name(row)) == null) {
                known.check(row);
            }
            return trader(row, desk);
        });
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
                Listing was = old == null ? null : old.on(venue);
                requireUndamaged(row, venue, was == null ? null : was.symbol());
                symbols.put(venue, symbol);
            } else {
                removed.add(venue);
            }
        }
        if (old != null && old.listings().isEmpty() && !symbols.isEmpty()) {
            venues.stream().filter(venue -> !row.has(venue)).forEach(venue -> symbols.put(venue, old.name()));
        }
        boolean whole = old == null || old.listings().isEmpty() || mentioned.size() == venues.size();
        return new ContractEdit(
                        name(row),
                        row.has("title") ? text(row, "title") : null,
                        row.has("event") && !venues.contains("event")
                                ? Objects.requireNonNullElse(identifier(row, "event"), "")
                                : null,
                        row.has("closesAt") ? closingTime(text(row, "closesAt")) : null,
                        symbols,
                        row.has("opposite")
                                ? outcomes(row, mentioned.isEmpty() ? venues : mentioned, venues)
                                : Map.of(),
                        whole ? Set.of() : removed,
                        whole,
                        venues.contains("shard") ? null : shard(text(row, "shard")))
                .applyTo(old, venues);
    }

    /** An empty cell leaves the choice to the desk. */
    private static @Nullable Integer shard(String cell) {
        Refusal.require(cell.matches("[0-9]{0,4}"), "shard must be a shard's number, not '" + cell + "'");
        return cell.isEmpty() ? null : Integer.valueOf(cell);
    }

    private static Long closingTime(String cell) {
        return cell.isEmpty() ? 0 : Times.micros("closesAt", cell, "'" + cell + "'");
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
                key == null || !SheetDamage.lostDigits(key),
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
        return LimitsEntry.of(column -> limit(row, column));
    }

    private static @Nullable String limit(Sheet.Row row, String column) {
        if (!row.has(column)) {
            return null;
        }
        BigDecimal number = LimitsEntry.NONE.equalsIgnoreCase(row.text(column))
                ? null
                : row.number(column, !LimitsEntry.isInDollars(column));
        return number == null ? LimitsEntry.NONE : number.toString();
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
                cell == null || !SheetDamage.lostDigits(cell),
                column + " '" + cell
                        + "' lost its digits in a spreadsheet; format the column as text and enter it again");
        return cell != null && cell.matches("=\".+\"") ? cell.substring(2, cell.length() - 1) : cell;
    }

    /** A spreadsheet never saves a cell as ="4512", so one that is written so is meant. */
    private static void requireUndamaged(Sheet.Row row, String column, @Nullable String original) {
        String cell = text(row, column);
        if (original != null && SheetDamage.changed(original, cell)) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    column + " '" + cell + "' is what a spreadsheet makes of '" + original
                            + "'; format the column as text and enter it again, or write =\"" + cell
                            + "\" if you mean it");
        }
    }

    /** Keeps a row for 007 that has become 7 from adding a second trader, contract or event, and leaving the first as it was. */
    private static final class KnownNames {
        private final String column;
        private final Supplier<Stream<String>> names;
        private @Nullable Map<Object, Set<String>> byValue;

        KnownNames(String column, Supplier<Stream<String>> names) {
            this.column = column;
            this.names = names;
        }

        void check(Sheet.Row row) {
            String cell = text(row, column);
            if (!SheetDamage.couldBe(cell)) {
                return;
            }
            if (byValue == null) {
                byValue = names.get().collect(Collectors.groupingBy(SheetDamage::value, Collectors.toSet()));
            }
            Set<String> alike = byValue.getOrDefault(SheetDamage.value(cell), Set.of());
            if (!alike.contains(cell)) {
                alike.forEach(original -> requireUndamaged(row, column, original));
            }
        }
    }
}
