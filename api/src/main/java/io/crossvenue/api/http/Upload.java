package io.crossvenue.api.http;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * A CSV file on its way into the desk. It is checked whole, off the loop, and its changed rows are then saved in steps:
 * 30,000 contracts in one entry held a shard's thread for so long that its followers elected another leader.
 */
final class Upload<T> {

    private final DeskEditor editor;
    private final HttpCall call;
    private final Function<List<T>, DeskChange> put;
    private final Desk before;

    private record Plan<T>(int rows, List<T> changed, List<DeskChange> steps) {}

    Upload(DeskEditor editor, HttpCall call, Function<List<T>, DeskChange> put) {
        this.editor = editor;
        this.call = call;
        this.put = put;
        this.before = editor.desk();
    }

    /** {@code check} may refuse the changed rows before any is saved. */
    CompletableFuture<HttpAnswer> save(
            Function<byte[], List<T>> reader,
            BiPredicate<Desk, T> alreadyHas,
            Function<List<T>, CompletableFuture<?>> check) {
        return call.offLoop(() -> {
                    List<T> rows = reader.apply(call.bytes());
                    List<T> changed = rows.stream()
                            .filter(row -> !alreadyHas.test(before, row))
                            .toList();
                    return new Plan<>(rows.size(), changed, steps(changed));
                })
                .thenCompose(plan -> check.apply(plan.changed()).thenCompose(checked -> carryOut(plan)));
    }

    /** A step grows until it holds all of the rows that are valid only together, such as contracts that swap symbols. */
    private List<DeskChange> steps(List<T> changed) {
        DeskChange whole = put.apply(changed);
        after(before, whole);
        List<DeskChange> steps = new ArrayList<>();
        Desk desk = before;
        int rows = DeskChanges.SLICE_ROWS;
        for (int from = 0; from < changed.size(); ) {
            int to = Math.min(from + rows, changed.size());
            DeskChange step = put.apply(List.copyOf(changed.subList(from, to)));
            try {
                desk = after(desk, step);
                steps.add(step);
                from = to;
                rows = DeskChanges.SLICE_ROWS;
            } catch (Refusal e) {
                if (to == changed.size()) {
                    return List.of(whole);
                }
                rows *= 2;
            }
        }
        return steps;
    }

    private CompletableFuture<HttpAnswer> carryOut(Plan<T> plan) {
        CompletableFuture<Desk> saved = CompletableFuture.completedFuture(before);
        for (DeskChange step : plan.steps()) {
            saved = saved.thenCompose(desk -> editor.amend(call, desk, step).exceptionally(failure -> {
                Problem problem = Problem.of(failure);
                throw desk.revision() == before.revision()
                        ? problem
                        : new Problem(504, "part of the file is saved, so send it again: " + problem.getMessage());
            }));
        }
        return saved.thenApply(last -> HttpAnswer.ok(
                last,
                (out, desk) -> out.number("rows", plan.rows())
                        .number("changed", plan.changed().size())
                        .number("revision", desk.revision())));
    }

    private static Desk after(Desk desk, DeskChange change) {
        return desk.after(new Revision(desk.revision() + 1, 0, "", 0, change));
    }
}
