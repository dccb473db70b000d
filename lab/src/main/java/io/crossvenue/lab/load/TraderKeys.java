package io.crossvenue.lab.load;

import io.crossvenue.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A scenario's traders and their keys, as the CSV file that {@code init} also takes. */
public final class TraderKeys {
    private TraderKeys() {}

    /** The keys of T0 onward. */
    public static List<String> read(Path file, int traders) throws IOException {
        Map<String, String> keys = new HashMap<>();
        CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
        try (CSVParser rows = CSVParser.parse(Files.readString(file), format)) {
            if (!rows.getHeaderNames().containsAll(List.of("name", "key"))) {
                throw new IllegalArgumentException(file + " needs the columns name and key");
            }
            for (CSVRecord row : rows) {
                keys.put(row.get("name"), row.get("key"));
            }
        }
        return IntStream.range(0, traders)
                .mapToObj(Scenario::traderName)
                .map(name -> keys.computeIfAbsent(name, missing -> {
                    throw new IllegalArgumentException(file + " has no key for the scenario's trader " + missing);
                }))
                .toList();
    }

    public static String text(List<String> keys) {
        return IntStream.range(0, keys.size())
                .mapToObj(trader -> Scenario.traderName(trader) + "," + keys.get(trader) + "\n")
                .collect(Collectors.joining("", "name,key\n", ""));
    }
}
