package io.crossvenue.core.lead;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;

/** Short ways to say what the routing stories keep saying. */
final class TestOrders {
    private TestOrders() {}

    static Terms terms(Side side, long size, int limit, TimeInForce timeInForce) {
        return new Terms(side, Outcome.YES, Sizes.of(size), limit, timeInForce, 0);
    }

    static Terms on(String venue, Terms terms) {
        return terms.with(terms.options().withVenues(List.of(venue)));
    }

    /** Reports any of a venue's children, with a reason and no fills. */
    static void tell(ScriptedVenue venue, VenueOrder child, ChildState state, String reason) {
        venue.says(new VenueReport.Found(
                child.childId(), venue.now(), 0, venue.now(), state, 0, List.of(), VenueReport.Trouble.NONE, reason));
    }
}
