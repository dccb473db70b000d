package io.crossvenue.core.desk;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Revisions that followed one another, as far as history still tells of them.
 *
 * @param unbroken whether none is missing, though some may be abridged
 */
record RevisionSpan(List<Revision> revisions, boolean unbroken) {
    /** The desk's revisions with higher numbers. The mark of a fork changes no position, and is left out. */
    static RevisionSpan after(int number, Desk desk) {
        List<Revision> all = desk.past().after(number);
        List<Revision> made = desk.forked() && !all.isEmpty() ? all.subList(0, all.size() - 1) : all;
        return new RevisionSpan(
                made, made.isEmpty() || made.get(made.size() - 1).number() == number + made.size());
    }

    RevisionSpan through(int number) {
        return new RevisionSpan(
                revisions.stream().filter(each -> each.number() <= number).toList(), unbroken);
    }

    <T extends DeskChange> Stream<T> each(Class<T> kind) {
        return revisions.stream().flatMap(revision -> DeskChanges.each(revision.change(), kind));
    }

    /** The names in the rows of this kind. */
    <R, T extends DeskChange & DeskChange.OfRows<R>> Set<String> names(Class<T> kind, Function<R, String> name) {
        return each(kind).flatMap(part -> part.rows().stream()).map(name).collect(Collectors.toSet());
    }

    /** Whether history has every row of the kind that this constructor makes. */
    <R> boolean tellsAll(Function<List<R>, DeskChange.OfRows<R>> kind) {
        String what = kind.apply(List.of()).what();
        return unbroken
                && each(DeskChange.Abridged.class).noneMatch(rows -> rows.what().equals(what));
    }
}
