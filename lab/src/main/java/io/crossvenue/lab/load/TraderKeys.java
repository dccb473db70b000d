package io.crossvenue.lab.load;

import io.crossvenue.api.json.Words;
import io.crossvenue.config.DeskCsv;
import io.crossvenue.config.Text;
import io.crossvenue.core.desk.Role;
import io.crossvenue.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A scenario's traders and their keys, as the CSV file that {@code init} also takes. */
public final class TraderKeys {
    private TraderKeys() {}

    /** The keys of T0 onward. */
    public static List<String> read(Path file, int traders) {
        Map<String, String> keys = Text.parse(file, DeskCsv::keys);
        return IntStream.range(0, traders)
                .mapToObj(Scenario::traderName)
                .map(name -> keys.computeIfAbsent(name, missing -> {
                    throw new IllegalArgumentException(file + " has no key for the scenario's trader " + missing);
                }))
                .toList();
    }

    public static String text(List<String> keys, Role role) {
        return IntStream.range(0, keys.size())
                .mapToObj(trader -> Scenario.traderName(trader) + "," + keys.get(trader) + "," + Words.of(role) + "\n")
                .collect(Collectors.joining("", "name,key,role\n", ""));
    }
}
