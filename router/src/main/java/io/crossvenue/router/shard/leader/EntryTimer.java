package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;

/** Decides when a leader's commands become an entry. Each entry costs every replica a sync, and holds up the one behind it. */
final class EntryTimer {
    /** Acknowledgements and part fills wait this long to share an entry with something that a trader or a child waits for. */
    static final long NEWS_HOLD_NS = 3 * Time.MILLIS;

    private final Time time;
    private final RouterLoad load;
    private final Runnable propose;
    private Time.Alarm alarm = Time.Alarm.NONE;
    private boolean waiting;
    private long dueNs;
    private long proposedNs;

    /** The most that the commands at hand can wait for. */
    enum Urgency {
        NEWS,
        /** They end an order, and nothing is to leave for a venue. */
        END,
        /** A child or an answer waits for them. They leave at the end of the cycle, which is 0 on a quiet router. */
        AWAITED,
        CANCEL
    }

    EntryTimer(Time time, RouterLoad load, Runnable propose) {
        this.time = time;
        this.load = load;
        this.propose = propose;
        proposedNs = time.nowNs() - NEWS_HOLD_NS;
    }

    /** Proposes now, or sees to it that a timer will. */
    void want(Urgency urgency) {
        long nowNs = time.nowNs();
        long delayNs = switch (urgency) {
            case NEWS -> NEWS_HOLD_NS;
            case END -> Math.max(load.endHoldNs(), cycleLeftNs(nowNs));
            case AWAITED -> cycleLeftNs(nowNs);
            case CANCEL -> 0;
        };
        if (delayNs <= 0) {
            fire();
        } else if (!waiting || nowNs + delayNs - dueNs < 0) {
            alarm.cancel();
            waiting = true;
            dueNs = nowNs + delayNs;
            alarm = time.after(delayNs, this::fire);
        }
    }

    /** The least time from this turn to the next, for a leader that awaits no commit. One turn falls on the cycle's end. */
    long turnNs(long turnBeganNs) {
        long leftNs = cycleLeftNs(turnBeganNs);
        return leftNs > 0 ? Math.min(leftNs, load.turnNs()) : 0;
    }

    /** Whether a busy leader is about to propose, at the end of its cycle. */
    boolean proposesThisCycle() {
        return waiting && dueNs - proposedNs <= load.cycleNs();
    }

    private long cycleLeftNs(long atNs) {
        return proposedNs + load.cycleNs() - atNs;
    }

    private void fire() {
        alarm.cancel();
        waiting = false;
        proposedNs = time.nowNs();
        propose.run();
    }
}
