package io.crossvenue.router.venues;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.venue.VenueReport;
import org.jspecify.annotations.Nullable;

/** For a session that only lists or cancels. Reports are left for the next leader, which asks about every open child. */
final class NoLedger implements Gateway.Listener {
    @Override
    public @Nullable Child report(String venue, VenueReport.Found report, int queries) {
        return null;
    }

    @Override
    public void logCancel(long order, String venue, String childId, Runnable send) {
        throw new IllegalStateException("such a session watches no child");
    }

    @Override
    public void logReduction(long order, String childId, long size, Runnable send) {}

    @Override
    public boolean reduced(long order, String childId, long size) {
        return false;
    }

    @Override
    public void unacknowledged(long order, String childId) {}

    @Override
    public void waitChanged(long order) {}

    @Override
    public void absent(long order, String childId, int queries) {}

    @Override
    public void untrustworthy(String venue, String childId, String how) {}

    @Override
    public void alert(String venue, String text) {}

    @Override
    public void count(RoutingEvent event) {}
}
