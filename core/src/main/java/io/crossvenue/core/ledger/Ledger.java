package io.crossvenue.core.ledger;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A shard's replicated state. It depends on nothing but its commands, and checks each of them again, so that a bug in
 * the planner cannot reach a venue. A command that it refuses changes nothing.
 */
public final class Ledger {
    private static final int ALERTS_MAX = 100;
    private static final int AMENDMENTS_MAX = 1_000;

    private final OrderIds ids;
    private final Listener listener;
    private final OrderTable orders;
    private final Map<String, Note> halts = new LinkedHashMap<>();
    private List<Note> alerts;
    private Desk desk;
    private long lastNumber;
    private long version;
    private long evictedThrough;

    /** Hears what commands do. */
    public interface Listener {
        void changed(Order order);

        /** The order's newest child has passed every check. */
        default void accepted(Order order) {}

        /** The desk changed, or a venue was halted. */
        default void rulesChanged() {}

        default void alerted(Note alert) {}
    }

    public Ledger(OrderIds ids, Listener listener) {
        this(ids, new LedgerState(0, 0, 0, List.of(), List.of(), List.of(), List.of()), listener);
    }

    public Ledger(OrderIds ids, LedgerState state, Listener listener) {
        this(ids, state, Desk.of(state.desk()), listener);
    }

    private Ledger(OrderIds ids, LedgerState state, Desk desk, Listener listener) {
        this.ids = ids;
        this.desk = desk;
        this.listener = listener;
        orders = new OrderTable(state.orders());
        state.halts().forEach(halt -> halts.put(halt.by(), halt));
        alerts = state.alerts();
        lastNumber = state.lastNumber();
        version = state.version();
        evictedThrough = state.evictedThrough();
    }

    /** Quick, because orders are immutable and shared. */
    public LedgerState state() {
        return new LedgerState(
                lastNumber,
                version,
                evictedThrough,
                List.copyOf(orders.all()),
                desk.history(),
                List.copyOf(halts.values()),
                alerts);
    }

    public Ledger copy(Listener other) {
        return new Ledger(ids, state(), desk, other);
    }

    public OrderIds ids() {
        return ids;
    }

    public OrderTable orders() {
        return orders;
    }

    public Desk desk() {
        return desk;
    }

    public long version() {
        return version;
    }

    public long evictedThrough() {
        return evictedThrough;
    }

    /** Newest last. */
    public List<Note> alerts() {
        return alerts;
    }

    /** Why a venue stopped being trusted; empty if it has not. */
    public String halt(String venue) {
        Note halt = halts.get(venue);
        return halt == null ? "" : halt.text();
    }

    public boolean mayRouteTo(String venue) {
        return !halts.containsKey(venue) && !desk.venueKilled(venue);
    }

    /** Returns whether anything changed, or throws a {@link Refusal}. */
    public boolean apply(Command command, long atMicros) {
        if (command instanceof Command.Report report) {
            return report(draft(report.order(), atMicros), report);
        } else if (command instanceof Command.Route route) {
            return route(draft(route.order(), atMicros), route.intent());
        } else if (command instanceof Command.Submit submit) {
            return submit(submit, atMicros);
        } else if (command instanceof Command.StopOrder stop) {
            return stop(draft(stop.order(), atMicros), stop.why(), stop.by());
        } else if (command instanceof Command.MarkUnanswered mark) {
            Draft draft = draft(mark.order(), atMicros);
            draft.unanswered = mark.unanswered();
            return !draft.old.isFinal() && draft.unanswered != draft.old.unanswered() && save(draft);
        } else if (command instanceof Command.Amend amend) {
            return amend(draft(amend.order(), atMicros), amend);
        } else if (command instanceof Command.Settle settle) {
            return settle(draft(settle.order(), atMicros), settle);
        } else if (command instanceof Command.Resume resume) {
            return resume(draft(resume.order(), atMicros), resume.by());
        } else if (command instanceof Command.Revise revise) {
            return revise(revise.revision(), atMicros);
        } else if (command instanceof Command.SkipTo skip) {
            return skipTo(skip.count());
        } else if (command instanceof Command.Contradicted word) {
            return halt(word.venue(), word.childId(), word.how(), atMicros);
        }
        long through = ((Command.Evict) command).through();
        orders.evict(through);
        evictedThrough = Math.max(evictedThrough, through);
        return true;
    }

