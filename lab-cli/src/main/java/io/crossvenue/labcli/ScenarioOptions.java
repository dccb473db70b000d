package io.crossvenue.labcli;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Changes to a scenario from the command line. */
final class ScenarioOptions {
    @Option(names = "--seed", paramLabel = "N", description = "Use this seed in place of the scenario's.")
    @Nullable
    Long seed;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Change a key of the scenario, such as orders.perSec=2000. May be repeated.")
    List<String> sets = new ArrayList<>();

    List<String> sets() {
        List<String> all = new ArrayList<>(sets);
        if (seed != null) {
            all.add("seed=" + seed);
        }
        return all;
    }
}
