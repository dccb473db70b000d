package io.crossvenue.client.trade;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.TimeRange;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints a trader's own row of the execution report. */
@Command(name = "execution", description = "Show how well your orders were executed.")
public final class OwnExecutionCommand extends ApiCommand {
    public static final String FIGURES =
            "orders asked filled fees slippage saving children rejects misses lost answerP50Ms answerP99Ms doneP99Ms slicedSize slicedCost";

    @Mixin
    TimeRange entered = new TimeRange();

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(api.report("/v1/execution?" + entered.query()), (out, row) -> out.table(List.of(row), FIGURES));
    }
}
