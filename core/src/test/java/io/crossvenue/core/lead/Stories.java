package io.crossvenue.core.lead;

import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.settle.Ticket;
import io.crossvenue.core.settle.VenueReport;
import java.util.List;

/** Short ways to say what the routing stories keep saying. */
final class Stories {
    private Stories() {}

    static Terms terms(Side side, long size, int limit, TimeInForce timeInForce) {
        return new Terms(side, Outcome.YES, size, limit, timeInForce, 0);
    }

    static Terms on(String venue, Terms terms) {
        return terms.with(terms.options().withVenues(List.of(venue)));
    }

    /** Reports any of a venue's children, with a reason and no fills. */
    static void tell(ScriptedVenue venue, Ticket child, ChildState state, String reason) {
        venue.says(new VenueReport.Found(
                child.childId(), venue.now(), 0, venue.now(), state, 0, List.of(), VenueReport.Trouble.NONE, reason));
    }
}
