package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole copy changes at once what many revisions did in turn, as did an earlier release's repair. Positions depend on that
 * order: a contract is adjusted, then retires, then its name is freed, and only then may the name stand for another contract.
 */
public final class DeskSteps {
    /** An alert must fit one message. */
    private static final int NAMES_MAX = 200;

    private final List<Desk> steps = new ArrayList<>();
    private Desk desk;

    private DeskSteps(Desk before) {
        desk = before;
    }

    /**
     * Null unless a pick has dropped the earlier desk's copy, so that positions must first be taken back.
     *
     * @param news the revisions that the earlier desk lacks, as far as history has them
     */
    public static @Nullable DeskRewind rewind(Desk before, Desk next, List<Revision> news) {
        DeskRewind rewind = followFork(news) ? new DeskRewind(before, next) : null;
        return rewind != null && rewind.isNeeded() ? rewind : null;
    }

    /** The desks through which positions must pass from where a {@link #rewind} has left them. The last is {@code next}. */
    public static List<Desk> between(Desk before, Desk start, Desk next, List<Revision> news) {
        if (next.revision() == before.revision() + 1
                && news.stream().flatMap(DeskHistory::replacedBy).findAny().isEmpty()) {
            return List.of(next);
        }
        DeskSteps way = new DeskSteps(start);
        // A desk on a lost branch has seen the ends that an earlier release's repair repeats.
        if (followFork(news) || !next.past().hasReplaced(before.version())) {
            for (FreedContract.Ending ending :
                    FreedContract.endings(start, freed(start, next, span(before, next, news)))) {
                way.adjustWhileListed(ending.adjust().rows(), ending.retire().rows());
                way.correct(ending.retire().rows());
                way.take(ending.retire());
                way.take(ending.free());
            }
        }
        way.adjustWhileListed(
                next.adjustments().notIn(way.desk.adjustments()).stream()
                        .filter(adjustment -> next.contract(adjustment.contract()) == null)
                        .toList(),
                next.ends().retired());
        way.steps.add(next);
        return way.steps;
    }

    /** For an alert: where the books of a shard that copies this whole desk may differ from what its revisions would have made. */
    public static List<String> doubts(Desk before, Desk next) {
        if (before.revision() == 0) {
            return List.of();
        }
        List<String> doubts = new ArrayList<>();
        List<Revision> news = next.past().after(next.past().lastSharedWith(before.past()));
        DeskRewind rewind = rewind(before, next, news);
        if (rewind != null && !rewind.undoneIn().isEmpty()) {
            doubts.add("the dropped copy of the desk had undone adjustments in " + named(rewind.undoneIn(), true)
                    + ". They now count as the latest trades, so check the average costs there");
        }
        RevisionSpan span = span(before, next, news);
        boolean namesAll = span.tellsAll(DeskChange.FreeNames::new);
        if (!namesAll || !span.tellsAll(DeskChange.Resolve::new) || !span.tellsAll(DeskChange.Adjust::new)) {
            Desk start = rewind == null ? before : rewind.atFork(rewind.freedThrough(before.revision()));
            List<String> names = freed(start, next, span).stream()
                    .map(FreedContract::name)
                    .distinct()
                    .toList();
            if (!namesAll || !names.isEmpty()) {
                doubts.add("this shard missed the end of " + named(names, namesAll)
                        + ", and the desk's history may no longer have their last results and adjustments."
                        + " Size that no known result pays is kept. Check those positions");
            }
        }
        return doubts;
    }

    /** For an alert. */
    public static String named(Collection<String> names, boolean all) {
        return Stream.concat(
                        names.stream().limit(NAMES_MAX),
                        all && names.size() <= NAMES_MAX ? Stream.empty() : Stream.of("any contracts not named here"))
                .collect(Collectors.joining(", "));
    }

    private static boolean followFork(List<Revision> news) {
        return news.stream().anyMatch(DeskHistory::beginsOrEndsFork);
    }

    private static RevisionSpan span(Desk before, Desk next, List<Revision> news) {
        if (followFork(news)) {
            return RevisionSpan.after(next.past().lastSharedWith(before.past()), next);
        }
        List<Revision> newer =
                news.stream().filter(each -> each.number() > before.revision()).toList();
        return new RevisionSpan(newer, newer.size() == next.revision() - before.revision());
    }

    private static List<FreedContract> freed(Desk before, Desk next, RevisionSpan span) {
        return span.tellsAll(DeskChange.FreeNames::new)
                ? FreedContract.recalled(before, span)
                : FreedContract.inferred(before, next, span).toList();
    }

    /** @param ends tell the shards of the contracts that this desk never had */
    private void adjustWhileListed(List<Adjustment> adjustments, Collection<Retired> ends) {
        if (!adjustments.isEmpty()) {
            Map<String, @Nullable Integer> shards = new HashMap<>();
            ends.forEach(end -> shards.put(end.contract(), end.shard()));
            List<Contract> unknown = adjustments.stream()
                    .map(Adjustment::contract)
                    .distinct()
                    .filter(name -> !desk.knowsContract(name))
                    .map(name -> FreedContract.contractOrName(desk, name).onShard(shards.get(name)))
                    .toList();
            take(new DeskChange.Together(
                    List.of(new DeskChange.PutContracts(unknown), new DeskChange.Adjust(adjustments))));
        }
    }

    /** Takes the results that were given after these had retired. */
    private void correct(List<Retired> ends) {
        List<DeskChange> missed = new ArrayList<>();
        for (Retired end : ends) {
            Retired known = desk.ends().retired(end.contract());
            if (known != null) {
                end.results()
                        .history()
                        .filter(word -> word.atMicros()
                                > Math.max(known.atMicros(), known.results().lastMicros()))
                        .forEach(word -> missed.add(new DeskChange.CorrectResult(word)));
            }
        }
        if (!missed.isEmpty()) {
            take(new DeskChange.Together(missed));
        }
    }

    private void take(DeskChange change) {
        desk = desk.recalling(change, 0);
        steps.add(desk);
    }
}
