package io.crossvenue.lab.sim;

import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.nio.file.Path;
import java.util.List;

/** Small simulated runs. */
public final class Runs {
    private Runs() {}

    public static Scenario campaign(String... sets) {
        return ScenarioFile.parse(Packaged.text("scenarios/campaign.yaml"), "campaign", List.of(sets));
    }

    public static SimResult run(Setup setup, Path folder) {
        return Simulation.run(setup, folder, progress -> {});
    }

    public static List<String> broken(SimResult verdict) {
        return verdict.report().violations().stream()
                .map(Report.Violation::kind)
                .toList();
    }
}
