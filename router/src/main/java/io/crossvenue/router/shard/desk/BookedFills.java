package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Adjustments;
import io.crossvenue.core.desk.BookedFill;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.history.History;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes each {@link BookedFill} count once. The adjustment is in the desk and the fill is in this shard, and either can be
 * restored without the other. So the leader asks shard 0 to undo an adjustment whose fill the shard has, and to book the fill
 * again if the shard has lost it since. A shard's orders come and go only between terms, so it looks at its start and when the
 * adjustments change. No replica shows positions from such a change until the leader has found them right.
 */
public final class BookedFills {
    private static final long ASK_AGAIN_NS = 250 * Time.MILLIS;
    private static final int BATCH = 250;
    private static final int NAMED_MAX = 5;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;
    private final ArchiveLookup lookup;
    /** The ids that have yet to be found right. A batch is under way unless it is empty. */
    private final Set<String> due = new LinkedHashSet<>();

    private Adjustments seen;

    /** What the archive has of a batch's orders, by number. */
    private record Stored(Map<Long, Order> orders, long highestRemoved) {}

    public BookedFills(RouterContext context, LeaderTerm term, Ledger committed, ArchiveLookup lookup) {
        this.context = context;
        this.term = term;
        this.committed = committed;
        this.lookup = lookup;
        seen = committed.desk().adjustments();
    }

    public void start() {
        check(seen.startingWith(BookedFill.ID_PREFIX).stream());
    }

    /** The committed desk may have changed. */
    public void deskChanged() {
        Adjustments now = committed.desk().adjustments();
        List<Adjustment> added = now.notIn(seen);
        check(Stream.concat(added.stream(), seen.notIn(now).stream()));
        seen = now;
        alertOfRepairsByHand(added);
    }

    /** Whether a position may still count a booked fill wrongly. A forked desk takes no edit, and does not trade. */
    public boolean unchecked() {
        return !due.isEmpty() && !committed.desk().forked();
    }

    private void check(Stream<Adjustment> changed) {
        boolean idle = due.isEmpty();
        changed.filter(each -> isBooking(each) && isOfThisShard(each)).forEach(each -> due.add(each.originalId()));
        if (idle && !due.isEmpty()) {
            term.after(0, this::readBatch);
        } else if (idle && committed.positions().bookedFillsUnchecked()) {
            term.after(0, this::allowReads);
        }
    }

    /** Adjustments that have yet to commit get a check of their own. */
    private void allowReads() {
        if (due.isEmpty()
                && term.leader.ahead().desk().adjustments().notIn(seen).stream().noneMatch(BookedFills::isBooking)) {
            term.leader.propose(new PositionCommand.BookedFillsChecked());
        }
    }

    private static boolean isBooking(Adjustment adjustment) {
        return adjustment.id().startsWith(BookedFill.ID_PREFIX);
    }

    private void readBatch() {
        List<String> batch = due.stream().limit(BATCH).toList();
        Adjustments asRead = seen;
        List<BookedFill> fills = batch.stream()
                .flatMap(id -> Stream.ofNullable(asRead.get(id)))
                .flatMap(each -> Stream.ofNullable(BookedFill.of(each)))
                .filter(fill -> !asRead.isUndone(fill.adjustment().id()) || fill.gaveWay(asRead))
                .toList();
        List<Long> numbers = fills.stream().map(this::orderNumber).distinct().toList();
        lookup.read(
                archive -> stored(archive, numbers),
                (stored, through) -> {
                    if (!asRead.equals(seen) || askToMend(fills, stored)) {
                        term.after(ASK_AGAIN_NS, this::readBatch);
                        return;
                    }
                    batch.forEach(due::remove);
                    if (!due.isEmpty()) {
                        term.after(0, this::readBatch);
                    }
                    allowReads();
                },
                busy -> term.after(ASK_AGAIN_NS, this::readBatch));
    }

    private static Stored stored(FinishedOrders archive, List<Long> numbers) {
        Map<Long, Order> orders = new HashMap<>();
        numbers.stream()
                .filter(number -> number > 0)
                .forEach(number -> orders.computeIfAbsent(number, archive::byNumber));
        return new Stored(orders, archive.highestRemoved());
    }

