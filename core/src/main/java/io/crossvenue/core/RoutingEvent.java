package io.crossvenue.core;

/** Plans, and the branches that healthy trading seldom takes. They are counted, for metrics and for the simulator's coverage. */
public enum RoutingEvent {
    INTENT_ABANDONED,
    INTENT_INHERITED,
    SUCCESSORS_CHILD_HEARD_OF,
    CHILD_FOUND_BY_QUERY,
    NOT_FOUND_FINAL,
    NOT_FOUND_INCONCLUSIVE,
    CANCEL_REFUSED,
    CANCEL_REPEATED,
    OUTCOME_VAGUE,
    RATE_LIMITED,
    END_BEFORE_FILLS,
    FILL_SUSPECTED_FROM_FEED,
    CHANGE_FOUND_BY_LIST,
    ORDER_PLANNED,
    ORDER_UNANSWERED,
    ORDER_WAITED_FOR_VENUE,
    RESTING_CHILD_MOVED,
    STEPPED_ASIDE,
    CHILD_REDUCED,
    REDUCTION_GIVEN_UP,
    ORDER_TRIMMED,
    VENUE_CONTRADICTED_ITSELF,
    /** A bug in the planner, which the ledger kept from the venues. */
    INTENT_REFUSED
}
