package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Printer;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Venues, their fees, and the contracts that they list. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ListingCommands {
    private ListingCommands() {}

    @Command(name = "venues", description = "Show each venue's terms and fees.")
    static final class Venues extends OperatorCommand {
        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.get("/v1/venues"),
                    (out, all) -> print(out, all.path("venues").valueStream().toList()));
        }
    }

    @Command(name = "venue", description = "Change a venue's terms.")
    static final class SetVenue extends OperatorCommand {
        @Parameters(paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Option(
                names = "--finality",
                paramLabel = "ordered|deadline|none",
                description =
                        "What makes its \"not found\" final. A promise that it does not keep can overfill an order.")
        @Nullable
        String finality;

        @Option(
                names = "--self-trade",
                paramLabel = "cancel-new|cancel-resting",
                description = "Which of the desk's orders it cancels when one reaches another.")
        @Nullable
        String selfTrade;

        @Option(
                names = "--self-trade-scope",
                paramLabel = "desk|account",
                description = "With account, a broker's customers trade with each other there.")
        @Nullable
        String selfTradeScope;

        @Option(names = "--tick", paramLabel = "DOLLARS", description = "Its price step.")
        @Nullable
        String tick;

        @Option(names = "--size-step", paramLabel = "1|0.1|0.01", description = "Its smallest fill, in contracts.")
        @Nullable
        BigDecimal sizeStep;

        @Option(names = "--messages-per-sec", description = "Its limit for the whole desk.")
        @Nullable
        Long messagesPerSec;

        @Option(names = "--queries-per-sec", description = "A tighter limit on queries alone, or 0.")
        @Nullable
        Long queriesPerSec;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            JsonNode terms = body().put("finality", finality)
                    .put("selfTrade", selfTrade)
                    .put("selfTradeScope", selfTradeScope)
                    .put("sizeStep", sizeStep)
                    .put("tick", tick)
                    .put("messagesPerSec", messagesPerSec)
                    .put("queriesPerSec", queriesPerSec);
            show(api.call("PATCH", admin("venues", venue), terms), (out, changed) -> print(out, List.of(changed)));
        }
    }

    @Command(
            name = "retire-venue",
            description =
                    "Remove a venue for good. It needs its kill switch on, and no unsettled child or unpaid position there.")
    static final class RetireVenue extends OperatorCommand {

        @Parameters(paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call("DELETE", admin("venues", venue), null),
                    (out, retired) -> out.line(retired, "{name} has retired."));
        }
    }

    @Command(
            name = "fee",
            description =
                    "Correct a venue's fee schedule, or announce one. What you leave out stays as it is. A contract at price p costs quadratic * p * (1 - p) + notional * p + flat.")
    static final class SetFee extends OperatorCommand {
        @Parameters(paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Mixin
        FeeOptions parts;

        @Option(names = "--from", paramLabel = "TIME", description = "RFC 3339. Default: at once.")
        @Nullable
        String from;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(
                    parts.given(),
                    "give --taker, --maker, --round-to or --rounding; 'admin venues' shows the schedules");
            JsonNode fee = parts.into(body()).put("from", from);
            show(api.call("PUT", admin("venues", venue, "fee"), fee), (out, changed) -> print(out, List.of(changed)));
        }
    }

    @Command(name = "withdraw-fee", description = "Drop a fee schedule that was announced and has not started.")
    static final class WithdrawFee extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Parameters(index = "1", paramLabel = "TIME", description = "When it would start, as 'admin venues' shows it.")
        String from;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.call("DELETE", admin("venues", venue, "fee", from), null),
                    (out, changed) -> print(out, List.of(changed)));
        }
    }

    @Command(name = "contract", description = "Add a contract, or change one. What you leave out stays as it is.")
    static final class PutContract extends OperatorCommand {
        @Parameters(paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Option(names = "--title", description = "What it pays on; '' for none.")
        @Nullable
        String title;

        @Option(names = "--event", description = "The group of contracts that it is in; '' for none.")
        @Nullable
        String event;

        @Option(
                names = "--closes-at",
                paramLabel = "TIME",
                description = "When its orders end, in RFC 3339; '' for never.")
        @Nullable
        String closesAt;

        @Option(
                names = "--on",
                paramLabel = "VENUE=SYMBOL",
                description = "Its symbol on a venue. Until it has one, it trades everywhere under its name.")
        Map<String, String> same = Map.of();

        @Option(
                names = "--opposite-on",
                paramLabel = "VENUE=SYMBOL",
                description = "The symbol on a venue whose YES is this contract's NO.")
        Map<String, String> opposite = Map.of();

        @Option(names = "--off", paramLabel = "VENUE", description = "Remove its symbol on this venue.")
        List<String> removed = List.of();

        @Option(names = "--everywhere", description = "Remove all of its symbols: it trades everywhere under its name.")
        boolean everywhere;

        @Option(
                names = "--shard",
                paramLabel = "N",
                description = "The shard of a new contract, for good. Default: the unreserved one with the fewest.")
        @Nullable
        Integer shard;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            ObjectNode described = body().put("title", title)
                    .put("event", event)
                    .put("closesAt", closesAt)
                    .put("shard", shard);
            ArrayNode listings = described.putArray("listings");
            same.forEach((venue, symbol) -> listings.add(listing(venue, symbol, "yes")));
            opposite.forEach((venue, symbol) -> listings.add(listing(venue, symbol, "no")));
            Refusal.require(
                    !everywhere || (listings.isEmpty() && removed.isEmpty()),
                    "--everywhere does not go with --on, --opposite-on or --off");
            if (!removed.isEmpty()) {
                described.putPOJO("removeVenues", removed);
            }
            show(api.call(everywhere ? "PUT" : "PATCH", admin("contracts", contract), described), (out, saved) -> {
                out.table(List.of(saved), "name title listings state event closesAt shard");
                saved.path("warnings").forEach(warning -> err().println("crossvenue: warning: " + warning.asText()));
            });
        }

        private static JsonNode listing(String venue, String symbol, String outcome) {
            return body().put("venue", venue).put("symbol", symbol).put("outcome", outcome);
        }
    }

    @Command(
            name = "listing",
            description =
                    "Set a contract's terms on one venue. What you leave out stays as it is. 'book' shows the terms in force.")
    static final class SetListing extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "Its name.")
        String contract;

        @Parameters(index = "1", paramLabel = "VENUE", description = "Its name.")
        String venue;

        @Option(names = "--tick", paramLabel = "DOLLARS", description = "Its price step; 0 for the venue's.")
        @Nullable
        String tick;

        @Option(names = "--min-size", description = "The least size that the venue rests.")
        @Nullable
        BigDecimal minSize;

        @Option(names = "--size-step", paramLabel = "CONTRACTS", description = "Its smallest fill; 0 for the venue's.")
        @Nullable
        BigDecimal sizeStep;

        @Mixin
        FeeOptions fee;

        @Option(names = "--clear", description = "Go back to the venue's terms.")
        boolean clear;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(
                    clear != (tick != null || minSize != null || sizeStep != null || fee.given()),
                    "give either --clear, or --tick, --min-size, --size-step or a part of the fee");
            ObjectNode terms = body().put("tick", tick).put("minSize", minSize).put("sizeStep", sizeStep);
            if (fee.given()) {
                fee.into(terms.putObject("fee"));
            }
            show(
                    api.call(
                            clear ? "DELETE" : "PATCH",
                            admin("contracts", contract, "listings", venue),
                            clear ? null : terms),
                    (out, saved) -> out.table(List.of(saved), "name title listings")
                            .section(
                                    "Terms",
                                    saved.path("terms"),
                                    "venue tick? minSize? sizeStep? taker=fee/taker maker=fee/maker"));
        }
    }

    @Command(
            name = "upload",
            description =
                    "Add or change contracts or traders from CSV. Columns that it lacks stay as they are. One bad row refuses the whole file.")
    static final class Upload extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "contracts|traders", description = "What the file holds.")
        String what;

        @Parameters(index = "1", paramLabel = "FILE", description = "As a spreadsheet saves it.")
        Path file;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(what.matches("contracts|traders"), "upload takes contracts or traders, not '" + what + "'");
            show(
                    api.upload(admin(what), file),
                    (out, result) -> out.line(result, "Rows read: {rows}. New or changed: {changed}."));
            if (what.equals("contracts")) {
                err().println("crossvenue: 'admin health' lists any symbols that their venues do not know");
            }
        }
    }

    private static void print(Printer out, List<JsonNode> venues) {
        List<JsonNode> announced = venues.stream()
                .flatMap(venue -> venue.path("announcedFees")
                        .valueStream()
                        .map(fee -> fee.<ObjectNode>deepCopy().<JsonNode>set("name", venue.path("name"))))
                .toList();
        out.table(venues, "name finality selfTrade selfTradeScope tick sizeStep messagesPerSec queriesPerSec retired")
                .section(
                        "Fees (quadratic, notional, flat)",
                        venues,
                        "name taker=fee/taker maker=fee/maker fee/roundTo fee/rounding")
                .section("Announced", announced, "name taker maker roundTo rounding from");
    }
}