    /** How the report goes against what is known of its child. Empty if it does not. */
    public static String contradiction(Order order, Command.Report report) {
        ReportMerge merge = new ReportMerge(new Draft(order, 0, 0), child(order, report.childId()), report);
        merge.apply();
        return merge.contradiction();
    }

    private boolean skipTo(long count) {
        boolean moves = count > lastNumber;
        lastNumber = Math.max(lastNumber, count);
        version = Math.max(version, count);
        return moves;
    }

    private boolean submit(Command.Submit submit, long atMicros) {
        OrderKey key = submit.key();
        Terms terms = submit.terms();
        if (orders.byKey(key) != null) {
            return false;
        }
        requireFresh(submit.checked());
        RiskCheck.order(this, key, terms, submit.checked().holding(), 0);
        Refusal.require(!terms.expiredAt(atMicros), "expireAt is in the past");
        long number = ++lastNumber;
        put(new Order(
                ids.of(number),
                number,
                key,
                terms,
                terms,
                List.of(),
                null,
                null,
                false,
                desk.limitsOf(key.trader()).childrenCap(),
                Status.WORKING,
                List.of(),
                List.of(),
                submit.arrival(),
                List.of(),
                atMicros,
                atMicros,
                version + 1));
        return true;
    }

    private boolean route(Draft draft, Intent intent) {
        RiskCheck.intent(this, draft.old, intent, draft.atMicros);
        String id = OrderIds.child(draft.old.id(), draft.children.size() + 1);
        draft.children = Draft.plus(
                draft.children, new Child(id, intent, ChildState.PENDING, 0, 0, draft.atMicros, 0, 0, 0, ""));
        Order order = draft.build();
        Invariant.check(order.reserved() <= order.terms().size(), "a parent could overfill");
        put(order);
        listener.accepted(order);
        return true;
    }

    private boolean report(Draft draft, Command.Report report) {
        Child child = child(draft.old, report.childId());
        ReportMerge merge = new ReportMerge(draft, child, report);
        // A final order never changes, so there the alert alone holds the truth.
        boolean changed = merge.apply() && !draft.old.isFinal() && save(draft);
        return merge.contradiction().isEmpty()
                ? changed
                : halt(child.venue(), child.id(), merge.contradiction(), draft.atMicros);
    }

    private boolean halt(String venue, String childId, String how, long atMicros) {
        Note alert = new Note(atMicros, venue, childId + ": " + venue + " " + how);
        halts.putIfAbsent(venue, alert);
        alert(alert);
        listener.rulesChanged();
        return true;
    }

    private boolean stop(Draft draft, Stop why, String by) {
        if (draft.old.isFinal() || draft.stop != null) {
            return false;
        }
        draft.stop = why;
        if (!by.isEmpty() && !by.equals(draft.old.key().trader())) {
            draft.note(by, why == Stop.KILL_SWITCH ? "cancelled by the kill switch" : "cancelled");
        }
        return save(draft);
    }

    private boolean amend(Draft draft, Command.Amend amend) {
        Order order = draft.old;
        Amendment amendment = amend.amendment();
        if (order.amendments().contains(amendment)) {
            return false;
        }
        requireFresh(amend.checked());
        Terms wanted = amendment.applyTo(draft.amending == null ? order.terms() : draft.amending);
        conflictIf(orders.byKey(order.keyOf(amendment)) != null, "amendId is already in use");
        conflictIf(order.terms().immediate(), "an ioc order cannot be amended");
        conflictIf(order.isFinal() || order.stop() != null, "the order has ended or is being cancelled");
        conflictIf(wanted.size() < order.filled(), "size is below the " + order.filled() + " already filled");
        conflictIf(order.amendments().size() >= AMENDMENTS_MAX, "an order may be amended " + AMENDMENTS_MAX + " times");
        // Only taking less of the same is sure to lower the risk.
        if (wanted.limit() != order.terms().limit()
                || wanted.size() > order.terms().size()) {
            RiskCheck.order(this, order.key(), wanted, amend.checked().holding(), order.number());
        }
        draft.amendments = Draft.plus(draft.amendments, amendment);
        draft.amending = wanted;
        draft.note(amend.by(), "amended to " + wanted.size() + " at " + Dollars.priceText(wanted.limit()));
        return save(draft);
    }

