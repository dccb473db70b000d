package io.crossvenue.api.http;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.router.shard.desk.DeskBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file on its way into the desk. It is checked whole, off the loop, and its changed rows are then saved in steps:
 * 30,000 contracts in one entry held a shard's thread for so long that its followers elected another leader.
 */
final class Upload<T> {
    /** Orders wait while a shard applies a step, which for rows scattered over a full desk takes up to 0.1 ms each. */
    private static final int STEP_ROWS = 100;

    private final DeskEditor editor;
    private final HttpCall call;
    private final Function<List<T>, DeskChange> put;
    private final BiFunction<Desk, T, @Nullable T> rowIn;
    private final Desk before;

    /** @param confirmed stands for the rows that the desk already has, and goes with the first step */
    private record Plan<T>(int rows, List<T> changed, List<DeskChange> confirmed, List<Stage<T>> stages) {}

    private record Stage<T>(List<T> rows, List<Step<T>> steps) {}

    /** @param replaced what the desk is expected to have in the place of each row */
    private record Step<T>(List<T> rows, List<Optional<T>> replaced) {}

    /** @param rowIn the desk's row of the same name */
    Upload(
            DeskEditor editor,
            HttpCall call,
            Function<List<T>, DeskChange> put,
            BiFunction<Desk, T, @Nullable T> rowIn) {
        this.rowIn = rowIn;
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
                    Map<Boolean, List<T>> byHeld =
                            rows.stream().collect(Collectors.partitioningBy(row -> alreadyHas.test(before, row)));
                    List<T> changed = byHeld.getOrDefault(false, List.of());
                    List<T> same = byHeld.getOrDefault(true, List.of());
                    List<DeskChange> confirmed = same.isEmpty() && !changed.isEmpty()
                            ? List.of()
                            : List.of(DeskChange.Confirmed.of(put.apply(same)));
                    DeskBounds.check(before, put.apply(changed));
                    after(before, put.apply(changed));
                    return new Plan<>(rows.size(), changed, confirmed, stages(split.apply(changed)));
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

    /** A step grows until it holds all of the rows that are valid only together. */
    private List<Step<T>> steps(Desk start, List<T> changed) {
        List<Step<T>> steps = new ArrayList<>();
        Desk desk = start;
        int rows = STEP_ROWS;
        for (int from = 0; from < changed.size(); ) {
            int to = Math.min(from + rows, changed.size());
            Step<T> step = step(desk, List.copyOf(changed.subList(from, to)));
            try {
                desk = after(desk, put.apply(step.rows()));
                steps.add(step);
                from = to;
                rows = STEP_ROWS;
            } catch (Refusal e) {
                if (to == changed.size()) {
                    return List.of(step(start, changed));
                }
                rows *= 2;
            }
        }
        return steps;
    }

    private Step<T> step(Desk desk, List<T> rows) {
        return new Step<>(
                rows,
                rows.stream()
                        .map(row -> Optional.ofNullable(rowIn.apply(desk, row)))
                        .toList());
    }

    /** A row repeats the columns that the file leaves out, so it may replace only what it was worked out from. */
    private CompletableFuture<Desk> take(Step<T> step, Desk desk, List<DeskChange> with) {
        List<DeskChange> parts =
                Stream.concat(Stream.of(put.apply(step.rows())), with.stream()).toList();
        return step(desk, step.rows()).equals(step)
                ? editor.amend(call, desk, new DeskChange.Together(parts))
                : CompletableFuture.failedFuture(
                        new Problem(RefusalCode.UNAVAILABLE, "another change to one of its rows came first"));
    }

    private CompletableFuture<HttpAnswer> carryOut(Plan<T> plan, Function<List<T>, CompletableFuture<?>> check) {
        CompletableFuture<Desk> saved = plan.changed().isEmpty()
                ? editor.amend(call, before, new DeskChange.Together(plan.confirmed()))
                : CompletableFuture.completedFuture(before);
        List<DeskChange> unsaved = plan.confirmed();
        for (int index = 0; index < plan.stages().size(); index++) {
            Stage<T> stage = plan.stages().get(index);
            if (index > 0) {
                saved = then(saved, desk -> check.apply(stage.rows()).thenApply(checked -> desk));
            }
            for (Step<T> step : stage.steps()) {
                List<DeskChange> with = unsaved;
                saved = then(saved, desk -> take(step, desk, with));
                unsaved = List.of();
            }
        }
        return saved.thenApply(last -> HttpAnswer.ok(
                last,
                (out, desk) -> out.number("rows", plan.rows())
                        .number("changed", plan.changed().size())
                        .number("revision", desk.revision())));
    }

    private CompletableFuture<Desk> then(CompletableFuture<Desk> saved, Function<Desk, CompletableFuture<Desk>> next) {
        return saved.thenCompose(desk -> CompletableFuture.completedFuture(desk)
                .thenCompose(next)
                .exceptionally(failure -> {
                    Problem problem = Problem.of(failure);
                    throw desk.revision() == before.revision()
                            ? problem
                            : new Problem(
                                    RefusalCode.PARTLY_SAVED,
                                    "part of the file is saved, so send it again: " + problem.getMessage());
                }));
    }

    private static Desk after(Desk desk, DeskChange change) {
        desk.requireNoRevokedKey(change);
        return desk.after(new Revision(desk.revision() + 1, 0, "", 0, change));
    }
}
