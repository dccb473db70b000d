package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Looking at the market. None of these sends an order. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MarketCommands {
    private MarketCommands() {}

    /** Previews an order. */
    @Command(name = "quote", description = "Show the split and net price that an order would get now. Sends nothing.")
    public static final class Preview extends ApiCommand {
        @Parameters(index = "0", paramLabel = "buy|sell", description = "The side.")
        String side;

        @Mixin
        OrderArguments arguments;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.ask("/v1/quotes", arguments.body(side)), (out, quote) -> {
                String why = quote.has("reason") ? " ({reason})" : "";
                String asked = quote.has("amount") ? "for {amount} dollars" : "of {size}";
                if (quote.path("filled").asDouble() == 0) {
                    out.line(
                            quote,
                            quote.path("reason").asText().equals("no-liquidity")
                                    ? "No venue shows free size in {contract} within {limit}."
                                    : "Would {side} none " + asked + why + ".");
                    OrderView.saving(out, quote);
                    return;
                }
                out.table(quote.path("children"), "venue worstPrice=price size fee netPrice")
                        .gap()
                        .line(
                                quote,
                                "Would {side} {filled} " + asked
                                        + " at {averageNetPrice} net: total {total}, fees {fees}" + why);
                OrderView.saving(out, quote);
            });
        }
    }

    /** Shows a book. */
    @Command(name = "book", description = "Show a contract's merged book, best net price first.")
    public static final class Book extends ApiCommand {
        private static final String COLUMNS = "venue price netPrice size own? limitToTake";

        @Parameters(paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Option(names = "--no", description = "In prices of NO.")
        boolean no;

        @Option(names = "--depth", paramLabel = "N", description = "The most levels on each side, up to 100.")
        String depth = "";

        @Option(names = "--watch", description = "Show it again as it changes, until Ctrl-C.")
        boolean watch;

        @Option(names = "--count", description = "With --watch, stop after this many books.")
        long count = Long.MAX_VALUE;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            String name = ApiClient.escape(contract);
            String view = "outcome=" + (no ? "no" : "yes") + "&depth=" + ApiClient.escape(depth);
            if (watch) {
                StreamReader.read(api, () -> "/v1/book-stream?contracts=" + name + "&" + view, err(), book -> {
                    print(book);
                    return --count > 0 && !out().checkError();
                });
            } else {
                print(api.get("/v1/books/" + name + "?" + view));
            }
        }

        private void print(JsonNode merged) throws IOException {
            show(
                    merged,
                    (out, book) -> out.line(book, "{contract} {outcome}")
                            .section("Asks", book.path("asks"), COLUMNS)
                            .section("Bids", book.path("bids"), COLUMNS)
                            .section("Listings", book.path("listings"), "venue symbol state halted tick minSize"));
        }
    }

    /** Searches contracts. */
    @Command(name = "contracts", description = "Search contracts by name or title.")
    public static final class Search extends ApiCommand {
        @Parameters(paramLabel = "WORD", description = "Each must be in the name or title.")
        List<String> words = List.of();

        @Option(names = "--limit", description = "How many to show, up to 1000. Default: ${DEFAULT-VALUE}.")
        int limit = 50;

        @Option(names = "--state", paramLabel = "open|closed|resolved", description = "Only those in this state.")
        String state = "";

        @Option(names = "--event", description = "Only those of this event.")
        String event = "";

        @Option(names = "--cursor", description = "Go on from an earlier page.")
        String cursor = "";

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.get("/v1/contracts?limit=" + limit + "&q=" + ApiClient.escape(String.join(" ", words))
                            + "&state=" + ApiClient.escape(state) + "&event=" + ApiClient.escape(event) + "&cursor="
                            + ApiClient.escape(cursor)),
                    (out, found) -> out.table(
                                    found.path("contracts"), "name title listings state event closesAt results shard")
                            .gap()
                            .line(found, "{total} match.")
                            .nextPage(found));
        }
    }
}
