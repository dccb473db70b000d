package io.crossvenue.venue.child;

import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Reply.State;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** What has become of a child since it reached the engine, and when, on the venue's clock. */
public final class ChildHistory {
    private static final List<State> STATES = List.of(State.values());
    private static final int FILL_BYTES = 4 * Long.BYTES + Short.BYTES + 1;

    private final List<VenueFill> fills = new ArrayList<>(2);
    private long size;
    private long enteredMicros;
    private long endedMicros;
    private long filled;
    private State state = State.WORKING;
    private boolean cancelledOnRequest;

    ChildHistory(long size) {
        this.size = size;
    }

    public void enter(long atMicros) {
        enteredMicros = atMicros;
    }

    public void reduceTo(long smaller) {
        size = smaller;
    }

    public void add(VenueFill fill) {
        fills.add(fill);
        filled += fill.size();
    }

    public void end(State last, Reason reason, long atMicros) {
        cancelledOnRequest = reason == Reason.REQUESTED;
        state = last;
        endedMicros = atMicros;
    }

    public long size() {
        return size;
    }

    public long filled() {
        return filled;
    }

    public long left() {
        return size - filled;
    }

    public State state() {
        return state;
    }

    public State stateAsOf(long micros) {
        if (micros < enteredMicros) {
            return State.NOT_FOUND;
        }
        return micros < endedMicros ? State.WORKING : state;
    }

    /** A status tells only whether the desk's own request ended the child. */
    public Reason reasonAsOf(long micros) {
        return cancelledOnRequest && micros >= endedMicros ? Reason.REQUESTED : Reason.NONE;
    }

    public List<VenueFill> fillsAsOf(long micros) {
        return fills.stream().filter(fill -> fill.atMicros() <= micros).toList();
    }

    public long enteredMicros() {
        return enteredMicros;
    }

    public long endedMicros() {
        return endedMicros;
    }

    int packedBytes() {
        return 3 * Long.BYTES + 2 + fills.size() * FILL_BYTES;
    }

    void pack(ByteBuffer out) {
        out.putLong(size).putLong(enteredMicros).putLong(endedMicros).put((byte) STATES.indexOf(state));
        out.put((byte) (cancelledOnRequest ? 1 : 0));
        for (VenueFill fill : fills) {
            out.putLong(fill.number()).putLong(fill.atMicros()).putShort((short) fill.price());
            out.putLong(fill.size()).putLong(fill.feeMicros()).put((byte) (fill.maker() ? 1 : 0));
        }
    }

    static ChildHistory unpack(ByteBuffer in) {
        ChildHistory history = new ChildHistory(in.getLong());
        history.enter(in.getLong());
        long endedMicros = in.getLong();
        history.end(STATES.get(in.get()), in.get() == 1 ? Reason.REQUESTED : Reason.NONE, endedMicros);
        while (in.hasRemaining()) {
            history.add(new VenueFill(
                    in.getLong(), in.getLong(), in.getShort(), in.getLong(), in.getLong(), in.get() == 1));
        }
        return history;
    }
}
