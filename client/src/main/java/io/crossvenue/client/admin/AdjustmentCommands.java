package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Repairing positions by hand. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class AdjustmentCommands {
    private static final String COLUMNS = "id trader contract venue size price fee by at note account";

    private AdjustmentCommands() {}

    @Command(
            name = "adjust",
            description = "Book an opening position, half of a transfer, or a repair. Position limits count it.")
    static final class Book extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "TRADER", description = "Whose position it is.")
        String trader;

        @Parameters(index = "1", paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Parameters(index = "2", paramLabel = "VENUE", description = "Where it is held.")
        String venue;

        @Parameters(index = "3", paramLabel = "SIZE", description = "YES contracts bought; negative if sold.")
        BigDecimal size;

        @Parameters(index = "4", paramLabel = "PRICE", description = "Of YES, in dollars.")
        String price;

        @Option(
                names = "--id",
                required = true,
                description = "Your name for it. A repeat with the same id books nothing.")
        String id;

        @Option(names = "--account", description = "The customer. A broker's adjustment needs it.")
        @Nullable
        String account;

        @Option(names = "--fee", paramLabel = "DOLLARS", description = "For the whole size. Default: 0.")
        @Nullable
        String fee;

        @Option(
                names = "--carried",
                description = "Give this venue and cost to size that an upgrade carried over. The total stays.")
        boolean carried;

        @Option(
                names = "--traded-at",
                paramLabel = "TIME",
                description = "RFC 3339. A trade of today counts in the daily loss at its own price.")
        @Nullable
        String tradedAt;

        @Option(names = "--note", description = "Why it is needed.")
        @Nullable
        String note;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            JsonNode adjustment = body().put("id", id)
                    .put("trader", trader)
                    .put("account", account)
                    .put("contract", contract)
                    .put("venue", venue)
                    .put("size", size)
                    .put("price", price)
                    .put("fee", fee)
                    .put("carried", carried)
                    .put("tradedAt", tradedAt)
                    .put("note", note);
            show(
                    api.call("POST", admin("adjustments"), adjustment),
                    (out, booked) -> out.table(List.of(booked), COLUMNS));
        }
    }

    @Command(name = "unadjust", description = "Undo an adjustment, at its own price. A repeat changes nothing.")
    static final class Undo extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "The adjustment's id.")
        String id;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.call("DELETE", admin("adjustments", id), null), (out, undo) -> out.table(List.of(undo), COLUMNS));
        }
    }

    @Command(name = "adjustments", description = "List the adjustments that have been booked.")
    static final class Show extends OperatorCommand {
        @Option(names = "--trader", description = "Only this trader's.")
        String trader = "";

        @Option(names = "--account", description = "Only this customer's.")
        @Nullable
        String account;

        @Option(names = "--contract", description = "Only those in this contract.")
        String contract = "";

        @Option(names = "--cursor", description = "Go on from an earlier page.")
        String cursor = "";

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.get(admin("adjustments") + "?limit=1000&trader=" + ApiClient.escape(trader) + "&contract="
                            + ApiClient.escape(contract) + "&cursor=" + ApiClient.escape(cursor)
                            + ApiClient.andIfGiven("account", account)),
                    (out, page) -> out.table(page.path("adjustments"), COLUMNS).nextPage(page));
        }
    }
}
