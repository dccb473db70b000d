package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Sliced jobs that wait while many of the orders that they have set going are unfinished. A step is cheap. The work is
 * in what follows it: the commands, the cancel, the venue's report and the notice, which no slice's budget sees.
 */
public final class PacedJobs {
    private static final long OUT_OF_TURN_FACTOR = 4;

    private final Time time;
    private final Consumer<BooleanSupplier> slices;
    private final LongConsumer attend;
    private final int unfinishedMax;
    private final long patienceNs;
    private final Deque<BooleanSupplier> jobs = new ArrayDeque<>();
    /** By order number, oldest first. */
    private final Map<Long, Unfinished> unfinished = new LinkedHashMap<>();

    private Time.Alarm resumption = Time.Alarm.NONE;
    private State state = State.IDLE;

    private enum State {
        IDLE,
        WORKING,
        /** For an order to finish, or to have had its time. */
        WAITING
    }

    private static final class Unfinished {
        final long sinceNs;
        /** False while the order has only been looked at. */
        boolean acted;

        Unfinished(long sinceNs) {
            this.sinceNs = sinceNs;
        }
    }

    /** An order stops counting after {@code patienceNs}, so a slow venue can slow the jobs only so much. */
    PacedJobs(Time time, Consumer<BooleanSupplier> slices, LongConsumer attend, int unfinishedMax, long patienceNs) {
        this.time = time;
        this.slices = slices;
        this.attend = attend;
        this.unfinishedMax = unfinishedMax;
        this.patienceNs = patienceNs;
    }

    /** Calls the step until it returns false. Jobs take turns. */
    public void run(BooleanSupplier step) {
        jobs.add(step);
        if (state == State.IDLE) {
            resume();
        }
    }

    /** For a step: has the order decided for, and counts it until whatever comes of that is over. */
    public void attend(long order) {
        count(order);
        attend.accept(order);
    }

    /** For a step that has itself done something to the order. */
    public void actedOn(long order) {
        count(order).acted = true;
    }

    /** Whether a caller that cannot wait for its turn may set one more order going. It may run a little ahead of the jobs. */
    public boolean hasRoomOutOfTurn() {
        return waitForRoomNs(OUT_OF_TURN_FACTOR * unfinishedMax) == 0;
    }

    boolean counts(long order) {
        return !unfinished.isEmpty() && unfinished.containsKey(order);
    }

    /**
     * @param wasAtRest whether the order waited for no venue before the decision. If it did, a mere look is not the cause.
     * @param underWay whether the order now waits for a venue's answer
     */
    void decided(long order, boolean wasAtRest, boolean underWay) {
        Unfinished known = unfinished.get(order);
        if (known == null) {
            return;
        }
        known.acted |= wasAtRest;
        if (!known.acted || !underWay) {
            release(order);
        }
    }

    /** The order holds up the jobs no longer. */
    void release(long order) {
        unfinished.remove(order);
        if (state == State.WAITING && unfinished.size() <= unfinishedMax / 2) {
            // By a timer, so that the thread reads its sockets first.
            state = State.WORKING;
            resumeAfter(0);
        }
    }

    private Unfinished count(long order) {
        return unfinished.computeIfAbsent(order, first -> new Unfinished(time.nowNs()));
    }

    private void resume() {
        state = State.WORKING;
        slices.accept(this::step);
    }

    private void resumeAfter(long delayNs) {
        resumption.cancel();
        resumption = time.after(delayNs, this::resume);
    }

    private boolean step() {
        long waitNs = waitForRoomNs(unfinishedMax);
        if (waitNs > 0) {
            state = State.WAITING;
            resumeAfter(Math.max(waitNs, Time.MILLIS));
            return false;
        }
        BooleanSupplier job = jobs.remove();
        if (job.getAsBoolean()) {
            jobs.add(job);
        }
        state = jobs.isEmpty() ? State.IDLE : State.WORKING;
        return state == State.WORKING;
    }

    private long waitForRoomNs(long most) {
        while (unfinished.size() >= most) {
            Iterator<Unfinished> oldest = unfinished.values().iterator();
            long leftNs = oldest.next().sinceNs + patienceNs - time.nowNs();
            if (leftNs > 0) {
                return leftNs;
            }
            oldest.remove();
        }
        return 0;
    }
}
