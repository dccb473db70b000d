package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Decides when one venue's quiet children are asked about. A fill can be lost with no sign of it, so each has its turn,
 * slowly. After a logon they are all unconfirmed, and those that the venue's list does not confirm are asked about.
 * Nothing here costs a timer for each child, or goes through them in one turn.
 */
final class RestingChildren {
    private static final long SWEEP_EVERY_NS = 200 * Time.MILLIS;
    private static final long SWEEP_AGE_NS = 2_000 * Time.MILLIS;

    /** So few are asked about at once, since a list would save next to nothing. */
    private static final int FEW = 2;

    /** A list that brings no page for this long is no longer waited for. */
    private static final long LIST_STALLED_NS = 500 * Time.MILLIS;

    /** After a restart pages are slow because the leader is, and a query for every child would slow them further. */
    private static final long URGENT_LIST_STALLED_NS = 3_000 * Time.MILLIS;

    private final Time time;
    private final Consumer<ChildWatch> ask;
    private final ObjLongConsumer<ChildWatch> stuckSince;

    /** Least recently heard of first. */
    private final WatchList inTurn = new WatchList();

    private final WatchList unconfirmed = new WatchList();
    private Time.Alarm alarm = Time.Alarm.NONE;
    private Time.Alarm sweep = Time.Alarm.NONE;
    private State state = State.IDLE;

    private enum State {
        /** No child or logon has come yet. */
        IDLE,
        LOGGED_OUT,
        STUCK,
        LISTING,
        ASKING
    }

    RestingChildren(Time time, Consumer<ChildWatch> ask, ObjLongConsumer<ChildWatch> stuckSince) {
        this.time = time;
        this.ask = ask;
        this.stuckSince = stuckSince;
    }

    /** The venue has just told of it, on this connection. */
    void confirmed(ChildWatch watch) {
        inTurn.add(watch);
    }

    /** Only while there is no connection. */
    void inherited(WatchList watches) {
        inTurn.addAll(watches);
        if (state != State.LOGGED_OUT) {
            disconnected();
        }
    }

    /** They count as waiting only if the next logon is long in coming. */
    void disconnected() {
        enter(State.LOGGED_OUT);
        sweep.cancel();
        inTurn.addAll(unconfirmed);
        long sinceNs = time.nowNs();
        alarm = time.after(
                Gateway.STUCK_NS,
                () -> drain(State.STUCK, inTurn, unconfirmed, watch -> stuckSince.accept(watch, sinceNs)));
    }

    /** Returns whether they wait for a list. */
    boolean connected(boolean venueLists) {
        unconfirmed.addAll(inTurn);
        sweep.cancel();
        sweep = time.after(SWEEP_EVERY_NS, this::sweep);
        enter(State.LISTING);
        if (venueLists && unconfirmed.copy(FEW + 1).size() > FEW) {
            listGoesOn(false);
        } else {
            listEnded();
        }
        return state == State.LISTING;
    }

    boolean moreThan(int count) {
        return inTurn.copy(count + 1).size() + unconfirmed.copy(count + 1).size() > count;
    }

    boolean allConfirmed() {
        return unconfirmed.first() == null;
    }

    void listGoesOn(boolean urgent) {
        if (state == State.LISTING) {
            alarm.cancel();
            alarm = time.after(urgent ? URGENT_LIST_STALLED_NS : LIST_STALLED_NS, this::listEnded);
        }
    }

    /** Stops waiting for the list if no more than so many are unconfirmed. */
    void askIfAtMost(int count) {
        if (unconfirmed.copy(count + 1).size() <= count) {
            listEnded();
        }
    }

    /** Safety rule 4: to be missing from a list proves nothing, so it only earns a query. */
    void listEnded() {
        if (state == State.LISTING) {
            drain(State.ASKING, unconfirmed, inTurn, ask);
        }
    }

    private void drain(State during, WatchList from, WatchList to, Consumer<ChildWatch> each) {
        enter(during);
        time.inSlices(() -> {
            ChildWatch watch = state == during ? from.first() : null;
            if (watch != null) {
                to.add(watch);
                each.accept(watch);
            }
            return watch != null;
        });
    }

    private void enter(State next) {
        state = next;
        alarm.cancel();
    }

    private void sweep() {
        ChildWatch oldest = inTurn.first();
        if (oldest != null && time.nowNs() - Math.max(oldest.heardNs, oldest.listedNs) > SWEEP_AGE_NS) {
            ask.accept(oldest);
        }
        sweep = time.after(SWEEP_EVERY_NS, this::sweep);
    }
}
