package io.crossvenue.labcli;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.breakdown.Breakdown;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "breakdown", description = "Show where a run's time went. Exits with 0 only if every promise held.")
final class BreakdownCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "D", description = "The folder that run or sim left.")
    Path folder;

    @Option(
            names = "--parts",
            split = ",",
            paramLabel = "A..B",
            description =
                    "A column for each of these spans, in seconds after the warm-up. Default: one for the whole run.")
    List<String> parts = new ArrayList<>();

    @Option(names = "--clock-slack-ms", paramLabel = "N", description = "As for audit.")
    long clockSlackMs;

    @Override
    public Integer call() throws IOException {
        List<Breakdown.Part> columns = parts.stream().map(Breakdown.Part::parse).toList();
        Breakdown breakdown = new Breakdown(folder, new Audit.Options(false, clockSlackMs * 1000));
        PrintWriter out = spec.commandLine().getOut();
        out.print(breakdown.table(columns));
        out.flush();
        return breakdown.clean() ? 0 : 1;
    }
}
