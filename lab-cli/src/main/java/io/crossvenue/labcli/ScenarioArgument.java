package io.crossvenue.labcli;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The scenario that a command names, with the command line's changes to it. */
@SuppressWarnings("NullAway.Init")
final class ScenarioArgument {
    @Parameters(paramLabel = "F", description = "The scenario, in YAML or JSON.")
    Path file;

    @Mixin
    ScenarioOptions changes;

    /** The command's own assignments override the file's, and the user's override both. */
    Scenario read(String... ownSets) {
        return ScenarioFile.read(
                file, Stream.concat(Stream.of(ownSets), changes.sets().stream()).toList());
    }
}
