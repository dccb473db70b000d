package io.crossvenue.api.http;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.Words;
import io.crossvenue.config.ContractEdit;
import io.crossvenue.config.DeskCsv;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.ShardChooser;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.venue.Guarantees;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** Changing contracts, their symbols, and venues' terms and fees. */
final class ListingCalls {
    private final DeskEditor editor;
    private final LongSupplier clockMicros;
    private final SymbolCheck symbols;
    private final LocalRouter router;

    ListingCalls(DeskEditor editor, LongSupplier clockMicros, SymbolCheck symbols, LocalRouter router) {
        this.router = router;
        this.symbols = symbols;
        this.editor = editor;
        this.clockMicros = clockMicros;
    }

    /** If the body has listings, they are all that the contract has. */
    CompletableFuture<HttpAnswer> putContract(HttpCall call) {
        JsonFields body = call.body("title", "event", "closesAt", "listings", "shard");
        return edit(call, DeskJson.contractEdit(call.path("contract"), body, body.has("listings")));
    }

    /** Listings on venues that the body does not name stay. */
    CompletableFuture<HttpAnswer> patchContract(HttpCall call) {
        JsonFields body = call.body("title", "event", "closesAt", "listings", "removeVenues", "shard");
        return edit(call, DeskJson.contractEdit(call.path("contract"), body, false));
    }

    private CompletableFuture<HttpAnswer> edit(HttpCall call, ContractEdit edit) {
        Shards shards = editor.shards();
        Desk basis = shards.desk();
        Contract edited = edit.applyTo(basis.contract(edit.name()), venueNames(basis));
        return call.offLoop(() -> ShardChooser.place(shards, List.of(edited)).get(0))
                .thenCompose(contract -> save(call, basis, contract));
    }

    private CompletableFuture<HttpAnswer> save(HttpCall call, Desk basis, Contract contract) {
        return editor.checkListings(basis, List.of(contract))
                .thenCompose(checked -> editor.amend(call, basis, new DeskChange.PutContracts(List.of(contract))))
                .thenCompose(desk -> symbols.warnings(contract.name()))
                .thenApply(warnings -> HttpAnswer.ok(contract, (out, saved) -> {
                    DeskJson.contract(out, saved, editor.shards(), clockMicros.getAsLong());
                    if (!warnings.isEmpty()) {
                        out.texts("warnings", warnings);
                    }
                }));
    }

    CompletableFuture<HttpAnswer> setListingTerms(HttpCall call) {
        JsonFields body = call.body("tick", "minSize", "sizeStep", "fee");
        return changeTerms(call, old -> DeskJson.changedTerms(body, old));
    }

    CompletableFuture<HttpAnswer> clearListingTerms(HttpCall call) {
        return changeTerms(call, old -> ListingTerms.NONE);
    }

    CompletableFuture<HttpAnswer> confirmListing(HttpCall call) {
        return changeListing(call, Contract::confirming);
    }

    private CompletableFuture<HttpAnswer> changeTerms(HttpCall call, UnaryOperator<ListingTerms> change) {
        return changeListing(
                call, (old, listing) -> old.withTerms(listing.venue(), change.apply(old.termsOn(listing.venue()))));
    }

    private CompletableFuture<HttpAnswer> changeListing(HttpCall call, BiFunction<Contract, Listing, Contract> change) {
        Desk basis = editor.desk();
        String venue = named(call, basis).name();
        Contract old = DeskEditor.contract(basis, call.path("contract"));
        Listing listing = old.on(venue);
        if (listing == null) {
            throw Words.invalid(old.name() + " has no symbol on " + venue);
        }
        Contract changed = change.apply(old, listing);
        return editor.amend(call, basis, new DeskChange.PutContracts(List.of(changed)))
                .thenApply(desk -> HttpAnswer.ok(changed, DeskJson.contract(editor.shards(), clockMicros.getAsLong())));
    }