    /** Returns whether it has asked shard 0 for a change. */
    private boolean askToMend(List<BookedFill> fills, Stored stored) {
        List<Adjustment> mends = new ArrayList<>();
        List<Adjustment> doubtful = new ArrayList<>();
        for (BookedFill fill : fills) {
            Adjustment booked = fill.adjustment();
            boolean stands = !seen.isUndone(booked.id());
            Order order = orderOf(fill, stored);
            if (order != null && hasChild(order, fill)) {
                if (stands && counts(order, fill)) {
                    mends.add(booked.undo(Revision.UPKEEP));
                } else if (stands) {
                    doubtful.add(booked);
                }
            } else if (!stands) {
                if (order == null && orderNumber(fill) <= stored.highestRemoved) {
                    // Positions outlive the orders that retention removes.
                    if (history().forgot(OrderIds.parentOf(fill.childId()))) {
                        doubtful.add(booked);
                    }
                } else if (history().hasLostFillsMark(LostFills.correctionMark(fill.childId(), booked.venue()))) {
                    doubtful.add(booked);
                } else {
                    mends.add(fill.again());
                }
            }
        }
        alert(doubtful, "the cluster cannot tell whether positions count these adjustments' fills once");
        return !mends.isEmpty() && ask(mends);
    }

    private boolean ask(List<Adjustment> mends) {
        Desk desk = committed.desk();
        DeskChange change = new DeskChange.Adjust(mends);
        try {
            DeskBounds.check(desk, change);
        } catch (Refusal refusal) {
            alert(mends, "these adjustments are needed, and the desk refuses them (" + refusal.detail() + ")");
            return false;
        }
        context.reviser().accept(Revision.UPKEEP, DeskChange.IfStillAt.guarding(desk.version(), change));
        return true;
    }

    private @Nullable Order orderOf(BookedFill fill, Stored stored) {
        Order inMemory = term.leader.ahead().orders().byNumber(orderNumber(fill));
        Order order = inMemory == null ? stored.orders.get(orderNumber(fill)) : inMemory;
        return order != null && order.id().equals(OrderIds.parentOf(fill.childId())) ? order : null;
    }

    private static boolean hasChild(Order order, BookedFill fill) {
        Child child = order.child(fill.childId());
        String venue = fill.adjustment().venue();
        return child == null
                ? order.hasTrimmed(venue, fill.childId())
                : child.venue().equals(venue);
    }

    /** A child is not settled until its venue has told it of every fill, so one that is unsettled will count this one. */
    private static boolean counts(Order order, BookedFill fill) {
        Child child = order.child(fill.childId());
        return (child != null && !child.settled())
                || Stream.concat(
                                order.fills().stream(),
                                order.corrections().stream().map(Correction::trade))
                        .anyMatch(each -> each.execId().equals(fill.execId())
                                && each.childId().equals(fill.childId()));
    }

    /** A log that lacked an adjustment from before its restart may have the fill that it repaired, and nothing names that fill. */
    private void alertOfRepairsByHand(List<Adjustment> added) {
        alert(
                added.stream()
                        .filter(each -> each.atMicros() < history().restart().atMicros() && isOfThisShard(each))
                        .filter(each -> !each.carried() && !seen.isUndone(each.originalId()))
                        .filter(each -> BookedFill.of(each) == null)
                        .toList(),
                "this shard's log is older than these adjustments, so if one repaired a lost fill, that fill may be back"
                        + " and count twice");
    }

    private void alert(List<Adjustment> about, String what) {
        if (about.isEmpty()) {
            return;
        }
        String text = what + ": "
                + String.join(
                        ", ",
                        about.stream().limit(NAMED_MAX).map(Adjustment::id).toList())
                + (about.size() > NAMED_MAX ? " and " + (about.size() - NAMED_MAX) + " more" : "")
                + ". Run 'admin reconcile' with records that state positions, and mend any difference with"
                + " 'admin unadjust' or 'admin adjust'";
        ShardCommand.Alert alert = new ShardCommand.Alert("router", text);
        if (term.leader.ahead().alerts().stream().noneMatch(old -> old.text().equals(alert.text()))) {
            term.leader.propose(alert);
        }
    }

    private boolean isOfThisShard(Adjustment adjustment) {
        return context.shards(term.leader.ahead().desk()).of(adjustment.contract())
                == committed.ids().shard();
    }

    private long orderNumber(BookedFill fill) {
        return committed.ids().number(OrderIds.parentOf(fill.childId()));
    }

    private History history() {
        return term.leader.ahead().history();
    }
}
