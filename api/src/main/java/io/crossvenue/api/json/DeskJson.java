package io.crossvenue.api.json;

import io.crossvenue.config.ContractEdit;
import io.crossvenue.config.LimitsEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.AnnouncedFee;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/** Contracts, venues, traders, limits and kill switches, as operators send and see them. */
public final class DeskJson {
    private static final List<String> RATE_FIELDS = List.of("quadratic", "notional", "flat");
    private static final List<String> LISTING_FIELDS = List.of("venue", "symbol", "outcome");
    private static final int KEY_ID_LENGTH = 12;

    private DeskJson() {}

    /** Names a key without giving it away. */
    public static String keyId(String keyHash) {
        return keyHash.substring(0, Math.min(KEY_ID_LENGTH, keyHash.length()));
    }

    /** Those that the body leaves out stay as they were. */
    public static Limits changedLimits(JsonFields body, Limits old) {
        return LimitsEntry.of(body::numberOrWord).over(old);
    }

    /** With {@code onlyThese}, the body's listings are all that the contract has. */
    public static ContractEdit contractEdit(String name, JsonFields body, boolean onlyThese) {
        Map<String, String> symbols = new LinkedHashMap<>();
        Map<String, Outcome> outcomes = new LinkedHashMap<>();
        List<JsonFields> listings = body.has("listings") ? body.objects("listings", LISTING_FIELDS) : List.of();
        for (JsonFields listing : listings) {
            String venue = listing.text("venue");
            Refusal.require(symbols.put(venue, listing.text("symbol")) == null, name + " is listed twice on " + venue);
            if (listing.has("outcome")) {
                outcomes.put(venue, listing.choice("outcome", Outcome.class));
            }
        }
        return new ContractEdit(
                name,
                body.has("title") ? body.text("title") : null,
                body.has("event") ? body.text("event") : null,
                body.has("closesAt") ? Long.valueOf(body.text("closesAt").isEmpty() ? 0 : body.time("closesAt")) : null,
                symbols,
                outcomes,
                body.has("removeVenues") ? new LinkedHashSet<>(body.texts("removeVenues")) : Set.of(),
                onlyThese,
                body.has("shard") ? body.count("shard") : null);
    }

    /** The taker's formula is one part, and so is the maker's. */
    public static FeeParts feeParts(JsonFields body) {
        return new FeeParts(
                body.has("taker") ? feeRates(body, "taker") : null,
                body.has("maker") ? feeRates(body, "maker") : null,
                body.has("roundTo") ? body.micros("roundTo") : null,
                body.has("rounding") ? body.choice("rounding", Rounding.class) : null);
    }

    private static FeeRates feeRates(JsonFields body, String name) {
        JsonFields rates = body.object(name, RATE_FIELDS);
        return new FeeRates(
                rates.has("quadratic") ? rates.micros("quadratic") : 0,
                rates.has("notional") ? rates.micros("notional") : 0,
                rates.has("flat") ? rates.micros("flat") : 0);
    }

    /** As {@link #changedLimits} takes them, so that an operator can send back what they have read. */
    public static void limits(JsonOut out, Limits limits) {
        limits(out, limits, true);
    }

    /** With the start of the day, which only the desk has. */
    public static void deskLimits(JsonOut out, Limits limits) {
        limits(out, limits);
        TradingDayJson.write(out, limits.day());
    }

    private static void breach(JsonOut out, Trader trader) {
        LossCount count = trader.loss();
        if (count != null && count.breachedAtMicros() != 0) {
            out.object(
                    "lossBreach",
                    count,
                    (fields, breach) ->
                            fields.time("at", breach.breachedAtMicros()).money("loss", breach.breachMicros()));
        }
    }

