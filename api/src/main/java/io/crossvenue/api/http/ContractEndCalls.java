package io.crossvenue.api.http;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Resolving contracts, and retiring them. */
final class ContractEndCalls {
    /** The routers' readings of the cluster's clock differ by less than this. */
    private static final long CLOCK_MARGIN_MICROS = 1_000_000;

    private final DeskEditor editor;
    private final Front front;

    ContractEndCalls(DeskEditor editor, Front front) {
        this.editor = editor;
        this.front = front;
    }

    CompletableFuture<HttpAnswer> resolve(HttpCall call) {
        JsonFields body = call.body("payout", "venue");
        String name = call.path("contract");
        String venue = body.has("venue")
                ? DeskEditor.known("venue", body.text("venue"), editor.desk()::venue)
                        .name()
                : Payout.ALL_VENUES;
        Payout payout = new Payout(name, venue, body.limit("payout"), false, 0);
        boolean retired = editor.desk().ends().retired(name) != null;
        return changeResults(
                call, name, retired ? new DeskChange.CorrectResult(payout) : new DeskChange.Resolve(List.of(payout)));
    }

    CompletableFuture<HttpAnswer> withdrawResults(HttpCall call) {
        String name = call.path("contract");
        return changeResults(call, name, new DeskChange.WithdrawResults(name));
    }

    private CompletableFuture<HttpAnswer> changeResults(HttpCall call, String name, DeskChange change) {
        return editor.change(call, change)
                .thenApply(desk -> HttpAnswer.ok(
                        evenIfRetired(desk, name), DeskJson.contract(front.shards(), front.clockMicros())));
    }

    private static Contract evenIfRetired(Desk desk, String name) {
        Retired gone = desk.ends().retired(name);
        return gone == null ? DeskEditor.contract(desk, name) : new Contract(name, "", List.of()).onShard(gone.shard());
    }

    CompletableFuture<HttpAnswer> retire(HttpCall call) {
        String name = call.path("contract");
        return retire(call, editor.desk(), name)
                .thenApply(desk -> HttpAnswer.ok(
                        name, (out, retired) -> out.text("name", retired).text("state", "retired")));
    }

    private CompletableFuture<Desk> retire(HttpCall call, Desk basis, String name) {
        if (basis.ends().retired(name) != null) {
            // The answer says that every shard has it, which the first call may not have seen.
            return editor.amend(call, basis, retirementOf(name));
        }
        Contract contract = DeskEditor.contract(basis, name);
        long surelyPastMicros = front.clockMicros() - CLOCK_MARGIN_MICROS;
        return front.checkRetirement(name)
                .thenCompose(idle -> ContractState.of(basis, contract, surelyPastMicros) == ContractState.OPEN
                        ? closeAndRetire(call, basis, contract, contract.closingAt(surelyPastMicros))
                        : editor.amend(call, basis, retirementOf(name)));
    }

    /** An open contract can gain an order just after its shard has been asked, so it is closed and the shard asked again. */
    private CompletableFuture<Desk> closeAndRetire(HttpCall call, Desk basis, Contract open, Contract closed) {
        return editor.amend(call, basis, new DeskChange.PutContracts(List.of(closed)))
                .thenCompose(desk -> front.checkRetirement(open.name())
                        .thenCompose(idle -> retireAsChecked(call, desk, closed))
                        .exceptionallyCompose(failure -> reopen(call, open, closed, Problem.of(failure))));
    }

    /** A closed contract still takes adjustments, and the shard may not have counted one that came after this desk. */
    private CompletableFuture<Desk> retireAsChecked(HttpCall call, Desk checked, Contract closed) {
        Desk desk = editor.desk();
        String name = closed.name();
        return desk.adjustments().in(name).count()
                        == checked.adjustments().in(name).count()
                ? replacing(call, desk, closed, retirementOf(name))
                : cameSecond();
    }

    private CompletableFuture<Desk> reopen(HttpCall call, Contract open, Contract closed, Problem why) {
        return replacing(call, editor.desk(), closed, new DeskChange.PutContracts(List.of(open)))
                .handle((desk, failure) -> {
                    throw failure == null
                            ? why
                            : new Problem(
                                    RefusalCode.PARTLY_SAVED,
                                    open.name() + " has been closed, and may not have retired: " + why.getMessage()
                                            + ". Repeat this, or reopen it by setting closesAt");
                });
    }

    private CompletableFuture<Desk> replacing(HttpCall call, Desk desk, Contract expected, DeskChange change) {
        return expected.equals(desk.contract(expected.name())) ? editor.amend(call, desk, change) : cameSecond();
    }

    private static CompletableFuture<Desk> cameSecond() {
        return CompletableFuture.failedFuture(
                new Problem(RefusalCode.UNAVAILABLE, "another change to the contract came first"));
    }

    private static DeskChange retirementOf(String name) {
        return new DeskChange.Retire(List.of(new Retired(name, 0)));
    }
}
