package io.crossvenue.core.venue;

import io.crossvenue.core.StorableText;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import java.util.List;
import java.util.Objects;

/** What a venue says of a child, with its own prices and on its own clock. */
public sealed interface VenueReport {
    String childId();

    long atMicros();

    /**
     * The child's state and cumulative size, with any of its fills.
     *
     * @param queryId 0 unless this answers a query
     * @param asOfMicros when it held
     * @param filled the cumulative size. It may be 0 if the child is working and the venue gives none, since fills are
     *     also added up by their ids. With a state that has ended it must be the total, because the rest is then free.
     */
    record Found(
            String childId,
            long atMicros,
            long queryId,
            long asOfMicros,
            ChildState state,
            long filled,
            List<Execution> executions,
            Trouble trouble,
            String reason)
            implements VenueReport {
        /** The reason of a child that was cancelled because the desk asked. */
        public static final String REQUESTED = "requested";

        /** The reason of a child that was rejected because the account's cash cannot cover it. */
        public static final String NO_FUNDS = "no-funds";

        /**
         * The reason of a resting child that was cancelled, if nothing proves who did it. Its order ends too, even if the
         * router had asked, since a person may have been first and wanted that size gone.
         */
        public static final String UNEXPLAINED = "unexplained";

        /** The same, for a child that the venue's times suggest never rested. Unless it is known to have, it is no sign of a pull. */
        public static final String UNEXPLAINED_AT_ONCE = "unexplained-at-once";

        public static boolean isUnexplained(String reason) {
            return reason.equals(UNEXPLAINED) || reason.equals(UNEXPLAINED_AT_ONCE);
        }

        /** A part that is missing fails in the adapter that left it out, and so ends only its session. */
        public Found {
            Objects.requireNonNull(state, "state");
            executions.forEach(each -> Objects.requireNonNull(each.execId(), "an execution's id"));
            childId = StorableText.of(childId);
            reason = StorableText.of(Objects.requireNonNullElse(reason, ""));
        }

        public Found with(long cumulative, List<Execution> others) {
            return new Found(
                    childId, atMicros, queryId, asOfMicros, state, cumulative, List.copyOf(others), trouble, reason);
        }

        public boolean tellsOfTrade() {
            return filled > 0 || !executions.isEmpty();
        }

        public boolean cancelledOnRequest() {
            return state == ChildState.CANCELLED && reason.equals(REQUESTED);
        }
    }

    /** The child can never fill more than this in all. If that is less than a {@link VenueConnection#reduce} asked for, somebody else did it, and its order ends. */
    record Reduced(String childId, long atMicros, long size) implements VenueReport {}

    /**
     * An answer that the venue did not have the child.
     *
     * @param fenced the answer holds for a time after the venue had confirmed that the child's fence is closed. That frees
     *     nothing, but an operator sees it.
     */
    record NotFound(String childId, long atMicros, long queryId, long asOfMicros, boolean fenced)
            implements VenueReport {
        public NotFound(String childId, long atMicros, long queryId, long asOfMicros) {
            this(childId, atMicros, queryId, asOfMicros, false);
        }
    }

    /** The child is overdue, and its fence is still open. The router answers with {@link VenueConnection#closeFence}. */
    record Overdue(String childId, long atMicros, String fence) implements VenueReport {}

    /** A refused cancel or query, or a reject that is not known to be final. It proves nothing. */
    record Unclear(String childId, long atMicros, About about, Trouble trouble) implements VenueReport {}

    /** Which request an unclear reply was to. */
    enum About {
        ORDER,
        CANCEL,
        QUERY
    }

    /** What a reply says of the venue as a whole. */
    enum Trouble {
        NONE,
        RATE_LIMIT,
        HALTED
    }
}
