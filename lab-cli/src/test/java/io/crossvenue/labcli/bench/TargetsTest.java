package io.crossvenue.labcli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TargetsTest {
    private static final Check CORES =
            new Check("cost", "cores", Trial.real("peak", "desk-peak").at("/routers/cpuCores"), null, true, 2);

    @Test
    void everyTrialIsAValidScenarioAtAnyLength() {
        assertThat(Targets.ALL.stream().flatMap(Check::trials))
                .allSatisfy(trial -> assertThat(ScenarioFile.parse(trial.text(7, 0.1), trial.name(), List.of())
                                .seed())
                        .isEqualTo(7));
    }

    @Test
    void theBusiestRouterCountsAndARunThatBrokeAPromiseIsTheWorst() throws IOException {
        Check.Reading light = read("[]", 1.5);
        Check.Reading heavy = read("[]", 2.5);
        Check.Reading broken = read("[{}]", 1);

        assertThat(CORES.bestFirst(List.of(broken, heavy, light))).containsExactly(light, heavy, broken);
        assertThat(List.of(light, heavy, broken)).map(CORES::isMetBy).containsExactly(true, false, false);
    }

    private static Check.Reading read(String violations, double leaderCores) throws IOException {
        JsonNode report = new ObjectMapper()
                .readTree("{\"violations\": %s, \"routers\": [{\"cpuCores\": 0.5}, {\"cpuCores\": %s}]}"
                        .formatted(violations, leaderCores));
        return CORES.read(trial -> report);
    }
}
