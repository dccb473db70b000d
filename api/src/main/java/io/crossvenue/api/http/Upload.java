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

    private record Plan<T>(int rows, List<T> changed, List<Stage<T>> stages) {}

    private record Stage<T>(List<T> rows, List<DeskChange> steps) {}

    Upload(DeskEditor editor, HttpCall call, Function<List<T>, DeskChange> put) {
        this.editor = editor;
        this.call = call;
        this.put = put;
        this.before = editor.desk();
    }

    /**
     * @param split divides the changed rows into stages, which are saved in turn
     * @param check may refuse the changed rows before any is saved, and those of each later stage before that is
     */
    CompletableFuture<HttpAnswer> save(
            Function<byte[], List<T>> reader,
            BiPredicate<Desk, T> alreadyHas,
            Function<List<T>, List<List<T>>> split,
            Function<List<T>, CompletableFuture<?>> check) {
        return call.offLoop(() -> {
                    List<T> rows = reader.apply(call.bytes());
                    List<T> changed = rows.stream()
                            .filter(row -> !alreadyHas.test(before, row))
                            .toList();
                    after(before, put.apply(changed));
                    return new Plan<>(rows.size(), changed, stages(split.apply(changed)));
                })
                .thenCompose(plan -> check.apply(plan.changed()).thenCompose(checked -> carryOut(plan, check)));
    }

    private List<Stage<T>> stages(List<List<T>> split) {
        List<Stage<T>> stages = new ArrayList<>();
        Desk desk = before;
        for (List<T> rows : split) {
            stages.add(new Stage<>(rows, steps(desk, rows)));
            desk = after(desk, put.apply(rows));
        }
        return stages;
    }

    /** A step grows until it holds all of the rows that are valid only together, such as traders who swap roles. */
    private List<DeskChange> steps(Desk start, List<T> changed) {
        List<DeskChange> steps = new ArrayList<>();
        Desk desk = start;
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
                    return List.of(put.apply(changed));
                }
                rows *= 2;
            }
        }
        return steps;
    }

    private CompletableFuture<HttpAnswer> carryOut(Plan<T> plan, Function<List<T>, CompletableFuture<?>> check) {
        CompletableFuture<Desk> saved = CompletableFuture.completedFuture(before);
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage<T> stage = plan.stages().get(index);
            if (index > 0) {
                saved = then(saved, desk -> check.apply(stage.rows()).thenApply(checked -> desk));
            }
            for (DeskChange step : stage.steps()) {
                saved = then(saved, desk -> editor.amend(call, desk, step));
            }
        }
        return saved.thenApply(last -> HttpAnswer.ok(
                last,
                (out, desk) -> out.number("rows", plan.rows())
                        .number("changed", plan.changed().size())
                        .number("revision", desk.revision())));
    }

    private CompletableFuture<Desk> then(CompletableFuture<Desk> saved, Function<Desk, CompletableFuture<Desk>> next) {
        return saved.thenCompose(desk -> next.apply(desk).exceptionally(failure -> {
            Problem problem = Problem.of(failure);
            throw desk.revision() == before.revision()
                    ? problem
                    : new Problem(504, "part of the file is saved, so send it again: " + problem.getMessage());
        }));
    }

    private static Desk after(Desk desk, DeskChange change) {
        return desk.after(new Revision(desk.revision() + 1, 0, "", 0, change));
    }
}
