package io.crossvenue.client.admin;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.trade.PositionsCommand;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows the sums of all traders' positions. */
@Command(name = "positions", description = "Add up the desk's positions, largest exposure first.")
final class DeskPositionsCommand extends OperatorCommand {
    @Option(names = "--by", paramLabel = "contract|trader|event|venue", description = "Default: contract.")
    String by = "contract";

    @Option(names = "--trader", description = "Only this trader's.")
    String trader = "";

    @Option(names = "--account", description = "Only this customer's, of a broker.")
    @Nullable
    String account;

    @Option(names = "--contract", description = "Only those in this contract.")
    String contract = "";

    @Option(names = "--cursor", description = "Go on from an earlier page.")
    String cursor = "";

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(
                api.get(admin("positions") + "?by=" + ApiClient.escape(by) + "&trader=" + ApiClient.escape(trader)
                        + "&contract=" + ApiClient.escape(contract) + "&cursor=" + ApiClient.escape(cursor)
                        + ApiClient.andIfGiven("account", account)),
                (out, page) -> PositionsCommand.print(
                        out, page, by + " exposure size unrealized realized fees cash unmarked? uncosted? venues"));
    }
}
