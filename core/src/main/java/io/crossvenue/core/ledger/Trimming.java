package io.crossvenue.core.ledger;

import io.crossvenue.core.legacy.SpentIdsReplay;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderStep;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a much amended order small. Only what can hold no size goes: children that ended with nothing filled, and amendments
 * that later ones have replaced. The order counts what it drops, so no child's id comes round again.
 */
public final class Trimming {
    /** An order that keeps this many takes no more amendments. */
    static final int ID_HASHES_MAX = 100_000;

    /** A child that was never found is the likeliest to turn up, and should then count with its own size and price. */
    private static final long LOST_KEPT_MICROS = 60_000_000;

    private static final String REINSTATED = "trimmed, so the size and price shown are its order's";

    private Trimming() {}

    /**
     * The order with a stand-in for a child that it has trimmed, or else as it is. The stand-in is one that was given up, so
     * a fill counts as a contradiction, and the order's whole size is at risk again if the venue says that it still works.
     */
    public static Order reinstated(Order order, @Nullable String venue, String childId) {
        if (venue == null || !order.hasTrimmed(venue, childId)) {
            return order;
        }
        Listing listing = Objects.requireNonNull(order.trimmed().listingOn(venue));
        Intent intent = new Intent(listing, order.terms().limit(), order.terms().size(), true, 0);
        long at = order.updatedAtMicros();
        List<Child> children = new ArrayList<>(order.children());
        children.add(new Child(childId, intent, ChildState.LOST, 0, 0, at, 0, at, 0, REINSTATED));
        children.sort(Comparator.comparingInt(child -> OrderIds.placeOf(child.id())));
        return order.with(
                List.copyOf(children),
                order.trimmed().withChildren(order.trimmed().children() - 1));
    }

    /** Returns whether the id could still have been used. An order that keeps all the ids that it may takes none. */
    static boolean spend(OrderDraft draft, String amendId, LedgerRules rules) {
        if (draft.old.isFinal()
                || draft.trimmed.hasSpent(amendId)
                || draft.trimmed.idHashes().size() >= ID_HASHES_MAX) {
            return false;
        }
        draft.trimmed = rules.atLeast(LedgerRules.FROM_0_5)
                ? draft.trimmed.plusSpent(List.of(amendId))
                : SpentIdsReplay.plusRefused(draft.trimmed, amendId);
        return true;
    }

    /** Returns whether anything was dropped. */
    static boolean trim(OrderDraft draft, OrderEdit.Trim trim, LedgerRules rules) {
        if (draft.old.isFinal()) {
            return false;
        }
        trimChildren(draft, trim.childrenKept());
        trimAmendments(draft, trim.amendmentsKept(), rules);
        List<Note> notes = withoutOldest(draft.notes, Interventions::isRoutine, trim.childrenKept());
        boolean changed = notes.size() < draft.notes.size() || !draft.trimmed.equals(draft.old.trimmed());
        draft.notes = notes;
        return changed;
    }

    private static void trimChildren(OrderDraft draft, int kept) {
        Predicate<Child> spent = child -> child.settled()
                && child.filled() == 0
                && !child.settledByHand()
                && (child.state() != ChildState.LOST || draft.atMicros - child.endedAtMicros() > LOST_KEPT_MICROS);
        List<Child> left = withoutOldest(draft.children, spent, kept);
        int dropped = draft.children.size() - left.size();
        Trimmed before = draft.trimmed;
        List<Listing> listings = Stream.concat(
                        before.listings().stream(),
                        draft.children.stream()
                                .filter(spent)
                                .limit(dropped)
                                .map(child -> child.intent().listing()))
                .distinct()
                .toList();
        draft.trimmed = new Trimmed(
                before.children() + dropped, before.amendments(), listings, before.ids(), before.idHashes());
        draft.children = left;
        draft.childrenMax -= dropped;
    }

    /** The oldest step that stays keeps the amendment that was in force at it, for a FIX session to start from. */
    private static void trimAmendments(OrderDraft draft, int kept, LedgerRules rules) {
        Order order = draft.old;
        List<OrderStep> steps = draft.timeline.steps();
        int first = 0;
        while (first + 1 < steps.size() && steps.get(first + 1).replaced() - 1 <= order.amendmentCount() - kept) {
            first++;
        }
        Trimmed before = draft.trimmed;
        int dropped = first == 0 ? 0 : steps.get(first).replaced() - 1 - before.amendments();
        if (dropped <= 0) {
            return;
        }
        List<String> ids =
                draft.amendments.subList(0, dropped).stream().map(Amendment::id).toList();
        Trimmed fewer = before.plusDropped(dropped);
        draft.trimmed = rules.atLeast(LedgerRules.FROM_0_5)
                ? fewer.plusSpent(ids)
                : SpentIdsReplay.plusDropped(fewer, ids, !rules.atLeast(LedgerRules.FROM_0_4));
        draft.amendments = List.copyOf(order.amendmentsFrom(draft.trimmed.amendments()));
        draft.timeline =
                new Timeline(draft.timeline.firstVersion(), stepsLeft(order, steps, first), draft.timeline.cancelId());
    }

    /** An older step stays if a trade came under its terms, or the trade would be told under terms that it breaks. */
    private static List<OrderStep> stepsLeft(Order order, List<OrderStep> steps, int first) {
        long[] trades = LongStream.concat(
                        order.fills().stream().mapToLong(Fill::version),
                        order.corrections().stream()
                                .mapToLong(correction -> correction.trade().version()))
                .sorted()
                .toArray();
        return IntStream.range(0, steps.size())
                .filter(i -> i >= first
                        || anyBetween(
                                trades, steps.get(i).version(), steps.get(i + 1).version()))
                .mapToObj(steps::get)
                .toList();
    }

    private static boolean anyBetween(long[] sorted, long from, long through) {
        int found = Arrays.binarySearch(sorted, from);
        int next = found >= 0 ? found : -found - 1;
        return next < sorted.length && sorted[next] <= through;
    }

    /** Of the items that may go, only the newest so many stay. */
    private static <T> List<T> withoutOldest(List<T> items, Predicate<T> mayGo, int kept) {
        long surplus = items.stream().filter(mayGo).count() - kept;
        List<T> left = new ArrayList<>();
        for (T item : items) {
            if (!mayGo.test(item) || surplus-- <= 0) {
                left.add(item);
            }
        }
        return List.copyOf(left);
    }
}
