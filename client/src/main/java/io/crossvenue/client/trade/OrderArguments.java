package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The terms of an order, as typed. The router checks them, and reads the limit exactly. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class OrderArguments {
    private static final Pattern DOLLARS = Pattern.compile("\\$(.*)|(.*)usd", Pattern.CASE_INSENSITIVE);

    @Parameters(paramLabel = "CONTRACT", description = "Its name; see 'contracts'.")
    String contract;

    @Parameters(
            paramLabel = "SIZE",
            description = "In contracts. For an ioc buy it may be dollars to spend, with fees: 20usd.")
    String size;

    @Parameters(paramLabel = "LIMIT", description = "The worst price in dollars, net of fees, such as 0.53.")
    String limit;

    @Option(names = "--no", description = "Trade the contract's NO side. The limit is then a price of NO.")
    boolean no;

    @Option(
            names = "--work-for-ms",
            paramLabel = "MS",
            description =
                    "For ioc: send children, and wait for size to come back, for this long. 0 is one round. By default it does not wait, and stops sending after 5 s.")
    @Nullable
    Long workForMillis;

    @Option(
            names = "--pay-for-speed",
            paramLabel = "PRICE",
            description =
                    "Pay up to this much more a contract, within the limit, to avoid a wait or a slow venue: 0 to 1. Default: yours, which is 0 unless an operator set it.")
    @Nullable
    String payForSpeed;

    // picocli's own splitting drops empty names, and "," would then mean every venue.
    @Option(names = "--venues", paramLabel = "NAME[,NAME...]", description = "Use only these venues.")
    List<String> venues = List.of();

    @Option(
            names = "--display-size",
            paramLabel = "SIZE",
            description = "For gtc and gtd: rest no more than this at one time.")
    @Nullable
    BigDecimal displaySize;

    @Option(
            names = "--slice-ms",
            paramLabel = "MS",
            description = "For gtd: release the size in equal slices, this far apart, until it expires. At least 1000.")
    @Nullable
    Long sliceMillis;

    @Option(
            names = "--stop-price",
            paramLabel = "PRICE",
            description = "For gtc and gtd: wait until other firms' best price, before fees, has reached this.")
    @Nullable
    String stopPrice;

    @Option(names = "--post-only", description = "For gtc and gtd: only rest, and never take.")
    boolean postOnly;

    @Option(names = "--reduce-only", description = "Only close what you hold, on the venues where you hold it.")
    boolean reduceOnly;

    @Option(
            names = "--account",
            description = "A broker's customer, or another trader's label. It returns on every report and export.")
    @Nullable
    String account;

    ObjectNode body(String side) {
        ObjectNode body = ApiClient.JSON
                .createObjectNode()
                .put("contract", contract)
                .put("side", side)
                .put("outcome", no ? "no" : "yes")
                .put("limit", limit)
                .put("workForMs", workForMillis)
                .put("payForSpeed", payForSpeed)
                .put("displaySize", displaySize)
                .put("sliceMs", sliceMillis)
                .put("stopPrice", stopPrice)
                .put("postOnly", postOnly)
                .put("reduceOnly", reduceOnly)
                .put("account", account);
        Matcher dollars = DOLLARS.matcher(size);
        if (dollars.matches()) {
            body.put("amount", Objects.requireNonNullElse(dollars.group(1), dollars.group(2)));
        } else {
            body.put("size", contracts());
        }
        if (!venues.isEmpty()) {
            List<String> names = venues.stream()
                    .flatMap(list -> Stream.of(list.split(",", -1)))
                    .toList();
            Refusal.require(names.stream().noneMatch(String::isBlank), "--venues has an empty name");
            names.forEach(body.putArray("venues")::add);
        }
        return body;
    }

    private BigDecimal contracts() {
        try {
            return new BigDecimal(size);
        } catch (NumberFormatException e) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "SIZE must be a number of contracts, or dollars such as 20usd, and not '" + size + "'");
        }
    }
}
