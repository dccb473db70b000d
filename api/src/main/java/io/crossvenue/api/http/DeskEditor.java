package io.crossvenue.api.http;

import io.crossvenue.api.json.ChangeSummary;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes an operator's change to the desk, in their name, and tells of past ones. */
final class DeskEditor {
    private static final Logger LOG = LoggerFactory.getLogger(DeskEditor.class);
    private static final int PAGE = 100;

    private final Front front;

    DeskEditor(Front front) {
        this.front = front;
    }

    static <T> T known(String what, String name, Function<String, @Nullable T> lookUp) {
        T found = lookUp.apply(name);
        if (found == null) {
            throw new Problem(RefusalCode.NOT_FOUND, "unknown " + what + " " + Words.quoted(name));
        }
        return found;
    }

    static Contract contract(Desk desk, String name) {
        if (desk.ends().retired(name) != null) {
            throw new Problem(RefusalCode.NOT_FOUND, desk.whyNoContract(name));
        }
        return known("contract", name, desk::contract);
    }

    Desk desk() {
        return front.desk();
    }

    Shards shards() {
        return front.shards();
    }

    long clockMicros() {
        return front.clockMicros();
    }

    /** Asks the shards about those of the contracts whose listings differ from the desk's. */
    CompletableFuture<?> checkListings(Desk basis, List<Contract> contracts) {
        return front.checkListings(contracts.stream()
                .filter(contract -> {
                    Contract old = basis.contract(contract.name());
                    return old == null || !old.listings().equals(contract.listings());
                })
                .toList());
    }

    /** Asks the shards about those of the traders who would become brokers, or cease to be. */
    CompletableFuture<?> checkRoles(Desk basis, List<Trader> traders) {
        return front.checkRoles(traders.stream()
                .filter(trader ->
                        basis.trader(trader.name()) != null && basis.isBroker(trader.name()) != trader.broker())
                .map(Trader::name)
                .toList());
    }

    CompletableFuture<?> checkRetirement(VenueTerms venue) {
        return venue.retired() ? CompletableFuture.completedFuture(venue) : front.checkVenueRetirement(venue.name());
    }

    CompletableFuture<Desk> change(HttpCall call, DeskChange change) {
        String by = call.trader().name();
        return front.change(by, change, call.timing()).thenApply(desk -> {
            LOG.info("Operator {} {}", by, ChangeSummary.of(change));
            return desk;
        });
    }

    /**
     * For a change that repeats what it leaves alone. Were it saved after another operator's, it would undo theirs.
     *
     * @param basis the desk that it was worked out from
     */
    CompletableFuture<Desk> amend(HttpCall call, Desk basis, DeskChange change) {
        return change(call, DeskChange.IfNotEditedSince.guarding(basis.version(), change))
                .exceptionally(failure -> {
                    throw failure.getCause() instanceof Refusal refusal
                                    && refusal.kind() == Refusal.Kind.CONFLICT
                                    && !desk().forked()
                            ? new Problem(RefusalCode.UNAVAILABLE, refusal.detail() + "; repeat this one")
                            : Problem.of(failure);
                });
    }

    CompletableFuture<HttpAnswer> history(HttpCall call) {
        Query query = call.query("before", "limit");
        List<Revision> history = desk().history();
        // Old revisions may have been dropped, so a number is not a place in the list.
        int end = history.size()
                - desk().past()
                        .after(query.number("before", Integer.MAX_VALUE, Integer.MAX_VALUE) - 1)
                        .size();
        List<Revision> page = new ArrayList<>(history.subList(Math.max(0, end - query.limit(PAGE)), end));
        Collections.reverse(page);
        return HttpAnswer.ok(page, (out, changes) -> out.list("changes", changes, ChangeSummary::revision))
                .now();
    }
}
