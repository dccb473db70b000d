package io.crossvenue.client.admin;

import static io.crossvenue.client.trade.OwnExecutionCommand.FIGURES;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.TimeRange;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the execution report. */
@Command(name = "execution", description = "Show what routing gained, and how well each venue served the orders.")
final class ExecutionCommand extends OperatorCommand {

    @Option(names = "--by", paramLabel = "venue|trader|contract", description = "Default: ${DEFAULT-VALUE}.")
    String by = "venue";

    @Mixin
    TimeRange entered = new TimeRange();

    @Option(names = "--limit", description = "How many rows to show, up to 1000. Default: ${DEFAULT-VALUE}.")
    int limit = 50;

    @Option(names = "--cursor", description = "Go on from an earlier page.")
    String cursor = "";

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(
                api.report(admin("execution") + "?by=" + ApiClient.escape(by) + "&limit=" + limit + "&cursor="
                        + ApiClient.escape(cursor) + "&" + entered.query()),
                (out, report) -> out.table(
                                report.path("rows"), report.path("by").asText() + " " + FIGURES)
                        .section("In all", List.of(report.path("total")), FIGURES)
                        .nextPage(report));
    }
}
