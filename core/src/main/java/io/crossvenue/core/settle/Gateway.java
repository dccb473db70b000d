package io.crossvenue.core.settle;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.settle.VenueReport.About;
import io.crossvenue.core.settle.VenueReport.Trouble;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One leader's dealings with one venue. It sends each child at most once (safety rule 2), asks about it until the venue
 * settles it (rule 3), and judges when "not found" is final (rule 4). It lives for one term.
 */
public final class Gateway {
    /** An order shows as paused once a child has waited this long for an answer. */
    public static final long STUCK_NS = 1_000 * Time.MILLIS;

    private static final long SWEEP_EVERY_NS = 200 * Time.MILLIS;
    private static final long SWEEP_AGE_NS = 2_000 * Time.MILLIS;
    private static final long DOUBT_AGE_NS = 500 * Time.MILLIS;

    private final Time time;
    private final Asking asking;
    private final Pace pace;
    private final Listener listener;
    private final int shards;
    private final VenueTiming timing = new VenueTiming();
    private final Contact contact;
    private final Outbox outbox;

    /** Least recently heard of first. */
    private final Map<String, Watch> watches = new LinkedHashMap<>();

    private VenueTerms venue;
    private @Nullable VenueLine line;
    private long nextQueryId;
    private boolean sweeping;

    /** Hears what a gateway learns. */
    public interface Listener {
        /** Returns the child as the ledger then holds it, or null if it holds no such child at this venue. */
        @Nullable
        Child report(String venue, VenueReport.Found report, int queries);

        /** One of the order's children has now waited long for an answer, or has had one. */
        void waitChanged(long order);

        void committed(long tookNs);

        void count(RoutingEvent event);
    }

    public Gateway(VenueTerms venue, int shards, long term, Time time, Asking asking, Pace pace, Listener listener) {
        this.pace = pace;
        this.venue = venue;
        this.shards = shards;
        this.time = time;
        this.asking = asking;
        this.listener = listener;
        contact = new Contact(time, timing);
        outbox = new Outbox(time, venue, shards, this::sendCancel, this::sendQuery);
        // An answer to an earlier leader's query can then never pass for an answer to ours.
        nextQueryId = (term << 36) + 1;
    }

    public VenueTerms terms() {
        return venue;
    }

    public VenueTiming timing() {
        return timing;
    }

    public Availability availability() {
        Availability reach = contact.availability();
        return reach == Availability.READY && !outbox.roomForChild() ? Availability.SOON : reach;
    }

    /** Whether only the venue's message limit keeps a child from going. */
    public boolean outOfMessages() {
        return contact.availability() == Availability.READY && !outbox.roomForChild();
    }

    public boolean loggedOn() {
        return line != null;
    }

    public int watched() {
        return watches.size();
    }

    /** How long a child has waited for an answer; negative if it is not waiting. */
    public long waitedNs(String childId) {
        Watch watch = watches.get(childId);
        return watch == null ? -1 : watch.waitedNs(time.nowNs());
    }

    public int asked(String childId) {
        Watch watch = watches.get(childId);
        return watch == null ? 0 : watch.asked;
    }

    public boolean cancelling(String childId) {
        Watch watch = watches.get(childId);
        return watch != null && watch.cancelWanted;
    }

    /** For a child proposed now, whose commit may take this long. It comes from the venue's clock, never from ours. */
    public long lastEntryMicros(long commitNs) {
        return venue.finality() == Finality.DEADLINE
                ? timing.venueMicros(time.nowNs()) + (commitNs + asking.entryWindowNs(timing)) / 1_000
                : 0;
    }

    public void revise(VenueTerms terms) {
        if (terms.messagesPerSec() != venue.messagesPerSec() || terms.queriesPerSec() != venue.queriesPerSec()) {
            outbox.limit(terms, shards);
        }
        venue = terms;
    }

