package io.crossvenue.labcli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "audit", description = "Check a run's records against the promises. Exits with 0 only if all held.")
final class AuditCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "D", description = "A folder with client.jsonl and venues/*.jsonl.")
    Path folder;

    @Option(names = "--allow-paused", description = "Accept orders that are left paused, whatever the reason.")
    boolean allowPaused;

    @Option(
            names = "--clock-slack-ms",
            paramLabel = "N",
            description = "How far the client's clock may be from the venues'. Default: 0, for one machine.")
    long clockSlackMs;

    @Option(names = "--json", description = "Print the report as JSON.")
    boolean json;

    @Override
    public Integer call() throws JsonProcessingException {
        Report report = Audit.of(folder, new Audit.Options(allowPaused, clockSlackMs * 1000));
        if (Files.isWritable(folder) && !Files.exists(folder.resolve(Report.FILE))) {
            report.write(folder);
        }
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            out.println(new ObjectMapper().writeValueAsString(report));
        } else {
            report.print(out);
        }
        return report.clean() ? 0 : 1;
    }
}
