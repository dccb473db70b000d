package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.function.Consumer;

/** Gives a {@link LeaderDryRun} a fixed answer to each request. */
record EchoConnection(Time time, Consumer<VenueReport> gateway) implements VenueConnection {
    /** A larger immediate child fills only half, so that its order is routed again. */
    private static final long WHOLE_FILL_MAX = 150;

    @Override
    public Guarantees guarantees() {
        return Guarantees.NONE;
    }

    @Override
    public void place(VenueOrder child) {
        query(child, 0, 0);
    }

    @Override
    public void query(VenueOrder child, long queryId, long afterSize) {
        if (child.immediate()) {
            long filled = child.size() > WHOLE_FILL_MAX ? child.size() / 2 : child.size();
            ChildState end = filled == child.size() ? ChildState.FILLED : ChildState.CANCELLED;
            answer(child.childId(), queryId, end, List.of(new Execution("e", child.price(), filled, 0)));
        } else {
            answer(child.childId(), queryId, ChildState.WORKING, List.of());
        }
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        answer(childId, 0, ChildState.CANCELLED, List.of());
    }

    @Override
    public void list(String requestId, long sinceMicros, long cursor) {}

    @Override
    public void corrections(String requestId, long cursor) {}

    private void answer(String childId, long queryId, ChildState state, List<Execution> fills) {
        long at = time.wallMicros();
        long filled = fills.stream().mapToLong(Execution::size).sum();
        time.after(
                0,
                () -> gateway.accept(new VenueReport.Found(
                        childId, at, queryId, at, state, filled, fills, VenueReport.Trouble.NONE, "")));
    }
}