    /** This leader has proposed the child, and binds it to the connection that is logged on now. */
    public void proposed(Order order, Child child) {
        Invariant.check(line != null, "a child was planned for a venue that is not logged on");
        Watch watch = new Watch(order, child, time.nowNs());
        watch.boundTo = line;
        watches.put(child.id(), watch);
        outbox.childProposed();
    }

    /** The child is on a majority's disks. This is the only place where one is written. */
    public void committed(String childId) {
        Watch watch = watches.get(childId);
        VenueLine bound = watch == null ? null : watch.boundTo;
        if (watch == null || bound == null) {
            return;
        }
        watch.boundTo = null;
        long now = time.nowNs();
        listener.committed(now - watch.proposedNs);
        long lastEntry = watch.ticket.lastEntryMicros();
        if (!bound.equals(line) || watch.cancelWanted || (lastEntry != 0 && timing.venueMicros(now) >= lastEntry)) {
            listener.count(RoutingEvent.INTENT_ABANDONED);
            conclude(watch, ChildState.ABANDONED, 0, "never sent");
            return;
        }
        watch.writtenNs = now;
        contact.sent();
        bound.place(watch.ticket);
        pace.childSent();
        boolean hurried = watch.parentAgeNs >= 0 && outbox.roomToSpare();
        await(watch, asking.firstAskNs(timing, hurried ? pace.spareNs(watch.parentAgeNs) : Asking.NO_HURRY));
    }

    /** Someone else proposed the child. It may have been sent or may yet be, so we only ask. */
    public void inherit(Order order, Child child) {
        if (child.state() == ChildState.PENDING) {
            listener.count(RoutingEvent.INTENT_INHERITED);
        }
        Watch watch = new Watch(order, child, time.nowNs());
        if (watches.putIfAbsent(child.id(), watch) == null) {
            await(watch, STUCK_NS);
        }
    }

    /** Asks the venue to cancel the child, and goes on asking until the child has ended. */
    public void cancel(String childId) {
        Watch watch = watches.get(childId);
        if (watch != null && !watch.cancelWanted && !watch.ended) {
            watch.cancelWanted = true;
            if (watch.boundTo == null && line != null) {
                outbox.cancel(watch);
            }
        }
    }

    /** The venue says that a child works although its order has ended. Each such report earns one cancel. */
    public void cancelStray(Order order, Child child) {
        if (line != null) {
            line.cancel(Ticket.of(order, child));
        }
    }

    /** The feed shows less at the child's price than we think it has there. Its fill may have been lost. */
    public void doubt(String childId) {
        Watch watch = watches.get(childId);
        if (watch != null && watch.quiet() && time.nowNs() - watch.heardNs > DOUBT_AGE_NS) {
            listener.count(RoutingEvent.FILL_SUSPECTED_FROM_FEED);
            watch.doubted = true;
            await(watch, overdueNs());
        }
    }

    /** The ledger has settled the child without the venue's help. */
    public void forget(String childId) {
        Watch watch = watches.remove(childId);
        if (watch != null) {
            watch.alarm.cancel();
            outbox.forget(watch);
        }
        if (watches.isEmpty()) {
            contact.idle();
        }
    }

    /** The venue has answered a logon. Reports may have been missed, so every child is asked about. */
    public void connected(VenueLine connection, long venueMicros) {
        line = connection;
        contact.connected();
        clock(venueMicros);
        List<Watch> written =
                watches.values().stream().filter(watch -> watch.boundTo == null).toList();
        written.stream().filter(watch -> watch.cancelWanted && !watch.ended).forEach(outbox::cancel);
        written.stream().filter(watch -> !watch.quiet()).forEach(this::askNow);
        for (Watch watch : written) {
            if (watch.quiet()) {
                stopWaiting(watch);
                outbox.sweep(watch);
            }
        }
    }

    public void disconnected() {
        line = null;
        contact.disconnected();
        outbox.clear();
        for (Watch watch : watches.values()) {
            if (watch.boundTo == null && watch.waitingSinceNs == Watch.NEVER) {
                await(watch, STUCK_NS);
            }
        }
    }