    /** @param spellNone false to show none as 0, for traders' programs, which compare their orders with each figure */
    private static void limits(JsonOut out, Limits limits, boolean spellNone) {
        limit(out, "orderSize", limits.orderContracts(), out::number, spellNone);
        limit(out, "orderValue", limits.orderValueMicros(), out::money, spellNone);
        limit(out, "distance", limits.distance(), (name, price) -> out.price(name, (int) price), spellNone);
        limit(out, "position", limits.positionContracts(), out::number, spellNone);
        limit(out, "messagesPerSec", limits.messagesPerSec(), out::number, spellNone);
        limit(out, "children", limits.children(), out::number, spellNone);
        limit(out, "enterWithinMs", limits.enterWithinMillis(), out::number, spellNone);
        limit(out, "deskPosition", limits.deskPositionContracts(), out::number, spellNone);
        limit(out, "dailyLoss", limits.dailyLossMicros(), out::money, spellNone);
    }

    private static void limit(JsonOut out, String name, long value, ObjLongConsumer<String> write, boolean spellNone) {
        if (value == 0 && spellNone) {
            out.text(name, LimitsEntry.NONE);
        } else {
            write.accept(name, value);
        }
    }

    public static void kills(JsonOut out, List<Kill> kills) {
        out.list("kills", kills, (one, kill) -> one.word("scope", kill.scope()).textIfAny("name", kill.name()));
    }

    public static JsonOut.Shape<Contract> contract(Shards shards, long wallMicros) {
        return (out, contract) -> contract(out, contract, shards, wallMicros);
    }

    public static void contract(JsonOut out, Contract contract, Shards shards, long wallMicros) {
        Desk desk = shards.desk();
        out.text("name", contract.name()).text("title", contract.title());
        if (desk.ends().retired(contract.name()) == null) {
            out.word("state", ContractState.of(desk, contract, wallMicros));
        } else {
            out.text("state", "retired");
        }
        out.textIfAny("event", contract.event())
                .time("closesAt", contract.closesAtMicros())
                .number("shard", shards.of(contract))
                .list(
                        "listings",
                        contract.listings(),
                        (one, listing) -> one.text("venue", listing.venue())
                                .text("symbol", listing.symbol())
                                .word("outcome", listing.outcome()));
        if (!contract.confirmed().isEmpty()) {
            out.texts(
                    "confirmed",
                    contract.confirmed().stream().map(Listing::venue).toList());
        }
        results(out, contract, desk);
        if (!contract.terms().isEmpty()) {
            out.list("terms", contract.terms().entrySet(), (one, set) -> {
                listingTerms(one.text("venue", set.getKey()), set.getValue());
                VenueTerms venue = desk.venue(set.getKey());
                if (venue != null && !set.getValue().feeParts().equals(FeeParts.NONE)) {
                    one.object("fee", set.getValue().feeAt(venue, wallMicros), DeskJson::fee);
                }
            });
        }
    }

    /** A venue that no longer lists the contract is left out, unless its result was given by name. */
    private static void results(JsonOut out, Contract contract, Desk desk) {
        Resolution resolution = desk.ends().lastResults(contract.name());
        if (resolution.isEmpty()) {
            return;
        }
        Map<String, Payout> byVenue = new LinkedHashMap<>();
        for (VenueTerms venue : desk.venues()) {
            Payout payout = resolution.on(venue.name());
            if (payout != null
                    && (contract.on(venue.name()) != null || payout.venue().equals(venue.name()))) {
                byVenue.put(venue.name(), payout);
            }
        }
        out.list(
                "results",
                byVenue.entrySet(),
                (one, result) -> one.text("venue", result.getKey())
                        .price("payout", result.getValue().price())
                        .text("by", result.getValue().reported() ? "venue" : "operator")
                        .time("at", result.getValue().atMicros()));
    }

    static void listingTerms(JsonOut out, ListingTerms terms) {
        out.price("tick", terms.tick()).size("minSize", terms.minSize());
        if (terms.sizeStep() != 0) {
            out.size("sizeStep", terms.sizeStep());
        }
        if (!terms.feeParts().equals(FeeParts.NONE)) {
            out.object("ownFee", terms.feeParts(), DeskJson::feeParts);
        }
    }

