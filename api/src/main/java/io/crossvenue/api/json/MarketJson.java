package io.crossvenue.api.json;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Saving;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.Quote;
import java.util.List;

/** Books and quotes. */
public final class MarketJson {
    private MarketJson() {}

    public static JsonOut.Shape<MergedBook> book(String contract, Outcome outcome, List<String> loggedOn) {
        return (out, book) -> out.text("contract", contract)
                .word("outcome", outcome)
                .priceOrNull("marketToBuy", book.market().toBuy())
                .priceOrNull("marketToSell", book.market().toSell())
                .list("bids", book.bids(), MarketJson::row)
                .list("asks", book.asks(), MarketJson::row)
                .list(
                        "listings",
                        book.listings(),
                        (one, listing) -> one.text("venue", listing.venue())
                                .text("symbol", listing.symbol())
                                .word("state", listing.state())
                                .flag("halted", listing.halted())
                                .flag("loggedOn", loggedOn.contains(listing.venue()))
                                .price("tick", listing.tick())
                                .size("minSize", listing.minSize())
                                .size("sizeStep", listing.sizeStep()));
    }

    public static JsonOut.Shape<Quote> quote(String contract, Terms terms) {
        return (out, quote) -> {
            long filled = quote.legs().stream().mapToLong(Quote.Leg::size).sum();
            long fees = quote.legs().stream().mapToLong(Quote.Leg::feeMicros).sum();
            long total = quote.legs().stream()
                    .mapToLong(leg -> net(terms.side(), leg))
                    .sum();
            OrderJson.asked(out, contract, terms.inDollars() ? terms.with(filled, terms.limit()) : terms);
            OrderJson.result(out, filled, fees, average(total, filled));
            if (terms.inDollars()) {
                out.money("spent", total);
            }
            if (quote.shortfall() != null) {
                out.word("reason", quote.shortfall());
            }
            if (quote.restingPrice() != 0) {
                out.price("restsAt", quote.restingPrice());
            }
            out.money("total", total)
                    .list(
                            "children",
                            quote.legs(),
                            (child, leg) -> child.text("venue", leg.venue())
                                    .price("price", leg.price())
                                    .size("size", leg.size())
                                    .money("fee", leg.feeMicros())
                                    .money("netPrice", average(net(terms.side(), leg), leg.size())));
            comparison(out, quote.arrival(), quote.saving(), quote.paidForSpeedMicros());
        };
    }

    private static void row(JsonOut out, MergedBook.Row row) {
        level(out, row.level());
        out.size("own", row.own()).priceOrNull("limitToTake", row.limitToTake());
    }

    static void level(JsonOut out, Level level) {
        out.text("venue", level.venue())
                .price("price", level.price())
                .money("netPrice", level.netMicros())
                .size("size", level.size());
    }

    static void comparison(JsonOut out, Arrival arrival, Saving saving, long paidForSpeedMicros) {
        if (arrival.bestVenue().isEmpty()) {
            out.nothing("bestSingleVenue");
        } else {
            out.object(
                    "bestSingleVenue",
                    arrival,
                    (best, seen) -> best.text("venue", seen.bestVenue())
                            .size("size", seen.bestSize())
                            .money("surplus", seen.bestSurplusMicros()));
        }
        out.money("saving", saving.micros())
                .size("comparedSize", saving.size())
                .money("steppingAsideSaving", arrival.steppingAsideMicros())
                .money("paidForSpeed", paidForSpeedMicros)
                .list("passedOver", arrival.passedOver(), MarketJson::notTaken)
                .list("waits", arrival.waits(), MarketJson::notTaken);
    }

    private static void notTaken(JsonOut out, PassedOver level) {
        out.text("venue", level.venue())
                .price("price", level.price())
                .size("size", level.size())
                .word("why", level.why());
    }

    private static long net(Side side, Quote.Leg leg) {
        return leg.grossMicros() + side.cost(leg.feeMicros());
    }

    private static long average(long micros, long size) {
        return size == 0 ? 0 : Sizes.eachMicros(micros, size);
    }
}