    public void clock(long venueMicros) {
        timing.stamped(venueMicros, time.nowNs());
    }

    public void received(VenueReport report) {
        clock(report.atMicros());
        contact.heard();
        Watch watch = watches.get(report.childId());
        if (watch != null && watch.boundTo != null) {
            // Ours is not yet written. We have been deposed, and our successor gave the same id to a child of its own.
            listener.count(RoutingEvent.SUCCESSORS_CHILD_HEARD_OF);
        } else if (report instanceof VenueReport.Found found) {
            found(watch, found);
        } else if (report instanceof VenueReport.Unclear unclear) {
            unclear(watch, unclear);
        } else if (watch != null) {
            notFound(watch, (VenueReport.NotFound) report);
        }
    }

    private void found(@Nullable Watch watch, VenueReport.Found report) {
        boolean answer = report.queryId() != 0;
        if (answer) {
            answered(watch, report.queryId(), report.atMicros(), report.asOfMicros());
        } else {
            trouble(report.trouble(), false);
            if (watch != null && !watch.acknowledged && watch.writtenNs != Watch.NEVER) {
                timing.roundTrip(time.nowNs() - watch.writtenNs);
            }
        }
        Child child = listener.report(venue.name(), report, watch == null ? 0 : watch.asked);
        if (watch == null || child == null) {
            return;
        }
        if (answer && !watch.acknowledged) {
            listener.count(RoutingEvent.CHILD_FOUND_BY_QUERY);
        }
        boolean wasAcknowledged = watch.acknowledged;
        watch.follow(child);
        watch.heardNs = time.nowNs();
        watch.doubted = child.itemised() < child.filled();
        if (child.settled()) {
            forget(child.id());
        } else if (watch.quiet()) {
            stopWaiting(watch);
        } else if (watch.cancelWanted && !watch.ended && (answer || !wasAcknowledged)) {
            cancelAgain(watch, !wasAcknowledged);
        } else if (watch.waitingSinceNs == Watch.NEVER) {
            await(watch, overdueNs());
        } else if (watch.ended) {
            listener.count(RoutingEvent.END_BEFORE_FILLS);
        }
    }

    private void notFound(Watch watch, VenueReport.NotFound answer) {
        answered(watch, answer.queryId(), answer.atMicros(), answer.asOfMicros());
        long lastEntry = watch.ticket.lastEntryMicros();
        boolean ours = answer.queryId() >= watch.firstQueryId && answer.queryId() <= watch.lastQueryId;
        boolean cannotArrive = lastEntry != 0 ? answer.asOfMicros() > lastEntry : venue.finality() == Finality.ORDERED;
        if (ours && cannotArrive && !watch.acknowledged) {
            listener.count(RoutingEvent.NOT_FOUND_FINAL);
            conclude(watch, ChildState.LOST, answer.asOfMicros(), "not found");
        } else {
            listener.count(RoutingEvent.NOT_FOUND_INCONCLUSIVE);
        }
    }

    private void unclear(@Nullable Watch watch, VenueReport.Unclear reply) {
        trouble(reply.trouble(), reply.about() == About.QUERY);
        if (reply.about() != About.QUERY) {
            listener.count(reply.about() == About.CANCEL ? RoutingEvent.CANCEL_REFUSED : RoutingEvent.OUTCOME_VAGUE);
            if (watch != null && watch.asked == 0 && reply.trouble() == Trouble.NONE) {
                askNow(watch);
            }
        }
    }

    private void answered(@Nullable Watch watch, long queryId, long atMicros, long asOfMicros) {
        timing.answered(atMicros, asOfMicros);
        if (watch != null && queryId == watch.lastQueryId) {
            timing.roundTrip(time.nowNs() - watch.lastQueryNs);
        }
    }

