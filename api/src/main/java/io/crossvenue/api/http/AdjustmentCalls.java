package io.crossvenue.api.http;

import io.crossvenue.api.json.AdjustmentJson;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Booking and listing adjustments to positions. */
final class AdjustmentCalls {
    private static final int PAGE = 100;

    private final DeskEditor editor;

    AdjustmentCalls(DeskEditor editor) {
        this.editor = editor;
    }

    CompletableFuture<HttpAnswer> book(HttpCall call) {
        Adjustment asked = AdjustmentJson.read(
                call.body(AdjustmentJson.FIELDS), call.trader().name());
        return editor.change(call, new DeskChange.Adjust(List.of(asked)))
                .thenApply(desk -> HttpAnswer.ok(
                        DeskEditor.known("adjustment", asked.id(), desk.adjustments()::get), AdjustmentJson::booked));
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        Query query = call.query("trader", "contract", "cursor", "limit");
        String trader = query.text("trader");
        String contract = query.text("contract");
        Stream<Adjustment> matching = editor.desk().adjustments().all().stream()
                .filter(each -> trader.isEmpty() || trader.equals(each.trader()))
                .filter(each -> contract.isEmpty() || contract.equals(each.contract()));
        return call.offLoop(() -> HttpAnswer.ok(
                NamedPage.of(matching, Adjustment::id, query.text("cursor"), query.limit(PAGE)),
                (out, page) -> page.write(out, "adjustments", AdjustmentJson::booked)));
    }
}
