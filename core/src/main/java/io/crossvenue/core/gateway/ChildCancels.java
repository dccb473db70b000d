package io.crossvenue.core.gateway;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Finality;
import java.util.List;
import java.util.Objects;

/** Sends one venue the cancels that have committed, and repeats those that may not have worked. */
final class ChildCancels {
    private static final long BLIND_REPEAT_NS = 250 * Time.MILLIS;

    boolean awaitContact;

    private final Time time;
    private final StatusPoller poller;
    private final Gateway.Listener listener;

    ChildCancels(Time time, StatusPoller poller, Gateway.Listener listener) {
        this.time = time;
        this.poller = poller;
        this.listener = listener;
    }

    /** The child's cancel has committed. */
    void cancel(ChildWatch watch) {
        watch.cancelCommitted = true;
        if (!watch.equals(poller.watch(watch.venueOrder.childId())) || !watch.awaitsCancel()) {
            return;
        }
        awaitContact = true;
        if (poller.session() == null) {
            poller.awaitUnlessAsking(watch, Gateway.STUCK_NS); // The logon sends the cancel.
        } else if (watch.asked == 0) {
            cancelUnlessAbsent(watch);
        } else {
            enqueue(watch);
        }
    }

    void connected(List<ChildWatch> written) {
        written.stream().filter(ChildWatch::awaitsCancel).forEach(this::cancelUnlessAbsent);
    }

    /** Absent children gather for hours, and a logon that cancelled them all at once would leave no message for new ones. */
    private void cancelUnlessAbsent(ChildWatch watch) {
        if (watch.absent) {
            watch.cancelDeferred = true;
            poller.scheduler.cancelInTurn(watch);
        } else {
            enqueue(watch);
        }
    }

    private void enqueue(ChildWatch watch) {
        poller.scheduler.cancel(watch, () -> listener.distance(watch.order));
    }

    void disconnected(List<ChildWatch> written) {
        awaitContact = written.stream().anyMatch(watch -> watch.awaitsCancel() || watch.awaitsCancelsEntry());
    }

    /** The child's cancel is logged only once there is a session. */
    void awaitLogon(ChildWatch watch) {
        awaitContact = true;
        poller.awaitUnlessAsking(watch, Gateway.STUCK_NS);
    }

    /** The cancel goes again without waiting for a query, which the trips of a stall can put off for seconds. */
    void refusedForRate(ChildWatch watch) {
        if (watch.cancelSentNs != ChildWatch.NEVER && watch.awaitsCancel()) {
            listener.count(RoutingEvent.CANCEL_REPEATED);
            enqueue(watch);
        }
    }

    /** Our cancel overtook the child, or was refused or lost, unless this news is simply older. */
    void stillWorks(ChildWatch watch, boolean justArrived) {
        boolean ordered = poller.finality.today == Finality.ORDERED && watch.leftUnder == Finality.ORDERED;
        boolean overdue = watch.cancelSentNs != ChildWatch.NEVER
                && time.nowNs() - watch.cancelSentNs > poller.timing.roundTripNs(0.9) + poller.timing.statusLagNs();
        if (watch.cancelDeferred || overdue || (justArrived && !ordered)) {
            listener.count(RoutingEvent.CANCEL_REPEATED);
            enqueue(watch);
        }
    }

    /**
     * A query about the child has just left. If the child can still arrive at any time, no cancel is ever the last that it
     * needs. One goes with such a query, but only on stuck children's share of the queries, which so bounds them.
     * None goes once an answer has shown the child's end, which would wait for each new cancel's reply.
     */
    void asked(ChildWatch watch, boolean ofStuckShare) {
        if (watch.cancelSentNs != ChildWatch.NEVER
                && !poller.scheduler.slowCancelsWait()
                && !watch.acknowledged
                && watch.heldEnd == null
                && !watch.venueOrder.immediate()
                && time.nowNs() - watch.cancelSentNs >= BLIND_REPEAT_NS
                && !poller.finality.cannotArrive(watch, Long.MAX_VALUE)
                && (ofStuckShare || poller.scheduler.budget.takeStuckShare())) {
            listener.count(RoutingEvent.CANCEL_REPEATED);
            time.after(0, () -> cancel(watch)); // The scheduler is in the middle of sending.
        }
    }

    /** The cancel's turn has come. */
    void send(ChildWatch watch) {
        Invariant.check(watch.cancelCommitted, "a cancel would leave before its entry has committed");
        if (watch.cancelSentNs == ChildWatch.NEVER) {
            repeatAfterLastEntry(watch);
        }
        watch.cancelSentNs = time.nowNs();
        watch.signs.cancelSent(poller.timing.venueMicros(watch.cancelSentNs));
        watch.cancelDeferred = false;
        watch.requestsUnrefused++;
        poller.reservedCancels.release(watch);
        poller.health.sent();
        Objects.requireNonNull(poller.session()).cancel(watch.venueOrder);
        poller.awaitUnlessAsking(watch, poller.overdueNs());
    }

    /** A cancel can overtake its child, whose acknowledgement may then be lost. None can once the child's time of entry is over. */
    private void repeatAfterLastEntry(ChildWatch watch) {
        if (watch.acknowledged
                || watch.venueOrder.immediate()
                || watch.venueOrder.lastEntryMicros() == 0
                || !poller.timing.knowsClock()) {
            return;
        }
        long leftMicros = watch.venueOrder.lastEntryMicros() - poller.timing.venueMicros(time.nowNs());
        if (leftMicros > 0) {
            time.after(leftMicros * 1_000, () -> {
                if (!watch.acknowledged) {
                    cancel(watch);
                }
            });
        }
    }
}