    /** What the body leaves out stays as it was. */
    public static ListingTerms changedTerms(JsonFields body, ListingTerms old) {
        int tick = body.has("tick") ? body.priceOrZero("tick") : old.tick();
        Refusal.require(tick <= Dollars.ONE / 2, "tick must be from 0.0001 to 0.5, or 0 for the venue's");
        return ListingTerms.of(
                        tick,
                        body.has("minSize") ? body.sizeOrZero("minSize") : old.minSize(),
                        body.has("fee")
                                ? old.feeParts()
                                        .then(feeParts(
                                                body.object("fee", List.of("taker", "maker", "roundTo", "rounding"))))
                                : old.feeParts())
                .withSizeStep(body.has("sizeStep") ? body.sizeOrZero("sizeStep") : old.sizeStep());
    }

    public static void trader(JsonOut out, Trader trader) {
        out.text("name", trader.name())
                .word("role", trader.role())
                .texts(
                        "keyIds",
                        trader.keyHashes().stream().map(DeskJson::keyId).toList())
                .price("payForSpeed", trader.payForSpeed())
                .object("limits", trader.limits(), DeskJson::limits);
        breach(out, trader);
    }

    public static JsonOut.Shape<Trader> me(Desk desk) {
        return (out, me) -> {
            out.text("name", me.name())
                    .word("role", me.role())
                    .price("payForSpeed", me.payForSpeed())
                    .object("limits", desk.limitsOf(me.name()), (fields, inForce) -> limits(fields, inForce, false));
            breach(out, me);
            kills(
                    out,
                    desk.kills().stream()
                            .filter(kill -> me.seesAll()
                                    || kill.scope() != Kill.Scope.TRADER
                                    || kill.name().equals(me.name()))
                            .toList());
        };
    }

    public static JsonOut.Shape<VenueTerms> venue(long wallMicros) {
        return (out, venue) -> {
            out.text("name", venue.name())
                    .word("finality", venue.finality())
                    .word("selfTrade", venue.selfTrade())
                    .word("selfTradeScope", venue.selfTradeScope())
                    .size("sizeStep", venue.sizeStep())
                    .price("tick", venue.tick())
                    .number("messagesPerSec", venue.messagesPerSec())
                    .number("queriesPerSec", venue.queriesPerSec())
                    .object("fee", venue.feeAt(wallMicros), DeskJson::fee)
                    .flag("retired", venue.retired());
            List<AnnouncedFee> announced = venue.announcedAfter(wallMicros);
            if (!announced.isEmpty()) {
                AnnouncedFee next = announced.get(0);
                out.object("nextFee", venue.feeAt(next.fromMicros()), DeskJson::fee)
                        .time("nextFeeFrom", next.fromMicros())
                        .list(
                                "announcedFees",
                                announced,
                                (one, each) ->
                                        fee(one.time("from", each.fromMicros()), venue.feeAt(each.fromMicros())));
            }
        };
    }

    static void fee(JsonOut out, FeeSchedule fee) {
        feeParts(out, FeeParts.all(fee));
    }

    static void feeParts(JsonOut out, FeeParts fee) {
        Optional.ofNullable(fee.taker()).ifPresent(rates -> out.object("taker", rates, DeskJson::rates));
        Optional.ofNullable(fee.maker()).ifPresent(rates -> out.object("maker", rates, DeskJson::rates));
        Optional.ofNullable(fee.roundToMicros()).ifPresent(micros -> out.money("roundTo", micros));
        Optional.ofNullable(fee.rounding()).ifPresent(rounding -> out.word("rounding", rounding));
    }

    private static void rates(JsonOut out, FeeRates rates) {
        out.money("quadratic", rates.quadratic())
                .money("notional", rates.notional())
                .money("flat", rates.flat());
    }
}
