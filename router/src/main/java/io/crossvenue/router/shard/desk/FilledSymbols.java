package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds some contracts' last fills among the orders that are kept. No other record has a symbol that 0.5.0 removed, or a fill
 * whose order had been archived before 0.5.0.
 */
final class FilledSymbols {
    private static final int PAGE = 100;

    private final ArchiveLookup lookup;
    private final int shards;
    private final Caller caller;
    private final List<Place> wanted;
    private final Map<Place, Child> lastFilled = new HashMap<>();

    record Place(String contract, String venue) {}

    FilledSymbols(LeaderTerm term, ArchiveLookup lookup, Caller caller, List<Place> wanted) {
        this.lookup = lookup;
        this.caller = caller;
        this.wanted = wanted;
        shards = term.leader.ahead().positions().start().shards();
        note(term.leader.ahead().orders().all());
    }

    void search(Runnable then) {
        search(0, Long.MAX_VALUE, then);
    }

    @Nullable
    Child at(Place place) {
        return lastFilled.get(place);
    }

    private void search(int index, long beforeNumber, Runnable then) {
        if (index == wanted.size()) {
            then.run();
            return;
        }
        Place place = wanted.get(index);
        OrderFilter filter = new OrderFilter("", place.contract, "", "", List.of(), 0, Long.MAX_VALUE);
        lookup.read(caller, archive -> archive.find(filter, beforeNumber, 1, PAGE, shards), (page, through) -> {
            FinishedOrders.Found found = page.orElseThrow(() -> new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "the earlier release's orders are still being indexed; try again shortly"));
            note(found.orders());
            if (lastFilled.containsKey(place) || found.restBelow() <= 1) {
                search(index + 1, Long.MAX_VALUE, then);
            } else {
                search(index, found.restBelow(), then);
            }
        });
    }

    private void note(Collection<Order> orders) {
        for (Order order : orders) {
            for (Child child : order.children()) {
                Place place = new Place(order.key().contract(), child.venue());
                if (child.filled() > 0 && wanted.contains(place)) {
                    lastFilled.merge(
                            place, child, BinaryOperator.maxBy(Comparator.comparingLong(Child::createdAtMicros)));
                }
            }
        }
    }
}