    CompletableFuture<HttpAnswer> upload(HttpCall call) {
        Shards shards = editor.shards();
        Desk basis = shards.desk();
        return new Upload<Contract>(
                        editor, call, DeskChange.PutContracts::new, (desk, row) -> desk.contract(row.name()))
                .save(
                        csv -> ShardChooser.place(shards, DeskCsv.contracts(csv, venueNames(basis), basis)),
                        (desk, row) -> row.equals(desk.contract(row.name())),
                        rows -> SymbolMoves.stages(basis, rows),
                        rows -> editor.checkListings(basis, rows));
    }

    private static List<String> venueNames(Desk desk) {
        return desk.venues().stream().map(VenueTerms::name).toList();
    }

    CompletableFuture<HttpAnswer> setVenueTerms(HttpCall call) {
        VenueTerms old = named(call, editor.desk());
        JsonFields body = call.body(
                "finality", "selfTrade", "selfTradeScope", "tick", "sizeStep", "messagesPerSec", "queriesPerSec");
        VenueTerms terms = old.with(
                        body.choice("finality", old.finality()),
                        body.has("tick") ? body.price("tick") : old.tick(),
                        body.has("messagesPerSec") ? body.count("messagesPerSec") : old.messagesPerSec(),
                        body.has("queriesPerSec") ? body.count("queriesPerSec") : old.queriesPerSec())
                .with(body.choice("selfTrade", old.selfTrade()))
                .with(body.choice("selfTradeScope", old.selfTradeScope()))
                .withSizeStep(body.has("sizeStep") ? body.size("sizeStep") : old.sizeStep());
        if (body.has("finality")) {
            guarantees(old.name()).require(terms.finality());
        }
        if (body.has("selfTradeScope")) {
            guarantees(old.name()).require(terms.selfTradeScope());
        }
        if (body.has("selfTrade")) {
            guarantees(old.name()).require(terms.selfTrade());
        }
        return editor.amend(call, editor.desk(), new DeskChange.PutVenues(List.of(terms)))
                .thenApply(desk -> venue(call, desk));
    }

    /** The guard refuses it if the switch was lifted, or a position adjusted, while the shards were being asked. */
    CompletableFuture<HttpAnswer> retireVenue(HttpCall call) {
        Desk basis = editor.desk();
        VenueTerms venue = named(call, basis);
        return editor.checkRetirement(venue)
                .thenCompose(idle -> editor.amend(call, basis, new DeskChange.PutVenues(List.of(venue.retiring()))))
                .thenApply(desk -> venue(call, desk));
    }

    private Guarantees guarantees(String venue) {
        Guarantees guarantees = router.guarantees(venue);
        if (guarantees == null) {
            throw new Problem(
                    RefusalCode.INVALID,
                    "router " + router.id() + " has no venue " + venue
                            + " in its configuration, so it cannot tell what its adapter guarantees; ask a router that has");
        }
        return guarantees;
    }

    CompletableFuture<HttpAnswer> setFee(HttpCall call) {
        JsonFields body = call.body("taker", "maker", "roundTo", "rounding", "from");
        long fromMicros = body.has("from") ? body.time("from") : 0;
        VenueTerms venue = named(call, editor.desk());
        return editor.change(call, new DeskChange.AnnounceFee(venue.name(), DeskJson.feeParts(body), fromMicros))
                .thenApply(desk -> venue(call, desk));
    }

    CompletableFuture<HttpAnswer> withdrawFee(HttpCall call) {
        long fromMicros = Words.micros("from", call.path("from"));
        return editor.change(call, new DeskChange.WithdrawFee(call.path("venue"), fromMicros))
                .thenApply(desk -> venue(call, desk));
    }

    private HttpAnswer venue(HttpCall call, Desk desk) {
        return HttpAnswer.ok(named(call, desk), DeskJson.venue(clockMicros.getAsLong()));
    }

    private static VenueTerms named(HttpCall call, Desk desk) {
        return DeskEditor.known("venue", call.path("venue"), desk::venue);
    }
}
