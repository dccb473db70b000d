package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.Printer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows a trader's own positions. */
@Command(name = "positions", description = "Show what you hold and have made, in YES contracts.")
public final class PositionsCommand extends ApiCommand {
    @Parameters(arity = "0..1", paramLabel = "CONTRACT", description = "Only this one.")
    String contract = "";

    @Option(names = "--account", description = "For a broker: only this customer's.")
    @Nullable
    String account;

    @Option(names = "--cursor", description = "Go on from an earlier page.")
    String cursor = "";

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        show(
                api.get("/v1/positions?contract=" + ApiClient.escape(contract) + "&cursor=" + ApiClient.escape(cursor)
                        + ApiClient.andIfGiven("account", account)),
                (out, page) -> print(
                        out,
                        page,
                        (page.path("positions").findValue("account") == null ? "" : "account ")
                                + "contract size averageCost mark unrealized realized fees cash openBuy openSell venues"));
    }

    /** The column {@code venues} says where each position is held. */
    public static void print(Printer out, JsonNode page, String columns) {
        page.path("positions").forEach(row -> {
            ArrayNode venues = ((ObjectNode) row).putArray("venues");
            row.path("byVenue")
                    .propertyStream()
                    .filter(part -> part.getValue().decimalValue().signum() != 0)
                    .forEach(part -> venues.add(part.getKey() + " " + part.getValue()));
            if (row.has("carried")) {
                venues.add(row.path("carried") + " carried, with no venue or cost");
            }
        });
        out.table(page.path("positions"), columns).nextPage(page);
        if (page.path("retired").valueStream().anyMatch(figure -> figure.asDouble() != 0)) {
            out.line(page, "Retired contracts: realized {retired/realized}, after {retired/fees} of fees.");
        }
    }
}
