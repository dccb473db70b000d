package io.crossvenue.core.correction;

import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import java.util.List;

/** What a venue says of one child. */
public interface ChildReport {
    String childId();

    ChildState state();

    /** Cumulative, busted fills included. */
    long filled();

    List<Execution> executions();
}
