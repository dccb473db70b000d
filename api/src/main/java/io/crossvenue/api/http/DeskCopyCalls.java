package io.crossvenue.api.http;

import io.crossvenue.api.json.ChangeSummary;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.OwnRows;
import java.util.concurrent.CompletableFuture;

/** Comparing the copies of a forked desk, and picking one. */
final class DeskCopyCalls {
    private final DeskEditor editor;

    DeskCopyCalls(DeskEditor editor) {
        this.editor = editor;
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        return answer(call, editor.desk());
    }

    CompletableFuture<HttpAnswer> pick(HttpCall call) {
        return editor.change(call, new DeskChange.Picked(call.body("copy").text("copy")))
                .thenCompose(desk -> answer(call, desk));
    }

    private static CompletableFuture<HttpAnswer> answer(HttpCall call, Desk desk) {
        return call.offLoop(() -> HttpAnswer.ok(
                OwnRows.in(desk),
                (out, copies) -> out.flag("forked", desk.forked()).list("copies", copies, DeskCopyCalls::copy)));
    }

    private static void copy(JsonOut out, OwnRows own) {
        out.text("id", own.copy().id())
                .list("changes", own.changes(), ChangeSummary::revision)
                .list("rows", own.rows(), (one, row) -> one.text("summary", ChangeSummary.ofRow(row)))
                .texts("lostCosts", own.lostCosts());
    }
}
