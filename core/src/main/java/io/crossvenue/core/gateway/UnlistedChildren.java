package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Completes a list by asking about the unsettled children that it lacks. A list that selects by creation lacks an old child
 * that has just ended, and that end may be a cancel which the log has lost.
 */
final class UnlistedChildren {
    private static final long LOOK_NS = 20 * Time.MILLIS;
    /** After so long with no answer, a new list is the better try. */
    private static final long PATIENCE_NS = 2_000 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final BooleanSupplier catchingUp;
    private Time.Alarm look = Time.Alarm.NONE;

    UnlistedChildren(Time time, StatusPoller poller, BooleanSupplier catchingUp) {
        this.time = time;
        this.poller = poller;
        this.catchingUp = catchingUp;
    }

    /** Tells {@code then} whether the venue has now told of every child, as of that time or later. Usually that is at once. */
    void account(long asOfMicros, Consumer<Boolean> then) {
        List<ChildWatch> lacking = poller.watches()
                .filter(watch -> !watch.accountedFor(asOfMicros))
                .collect(Collectors.toCollection(ArrayList::new));
        // The others are being asked about already. One more answer shows a lost child to be absent, so it goes ahead.
        lacking.stream().filter(ChildWatch::quiet).forEach(poller::askInTurn);
        lacking.stream().filter(watch -> watch.beyondProof).forEach(poller.scheduler.queries::hurry);
        await(lacking, asOfMicros, time.nowNs(), then);
    }

    void abandon() {
        look.cancel();
    }

    private void await(List<ChildWatch> lacking, long asOfMicros, long lastProgressNs, Consumer<Boolean> then) {
        boolean progress = lacking.removeIf(
                watch -> watch.accountedFor(asOfMicros) || !watch.equals(poller.watch(watch.venueOrder.childId())));
        long progressNs = progress || catchingUp.getAsBoolean() ? time.nowNs() : lastProgressNs;
        if (lacking.isEmpty() || time.nowNs() - progressNs >= PATIENCE_NS) {
            then.accept(lacking.isEmpty());
        } else {
            look = time.after(LOOK_NS, () -> await(lacking, asOfMicros, progressNs, then));
        }
    }
}