    private boolean settle(Draft draft, Command.Settle settle) {
        Child child = child(draft.old, settle.childId());
        conflictIf(child.settled(), child.id() + " is already settled");
        ReportMerge fills = new ReportMerge(
                draft, child, new Command.Report(0, child.id(), ChildState.PENDING, 0, settle.executions(), 0, ""));
        fills.apply();
        long filled = draft.fills.stream()
                .filter(fill -> fill.childId().equals(child.id()))
                .mapToLong(Fill::size)
                .sum();
        conflictIf(
                filled < child.filled(),
                child.venue() + " reported " + child.filled() + " filled; give all of those fills");
        conflictIf(!fills.contradiction().isEmpty(), "these fills would mean that the venue " + fills.contradiction());
        ChildState state = filled >= child.intent().size()
                ? ChildState.FILLED
                : filled > 0 || child.acknowledgedAtMicros() != 0 ? ChildState.CANCELLED : ChildState.LOST;
        draft.replace(new Child(
                child.id(),
                child.intent(),
                state,
                filled,
                filled,
                child.createdAtMicros(),
                child.acknowledgedAtMicros(),
                draft.atMicros,
                child.queries(),
                "settled by hand"));
        String text = "settled " + child.id() + " by hand with " + filled + " filled: " + settle.note();
        draft.note(settle.by(), text);
        alert(new Note(draft.atMicros, settle.by(), text));
        return save(draft);
    }

    private boolean resume(Draft draft, String by) {
        conflictIf(draft.old.isFinal() || !draft.old.atChildCap(), "the order is not held by its cap on children");
        conflictIf(draft.childrenMax >= Limits.CHILDREN_MAX, "no order may have more children; cancel it");
        int more = desk.limitsOf(draft.old.key().trader()).childrenCap();
        draft.childrenMax = Math.min(draft.childrenMax + more, Limits.CHILDREN_MAX);
        draft.note(by, "resumed, up to " + draft.childrenMax + " children");
        return save(draft);
    }

    private boolean revise(Revision revision, long atMicros) {
        if (revision.number() != desk.revision() + 1) {
            return false;
        }
        desk = desk.after(revision);
        if (revision.change() instanceof DeskChange.SetKill set
                && !set.on()
                && set.kill().scope() == Kill.Scope.VENUE) {
            halts.remove(set.kill().name());
        }
        for (Order order :
                orders.open().filter(order -> desk.killOf(order.key()) != null).toList()) {
            stop(draft(order.number(), atMicros), Stop.KILL_SWITCH, revision.by());
        }
        listener.rulesChanged();
        return true;
    }

    /** An order evicted since the archive was asked would be in neither place, and its repeat would trade again. */
    private void requireFresh(Command.Checked checked) {
        if (checked.through() < evictedThrough) {
            throw new Refusal(Kind.UNAVAILABLE, "the check for a repeat is out of date");
        }
    }

    private Draft draft(long number, long atMicros) {
        Order order = orders.byNumber(number);
        if (order == null) {
            throw new Refusal(Kind.NOT_FOUND, "unknown order");
        }
        return new Draft(order, atMicros, version + 1);
    }

    private boolean save(Draft draft) {
        put(draft.build());
        return true;
    }

    private void put(Order order) {
        version = order.version();
        orders.put(order);
        listener.changed(order);
    }

    private void alert(Note alert) {
        alerts = Draft.plus(alerts.subList(alerts.size() < ALERTS_MAX ? 0 : 1, alerts.size()), alert);
        listener.alerted(alert);
    }

    private static Child child(Order order, String childId) {
        Child child = order.child(childId);
        if (child == null) {
            throw new Refusal(Kind.NOT_FOUND, "unknown child '" + childId + "'");
        }
        return child;
    }

    private static void conflictIf(boolean clash, String detail) {
        if (clash) {
            throw new Refusal(Kind.CONFLICT, detail);
        }
    }
}
