package io.crossvenue.labcli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.util.List;

/**
 * One way to play a scenario. It is played once for each seed, however many checks read its report.
 *
 * @param command {@code run} or {@code sim}, and its options
 * @param sets changes to the scenario, as for {@code --set}
 */
record Trial(String name, String scenario, List<String> command, List<String> sets) {
    static Trial real(String name, String scenario, String... options) {
        return new Trial(name, scenario, List.of(("run " + String.join(" ", options)).split(" ")), List.of());
    }

    static Trial simulated(String scenario, String policy) {
        return new Trial("sim-" + scenario + "-" + policy, scenario, List.of("sim", "--policy=" + policy), List.of());
    }

    Trial with(String... changes) {
        return new Trial(name, scenario, command, List.of(changes));
    }

    boolean isSimulated() {
        return command.get(0).equals("sim");
    }

    /** The text of its scenario's file, with the timed part and the times of its events scaled by {@code length}. */
    String text(long seed, double length) {
        Scenario whole = ScenarioFile.parse(Packaged.text("scenarios/" + scenario + ".yaml"), scenario, sets);
        ObjectNode source = whole.source().deepCopy();
        source.put("seed", seed).put("durationSec", whole.durationSec() * length);
        for (JsonNode event : source.path("events")) {
            ((ObjectNode) event).put("atSec", event.path("atSec").asDouble() * length);
        }
        return source.toPrettyString();
    }

    /** A number in its report, by a JSON pointer. One under a list is the largest there. */
    Figure at(String pointer) {
        return new Figure(this, pointer);
    }
}
