package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Printer;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a contract's life after it has been listed. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ContractCommands {
    private ContractCommands() {}

    @Command(
            name = "confirm",
            description =
                    "Say that a listing is right, although it is crossed or was added near 0.50, so that orders use it.")
    static final class Confirm extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Parameters(index = "1", paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call("POST", admin("contracts", contract, "listings", venue, "confirmation"), null),
                    (out, saved) -> out.table(List.of(saved), "name title listings confirmed"));
        }
    }

    @Command(
            name = "resolve",
            description = "Give or correct a contract's result. Its orders end, and it takes no more.")
    static final class Resolve extends OperatorCommand {
        @Parameters(paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Option(
                names = "--payout",
                required = true,
                paramLabel = "DOLLARS",
                description = "What its YES pays, from 0 to 1.")
        String payout;

        @Option(names = "--venue", description = "The venue that pays this. Default: all.")
        @Nullable
        String venue;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call(
                            "POST",
                            admin("contracts", contract, "resolution"),
                            body().put("payout", payout).put("venue", venue)),
                    ContractCommands::results);
        }
    }

    @Command(
            name = "unresolve",
            description =
                    "Withdraw operators' results for a contract, and those of venues whose symbols have been removed.")
    static final class Unresolve extends OperatorCommand {
        @Parameters(paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.call("DELETE", admin("contracts", contract, "resolution"), null), ContractCommands::results);
        }
    }

    private static void results(Printer out, JsonNode contract) {
        out.line(contract, "{name} is {state}.").section("Results", contract.path("results"), "venue payout by at");
    }

    @Command(
            name = "retire",
            description =
                    "Take a contract out of the desk. It must have no open order, and be resolved or held by nobody.")
    static final class Retire extends OperatorCommand {
        @Parameters(paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call("DELETE", admin("contracts", contract), null),
                    (out, done) -> out.line(done, "{name} has retired."));
        }
    }
}
