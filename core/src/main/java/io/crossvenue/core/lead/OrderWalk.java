package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the members of some sorted sets as a sliced job, one set after another. The sets may change between steps. */
final class OrderWalk<T> {
    private final Time time;
    private final List<? extends NavigableSet<T>> sets;
    private final Predicate<T> visit;
    private int set;
    private @Nullable T last;
    private boolean walking;
    private boolean again;

    /** A visit returns false to skip the rest of its set. */
    OrderWalk(Time time, List<? extends NavigableSet<T>> sets, Predicate<T> visit) {
        this.time = time;
        this.sets = sets;
        this.visit = visit;
    }

    /** Every member is visited after this call. A walk under way ends first, so that repeated calls starve nobody. */
    void start() {
        if (walking) {
            again = true;
        } else {
            restart();
        }
    }

    /** Goes back to the first member, wherever the walk has got to. */
    void restart() {
        set = 0;
        last = null;
        again = false;
        if (!walking) {
            walking = true;
            time.inSlices(this::step);
        }
    }

    boolean isUnderWay() {
        return walking;
    }

    private boolean step() {
        for (; set < sets.size(); set++, last = null) {
            NavigableSet<T> members = sets.get(set);
            T next = last != null ? members.higher(last) : members.isEmpty() ? null : members.first();
            last = next;
            if (next != null && visit.test(next)) {
                return true;
            }
        }
        walking = again;
        again = false;
        set = 0;
        return walking;
    }
}