    private void trouble(Trouble trouble, boolean query) {
        if (trouble == Trouble.RATE_LIMIT) {
            listener.count(RoutingEvent.RATE_LIMITED);
            outbox.overLimit(query);
        } else if (trouble == Trouble.HALTED) {
            contact.halted();
        }
    }

    private void conclude(Watch watch, ChildState state, long asOfMicros, String reason) {
        String childId = watch.ticket.childId();
        forget(childId);
        listener.report(
                venue.name(),
                new VenueReport.Found(childId, asOfMicros, 0, asOfMicros, state, 0, List.of(), Trouble.NONE, reason),
                watch.asked);
    }

    /** The child still works. Our cancel overtook it, or was refused or lost, unless this news is simply older. */
    private void cancelAgain(Watch watch, boolean justArrived) {
        boolean overdue = watch.cancelSentNs != Watch.NEVER
                && time.nowNs() - watch.cancelSentNs > timing.roundTripNs(0.9) + timing.statusLagNs();
        if (overdue || (justArrived && venue.finality() != Finality.ORDERED)) {
            listener.count(RoutingEvent.CANCEL_REPEATED);
            outbox.cancel(watch);
        }
    }

    private void sendCancel(Watch watch) {
        watch.cancelSentNs = time.nowNs();
        contact.sent();
        Objects.requireNonNull(line).cancel(watch.ticket);
        if (watch.waitingSinceNs == Watch.NEVER) {
            await(watch, overdueNs());
        }
    }

    private void sendQuery(Watch watch) {
        Invariant.check(watch.boundTo == null, "a query would overtake its child");
        watch.lastQueryId = nextQueryId++;
        watch.lastQueryNs = time.nowNs();
        watch.firstQueryId = Math.min(watch.firstQueryId, watch.lastQueryId);
        watch.asked++;
        if (watch.parentAgeNs >= 0) {
            pace.asked();
        }
        contact.sent();
        Objects.requireNonNull(line).query(watch.ticket, watch.lastQueryId);
        if (watch.waitingSinceNs == Watch.NEVER) {
            watch.doubted = true;
            await(watch, asking.firstAskNs(timing, Asking.NO_HURRY));
        }
    }

    /** How long to wait for a report that should come within a round trip. */
    private long overdueNs() {
        return asking.firstAskNs(timing, 2 * timing.roundTripNs(0.9) + timing.statusLagNs());
    }

    /** Notes that the child needs an answer, and asks for one after the delay. */
    private void await(Watch watch, long delayNs) {
        long now = time.nowNs();
        if (watch.waitingSinceNs == Watch.NEVER) {
            watch.waitingSinceNs = now;
        }
        watch.alarm.cancel();
        watch.alarm = time.after(delayNs, () -> askNow(watch));
    }

    private void askNow(Watch watch) {
        if (line != null) {
            outbox.ask(watch);
        }
        if (watch.waitedNs(time.nowNs()) >= STUCK_NS) {
            listener.waitChanged(watch.order);
        }
        await(watch, line == null ? STUCK_NS / 4 : asking.askAgainNs(timing, watch.asked));
    }

    private void stopWaiting(Watch watch) {
        if (watch.waitingSinceNs != Watch.NEVER) {
            listener.waitChanged(watch.order);
        }
        watch.waitingSinceNs = Watch.NEVER;
        watch.asked = 0;
        forget(watch.ticket.childId());
        watches.put(watch.ticket.childId(), watch);
        if (!sweeping) {
            sweeping = true;
            time.after(SWEEP_EVERY_NS, this::sweep);
        }
    }

    /** A resting child's fill can be lost with no sign of it, so each is asked about in turn. */
    private void sweep() {
        watches.values().stream()
                .filter(Watch::quiet)
                .findFirst()
                .filter(watch -> line != null && time.nowNs() - watch.heardNs > SWEEP_AGE_NS)
                .ifPresent(outbox::sweep);
        sweeping = !watches.isEmpty();
        if (sweeping) {
            time.after(SWEEP_EVERY_NS, this::sweep);
        }
    }
}
