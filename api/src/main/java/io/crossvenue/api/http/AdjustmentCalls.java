package io.crossvenue.api.http;

import io.crossvenue.api.json.AdjustmentJson;
import io.crossvenue.api.json.Words;
import io.crossvenue.config.Numbers;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Side;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Booking, undoing and listing adjustments to positions. */
final class AdjustmentCalls {
    private static final int PAGE = 100;

    private final DeskEditor editor;
    private final Front front;

    AdjustmentCalls(DeskEditor editor, Front front) {
        this.front = front;
        this.editor = editor;
    }

    CompletableFuture<HttpAnswer> book(HttpCall call) {
        Adjustment asked = AdjustmentJson.read(
                call.body(AdjustmentJson.FIELDS), call.trader().name());
        DeskChange change = new DeskChange.Adjust(List.of(asked));
        Desk basis = editor.desk();
        // Only the contract's shard knows what is held. Its answer holds only until another adjustment is booked.
        return answer(
                asked,
                asked.onlyReduces(basis) && basis.adjustments().get(asked.id()) == null
                        ? front.checkAdjustment(basis.version(), asked)
                                .thenCompose(fits -> editor.amend(call, basis, change))
                        : editor.change(call, change));
    }

    CompletableFuture<HttpAnswer> undo(HttpCall call) {
        Adjustment undo =
                booked(editor.desk(), call.path("id")).undo(call.trader().name());
        return answer(undo, editor.change(call, new DeskChange.Adjust(List.of(undo))));
    }

    CompletableFuture<HttpAnswer> checkLostFills(HttpCall call) {
        Query query = call.query("venue", "symbol", "side", "size");
        LostFills fills = new LostFills(
                call.path("childId"),
                query.text("venue"),
                query.text("symbol"),
                Words.choice("side", query.text("side"), Side.class),
                Sizes.parse("size", Numbers.decimal("size", query.text("size"))));
        return front.checkLostFills(fills)
                .thenApply(listed -> HttpAnswer.ok(fills.childId(), (out, id) -> out.text("childId", id)));
    }

    private static CompletableFuture<HttpAnswer> answer(Adjustment asked, CompletableFuture<Desk> saved) {
        return saved.thenApply(desk -> HttpAnswer.ok(booked(desk, asked.id()), AdjustmentJson::booked));
    }

    private static Adjustment booked(Desk desk, String id) {
        return DeskEditor.known("adjustment", id, desk.adjustments()::get);
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        Query query = call.query("trader", "account", "contract", "cursor", "limit");
        String trader = query.text("trader");
        String account = query.account();
        String contract = query.text("contract");
        Desk desk = editor.desk();
        // A misspelt name must not read as having no adjustments.
        if (!trader.isEmpty()) {
            DeskEditor.known("trader", trader, desk::trader);
        }
        if (!contract.isEmpty() && !desk.knowsContract(contract)) {
            throw new Refusal(RefusalCode.UNKNOWN_CONTRACT, desk.whyNoContract(contract));
        }
        Stream<Adjustment> matching = desk.adjustments().all().stream()
                .filter(each -> trader.isEmpty() || trader.equals(each.trader()))
                .filter(each -> account.isEmpty() || account.equals(each.account()))
                .filter(each -> contract.isEmpty() || contract.equals(each.contract()));
        return call.offLoop(() -> HttpAnswer.ok(
                NamedPage.of(matching, Adjustment::id, query.text("cursor"), query.limit(PAGE)),
                (out, page) -> page.write(out, "adjustments", AdjustmentJson::booked)));
    }
}
