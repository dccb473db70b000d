package io.crossvenue.client.admin;

import io.crossvenue.client.ApiClient;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Shows each venue's cash. */
@Command(name = "balances", description = "Show each venue's cash, as it last reported.")
final class BalancesCommand extends OperatorCommand {
    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(api.get(admin("balances")), (out, all) -> out.table(all.path("balances"), "venue cash free asOf"));
    }
}
