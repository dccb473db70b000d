package io.crossvenue.cli.trade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.cli.client.ApiClient;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The terms of an order, as typed. The router checks them, and reads the limit exactly. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class Ticket {
    @Parameters(paramLabel = "CONTRACT", description = "Its name; see 'contracts'.")
    String contract;

    @Parameters(paramLabel = "SIZE", description = "Whole contracts.")
    long size;

    @Parameters(paramLabel = "LIMIT", description = "The worst price in dollars, net of fees, such as 0.53.")
    String limit;

    @Option(names = "--no", description = "Trade the contract's NO side. The limit is then a price of NO.")
    boolean no;

    ObjectNode body(String side) {
        return ApiClient.JSON
                .createObjectNode()
                .put("contract", contract)
                .put("side", side)
                .put("outcome", no ? "no" : "yes")
                .put("size", size)
                .put("limit", limit);
    }
}
