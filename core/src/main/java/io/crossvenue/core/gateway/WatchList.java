package io.crossvenue.core.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Watches in the order that they were added. Each is on one list at most, and a whole list moves in one step. */
final class WatchList {
    private final Link ends = new Link();

    /** A place on a list. On none, it is its own neighbour. */
    static class Link {
        private Link before = this;
        private Link after = this;

        final void unlink() {
            before.after = after;
            after.before = before;
            before = this;
            after = this;
        }
    }

    /** Takes it off the list that it was on, which may be this one. */
    void add(ChildWatch watch) {
        watch.unlink();
        append(watch, watch);
    }

    /** Leaves the other list empty. */
    void addAll(WatchList other) {
        if (other.first() != null) {
            Link first = other.ends.after;
            Link last = other.ends.before;
            other.ends.unlink();
            append(first, last);
        }
    }

    @Nullable
    ChildWatch first() {
        return ends.after instanceof ChildWatch watch ? watch : null;
    }

    boolean anyMatch(Predicate<ChildWatch> test) {
        for (Link at = ends.after; at instanceof ChildWatch watch; at = at.after) {
            if (test.test(watch)) {
                return true;
            }
        }
        return false;
    }

    /** The first ones, up to that many. */
    List<ChildWatch> copy(int most) {
        List<ChildWatch> all = new ArrayList<>();
        for (Link at = ends.after; all.size() < most && at instanceof ChildWatch watch; at = at.after) {
            all.add(watch);
        }
        return all;
    }

    private void append(Link first, Link last) {
        first.before = ends.before;
        last.after = ends;
        ends.before.after = first;
        ends.before = last;
    }
}
