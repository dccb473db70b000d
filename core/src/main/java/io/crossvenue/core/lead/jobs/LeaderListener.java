package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.venue.VenueReport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Hears from a leader. */
public interface LeaderListener {
    /** {@code Leader.nextEntries} should be called once the input at hand has been handled. */
    void entryWanted();

    void count(RoutingEvent event);

    /** Whether there is memory for more fills and children of an order that has very many. */
    boolean mayGrow(Order order);

    /** The next entry cancels something, so it must not wait for others to share it. */
    default void hurry() {}

    /** Whether the order's lease must be renewed before it sends another child. */
    default boolean awaitsRenewal(Order order) {
        return false;
    }

    /** No child is sent while the ledger may lack a kill that was saved elsewhere. */
    default boolean deskCaughtUp() {
        return true;
    }

    /** For how long this router has heard every other without a break; 0 if it does not hear them all now. */
    default long allRoutersInTouchForNs() {
        return 0;
    }

    /** Asked once, by each new leader or standby. */
    default LeaderFailures failures() {
        return new LeaderFailures();
    }

    /** The planner has thrown. If this returns, the order is stopped and the leader carries on. */
    default void planFailed(Order order, RuntimeException failure) {
        throw failure;
    }

    /** Runs what the leader does when a book calls it, so that a throw is known as the leader's. */
    default void guard(Runnable work) {
        work.run();
    }

    /** Runs the task once all that has been proposed is committed, and a majority has shown that we still lead. */
    void whenCommitted(Runnable task);

    /**
     * Reads the archive for the order that a report is about. It gives that order or null, and the archive's position,
     * which has reached all that has been evicted. It gives nothing if the archive cannot be read now.
     */
    void findArchived(long order, String venue, VenueReport.Found report, BiConsumer<@Nullable Order, Long> then);
}
