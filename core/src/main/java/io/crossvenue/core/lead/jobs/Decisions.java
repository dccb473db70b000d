package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Order;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The orders that something has happened to, in turn for a decision, and the pace at which large jobs add to them. */
public final class Decisions {
    /** In one turn, so that Raft's heartbeats and new orders get theirs. */
    public static final int PER_TURN = 250;

    private static final long ENDINGS_SLICE_NS = 2 * Time.MILLIS;

    /** Bounds a slice where the clock cannot: in the simulator, work takes no time. */
    private static final int ENDINGS_SLICE_STEPS = 1_000;

    private static final long PATIENCE_NS = 25 * Time.MILLIS;

    private static final long MOVING_PATIENCE_NS = 100 * Time.MILLIS;

    /**
     * Kill switches and expiries. They have a pace of their own, so that no other job holds them up. An order that waits can
     * still fill, so they wait for a venue's answers only if it is short of messages. Otherwise the commits set their pace,
     * and those slow down as the thread fills.
     */
    public final PacedJobs endings;
    /** Ends expired orders that need no cancel in a hurry. Each counts until its end is committed. */
    public final PacedJobs closings;

    /** Looks at orders that rest nowhere, and at all after a change of the desk, a halt or a broken feed. */
    public final PacedJobs sweeps;
    /** Offers size to orders that wait for it. Each may bring a cancel, a child for each venue and a new resting one. */
    public final PacedJobs reviews;

    private final Proposals proposals;
    private final HeldTime time;
    private final LeaderListener listener;
    private final Set<Long> undecided = new LinkedHashSet<>();

    // Those of them that would otherwise wait behind more than a turn's decisions, and should not.
    private final Set<Long> killedOrExpired = new LinkedHashSet<>();
    private final Set<Long> stopped = new LinkedHashSet<>();
    private final Set<Long> immediate = new LinkedHashSet<>();
    /** They take turns, so that a flood in one starves no other. */
    private final List<Set<Long>> queues = List.of(killedOrExpired, stopped, immediate, undecided);

    private int lastQueue;
    private boolean resuming;

    /** Makes the decisions whose turn has come. Orders are given by number. */
    public interface Decider {
        void decide(long order);

        boolean underWay(long order);

        boolean cancelledWithRoomToSpare(long order);
    }

    public Decisions(Proposals proposals, HeldTime time, int unfinishedMax, LeaderListener listener) {
        this.proposals = proposals;
        this.time = time;
        this.listener = listener;
        endings = new PacedJobs(time, this::inOwnSlices, this::attend, unfinishedMax, PATIENCE_NS);
        closings = new PacedJobs(time, time::inSlices, this::attend, unfinishedMax / 2, MOVING_PATIENCE_NS);
        sweeps = new PacedJobs(time, time::inSlices, this::attend, unfinishedMax, PATIENCE_NS);
        reviews = new PacedJobs(time, time::inSlices, this::attend, unfinishedMax / 2, MOVING_PATIENCE_NS);
    }

    public void attend(long order) {
        undecided.add(order);
        Order late = undecided.size() > PER_TURN ? proposals.ledger().orders().byNumber(order) : null;
        if (late != null && endings.counts(order)) {
            killedOrExpired.add(order);
        } else if (late != null && late.terms().immediate()) {
            immediate.add(order);
        } else if (late != null && late.stop() != null && !late.isFinal()) {
            stopped.add(order);
        }
        listener.entryWanted();
    }

    /** See {@link LeaderListener#guard}. */
    public void guard(Runnable work) {
        listener.guard(work);
    }

    public void whenCommitted(Runnable task) {
        listener.whenCommitted(task);
    }

    /** The order has just been decided for, so the changes that came of that need no further look. */
    public void made(long order) {
        for (int i = 0; i < queues.size(); i++) {
            if (!queues.get(i).isEmpty()) {
                queues.get(i).remove(order);
            }
        }
    }

    /** Leaves any beyond a turn's bound to a later turn. */
    public void make(Decider routing) {
        for (int made = 0; made < PER_TURN && !undecided.isEmpty(); made++) {
            makeNow(next(), routing);
        }
        if (!undecided.isEmpty() && !resuming) {
            resuming = true;
            time.after(0, () -> {
                resuming = false;
                listener.entryWanted();
            });
        }
    }

    /** Decides for one order ahead of those in turn. */
    public void makeNow(long number, Decider routing) {
        boolean paced = endings.counts(number) || sweeps.counts(number) || reviews.counts(number);
        boolean atRest = paced && !routing.underWay(number);
        time.hold();
        try {
            routing.decide(number);
        } finally {
            time.release();
        }
        made(number);
        if (closings.counts(number)) {
            whenCommitted(() -> closings.release(number));
        }
        if (paced) {
            boolean underWay = routing.underWay(number);
            endings.decided(number, atRest, underWay);
            sweeps.decided(number, atRest, underWay);
            reviews.decided(number, atRest, underWay);
            if (endings.counts(number)) {
                whenCommitted(() -> releaseIfCancelled(number, routing));
            }
        }
    }

    /** There must be an undecided order. */
    private long next() {
        do {
            lastQueue = (lastQueue + 1) % queues.size();
        } while (queues.get(lastQueue).isEmpty());
        return queues.get(lastQueue).iterator().next();
    }

    /** The thread's budget for large jobs is one slice in a turn, which is too little for these once turns are long. */
    private void inOwnSlices(BooleanSupplier step) {
        long beganNs = time.nowNs();
        for (int steps = 1; step.getAsBoolean(); steps++) {
            if (steps == ENDINGS_SLICE_STEPS || time.nowNs() - beganNs >= ENDINGS_SLICE_NS) {
                time.after(0, () -> inOwnSlices(step));
                return;
            }
        }
    }

    private void releaseIfCancelled(long number, Decider routing) {
        if (routing.cancelledWithRoomToSpare(number)) {
            endings.release(number);
        }
    }
}
