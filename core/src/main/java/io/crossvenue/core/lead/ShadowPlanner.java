package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.LeaderListener;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Plans real orders against a follower's real books and discards the plans, so that the planner is compiled before a takeover. */
public final class ShadowPlanner {
    private final Leader leader;

    public ShadowPlanner(Ledger committed, Market market, int shards, Time clocks, Tactics tactics) {
        Inert inert = new Inert(clocks);
        leader = new Leader(committed, market, shards, 1, inert, tactics, inert);
        committed.desk().venues().forEach(venue -> leader.gateway(venue.name()).connected(inert, clocks.wallMicros()));
    }

    public void plan(Command.Submit submit) {
        try {
            leader.quote(submit.key().trader(), submit.key().contract(), submit.terms());
        } catch (Refusal ignored) {
            // The real leader has answered the order.
        }
    }

    /** No timer fires, no job runs, and nothing is sent or logged. */
    private record Inert(Time clocks) implements Time, LeaderListener, VenueConnection {
        @Override
        public long nowNs() {
            return clocks.nowNs();
        }

        @Override
        public long wallMicros() {
            return clocks.wallMicros();
        }

        @Override
        public Alarm after(long delayNs, Runnable task) {
            return Alarm.NONE;
        }

        @Override
        public void inSlices(BooleanSupplier step) {}

        @Override
        public void entryWanted() {}

        @Override
        public void count(RoutingEvent event) {}

        @Override
        public boolean mayGrow(Order order) {
            return true;
        }

        @Override
        public void whenCommitted(Runnable task) {}

        @Override
        public void findArchived(
                long order, String venue, VenueReport.Found report, BiConsumer<@Nullable Order, Long> then) {}

        @Override
        public Guarantees guarantees() {
            return Guarantees.ALL;
        }

        @Override
        public void place(VenueOrder child) {}

        @Override
        public void cancel(String childId, String symbol, Side side) {}

        @Override
        public void query(VenueOrder child, long queryId, long afterSize) {}

        @Override
        public void list(String requestId, long sinceMicros, String cursor) {}

        @Override
        public void corrections(String requestId, String cursor) {}
    }
}
