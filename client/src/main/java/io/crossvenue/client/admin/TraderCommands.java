package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.OutcomeUnknown;
import io.crossvenue.client.PartlyInForce;
import io.crossvenue.client.Printer;
import io.crossvenue.config.Keys;
import io.crossvenue.config.LimitsEntry;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Traders and their keys. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TraderCommands {
    private static final String COLUMNS = "name role keyIds limits/"
            + String.join(" limits/", LimitsEntry.NAMES).replace(" limits/dailyLoss", " payForSpeed limits/dailyLoss")
            + " BREACHED=lossBreach/at";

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

    @Command(name = "trader", description = "Add a trader, or change their role or what they pay for speed.")
    static final class PutTrader extends OperatorCommand {
        @Parameters(paramLabel = "TRADER", description = "Their name.")
        String trader;

        @Option(
                names = "--role",
                paramLabel = "trader|broker|operator|auditor",
                description = "Default: as it is, or trader for someone new.")
        @Nullable
        String role;

        @Option(
                names = "--pay-for-speed",
                paramLabel = "PRICE",
                description = "For their orders that give none: 0 to 1. Default: as it is, or 0 for someone new.")
        @Nullable
        String payForSpeed;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call(
                            "PUT",
                            admin("traders", trader),
                            body().put("role", role).put("payForSpeed", payForSpeed)),
                    TraderCommands::print);
        }
    }

    @Command(name = "issue-key", description = "Give a trader another key, and print it, this once.")
    static final class IssueKey extends OperatorCommand {
        @Parameters(paramLabel = "TRADER", description = "Their name.")
        String trader;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            // The key is made here, so that every repeat of the call adds the same one.
            String made = Keys.newKey();
            String hash = Keys.hash(made);
            ObjectNode issued = body().put("trader", trader)
                    .put("keyId", DeskJson.keyId(hash))
                    .put("key", made);
            try {
                api.call("POST", admin("traders", trader, "keys"), body().put("keyHash", hash));
            } catch (PartlyInForce e) {
                err().println("crossvenue: " + e.getMessage());
                failAfterwards();
            } catch (OutcomeUnknown e) {
                err().println("crossvenue: " + e.trouble()
                        + ". This key may have been saved. It works if 'admin traders' lists " + DeskJson.keyId(hash)
                        + "; if not, issue another.");
                show(issued, (out, key) -> out.line(key, "{key}"));
                failAfterwards();
                return;
            }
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
