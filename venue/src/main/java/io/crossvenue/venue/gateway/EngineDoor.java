package io.crossvenue.venue.gateway;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What happens to a request between its protocol and the engine: a stall, and the faults of orders. */
public final class EngineDoor {
    private final Context context;
    private final Engine engine;
    private final Recorder recorder;

    /** Only what had been read before the stall began. */
    private final Deque<Runnable> held = new ArrayDeque<>();

    private boolean stalled;

    /** Whoever has sent a child. */
    public interface Sender {
        /** The protocol's own reason to reject the child at the moment that it reaches the engine, if it has one. */
        default Reason objection() {
            return Reason.NONE;
        }

        /** After a vague reject, this is called again with the truth. */
        void hear(List<EngineReport> reports);

        default void entered() {}

        /** Whether its protocol has no way to tell of a clear reject after a vague one. */
        default boolean hearsOneReject() {
            return false;
        }
    }

    public EngineDoor(Context context, Engine engine, Recorder recorder) {
        this.context = context;
        this.engine = engine;
        this.recorder = recorder;
    }

    public boolean stalled() {
        return stalled;
    }

    public void stall(boolean now) {
        stalled = now;
        while (!stalled && !held.isEmpty()) {
            context.clock().atOneInstant(held.remove());
        }
    }

    /** Every request passes here, and takes effect at one instant. */
    public void unlessStalled(Runnable task) {
        if (stalled) {
            held.add(task);
        } else {
            context.clock().atOneInstant(task);
        }
    }

    /** Takes a new child. It is {@code admitted} if it is within the message limit. */
    public void arrive(VenueChild child, boolean admitted, Sender sender) {
        if (!admitted) {
            sender.hear(List.of(engine.reject(child, Reason.RATE_LIMIT)));
        } else if (context.strikes(Fault.LOST_ORDER)) {
            engine.lose(child);
        } else if (!context.ordered() && context.strikes(Fault.LATE_ORDER)) {
            context.late(() -> unlessStalled(() -> reachEngine(child, sender)));
        } else {
            reachEngine(child, sender);
        }
    }

    private void reachEngine(VenueChild child, Sender sender) {
        Reason objection = context.strikes(Fault.REJECT) ? Reason.REFUSED : sender.objection();
        if (objection != Reason.NONE) {
            sender.hear(List.of(engine.reject(child, objection)));
        } else if (!context.strikes(Fault.VAGUE_REJECT)) {
            sender.hear(enter(child));
        } else if (context.uniform() < 0.5) {
            sender.hear(List.of(engine.reject(child, Reason.UNAVAILABLE)));
        } else {
            EngineReport vague = engine.report(child, Reply.State.REJECTED, null, Reason.UNAVAILABLE);
            List<EngineReport> truth = enter(child);
            if (sender.hearsOneReject() && child.history().state() == Reply.State.REJECTED) {
                recorder.withheld(child.id());
            }
            sender.hear(List.of(vague));
            context.late(() -> sender.hear(truth));
        }
        sender.entered();
    }

    private List<EngineReport> enter(VenueChild child) {
        return engine.enter(child, context.strikes(Fault.PARTIAL_FILL) ? context.uniform() : 1);
    }
}
