package io.crossvenue.core.gateway;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueReport;

/** An inquiry that no order waits for. It says when to ask and what an answer proves, and {@link SideInquiries} does the rest. */
abstract class SideInquiry extends Inquiry {
    SideInquiry(Terms terms, Child child) {
        super(terms, child, "");
    }

    /** Called before each query. If it says no, it has {@linkplain SideInquiries#close closed} itself. */
    abstract boolean goesOn();

    /** Whether a cancel goes ahead of each query. */
    abstract boolean cancels();

    /** From this query to the next. */
    abstract long delayNs();

    abstract void heard(VenueReport report);

    /** Whether its child must be cancelled, and the venue has yet to say that it does not have it live. */
    boolean mayRest() {
        return false;
    }

    void connected() {}
}
