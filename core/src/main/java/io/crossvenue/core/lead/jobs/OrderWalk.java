package io.crossvenue.core.lead.jobs;

import java.util.List;
import java.util.NavigableSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the members of some sorted sets as a sliced job, one set after another. The sets may change between steps. */
public final class OrderWalk<T> {
    private final Consumer<BooleanSupplier> jobs;
    private final List<Members<T>> sets;
    private final Predicate<T> visit;
    private int set;
    private @Nullable T last;
    private boolean walking;
    private boolean again;

    /** A sorted set. */
    public interface Members<T> {
        /** The first member for null, and null after the last. */
        @Nullable
        T after(@Nullable T member);

        static <T> Members<T> of(NavigableSet<T> set) {
            return member -> member != null ? set.higher(member) : set.isEmpty() ? null : set.first();
        }
    }

    /** A visit returns false to skip the rest of its set. */
    public OrderWalk(Consumer<BooleanSupplier> jobs, List<Members<T>> sets, Predicate<T> visit) {
        this.jobs = jobs;
        this.sets = sets;
        this.visit = visit;
    }

    /** Every member is visited after this call. A walk under way ends first, so that repeated calls starve nobody. */
    public void start() {
        if (walking) {
            again = true;
        } else {
            restart();
        }
    }

    /** Goes back to the first member, wherever the walk has got to. */
    public void restart() {
        set = 0;
        last = null;
        again = false;
        if (!walking) {
            walking = true;
            jobs.accept(this::step);
        }
    }

    public boolean isUnderWay() {
        return walking;
    }

    private boolean step() {
        for (; set < sets.size(); set++, last = null) {
            T next = sets.get(set).after(last);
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
