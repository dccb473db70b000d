package io.crossvenue.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.cli.client.ApiClient;
import io.crossvenue.cli.client.Printer;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Traders and their keys. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TraderCommands {
    private static final String COLUMNS = "name role keyIds limits/" + String.join(" limits/", DeskJson.LIMIT_FIELDS);

    private TraderCommands() {}

    static void print(Printer out, JsonNode trader) {
        out.table(List.of(trader), COLUMNS);
    }

    @Command(name = "traders", description = "List traders, their keys' ids and their own limits.")
    static final class Traders extends OperatorCommand {
        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.get(admin("traders")), (out, all) -> out.table(all.path("traders"), COLUMNS));
        }
    }

    @Command(name = "trader", description = "Add a trader, or change their role.")
    static final class PutTrader extends OperatorCommand {
        @Parameters(paramLabel = "TRADER", description = "Their name.")
        String trader;

        @Option(names = "--role", paramLabel = "trader|operator", description = "Default: ${DEFAULT-VALUE}.")
        String role = "trader";

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.call("PUT", admin("traders", trader), body().put("role", role)), TraderCommands::print);
        }
    }

    @Command(name = "issue-key", description = "Give a trader another key, and print it, this once.")
    static final class IssueKey extends OperatorCommand {
        @Parameters(paramLabel = "TRADER", description = "Their name.")
        String trader;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            JsonNode issued = api.call("POST", admin("traders", trader, "keys"), null);
            err().println("Key " + issued.path("keyId").asText() + " of " + trader
                    + ". Keep it now: the routers have only its hash.");
            show(issued, (out, key) -> out.line(key, "{key}"));
        }
    }

    @Command(
            name = "revoke-key",
            description = "Revoke a key, and end its streams and sessions. The trader's orders keep working.")
    static final class RevokeKey extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "TRADER", description = "Their name.")
        String trader;

        @Parameters(index = "1", paramLabel = "KEY_ID|all", description = "As 'admin traders' shows it.")
        String keyId;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call(
                            "DELETE",
                            keyId.equals("all")
                                    ? admin("traders", trader, "keys")
                                    : admin("traders", trader, "keys", keyId),
                            null),
                    TraderCommands::print);
        }
    }
}
