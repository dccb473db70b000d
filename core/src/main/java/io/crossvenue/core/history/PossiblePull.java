package io.crossvenue.core.history;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Order;
import java.util.List;

/**
 * The shard has been without a majority, and a router that is still unheard may have pulled its children meanwhile. It is
 * stored. See journal/possible-pulls.md.
 *
 * @param atMicros when the majority was back
 * @param ordersThrough the number of the last order from before then
 * @param unpulled the venues where a child from before then has since been found live
 */
public record PossiblePull(long atMicros, long ordersThrough, List<String> unpulled) {
    /** One live child shows that no pull was complete. It says nothing of a child that another venue has cancelled. */
    public boolean holds(Order order) {
        return order.number() <= ordersThrough
                && (unpulled.isEmpty() || order.children().stream().anyMatch(this::mayHaveBeenPulled));
    }

    /** Whether a live child that was acknowledged then tells something new. One that came late was there for no pull to find. */
    boolean isRuledOutBy(String venue, long acknowledgedAtMicros) {
        return acknowledgedAtMicros != 0 && acknowledgedAtMicros < atMicros && !unpulled.contains(venue);
    }

    PossiblePull ruledOutAt(String venue) {
        return new PossiblePull(atMicros, ordersThrough, GrowingList.plus(unpulled, venue));
    }

    /** One doubt for both, which only what rules out this earlier one can end. */
    PossiblePull through(PossiblePull later) {
        return new PossiblePull(
                atMicros,
                later.ordersThrough,
                unpulled.stream().filter(later.unpulled::contains).toList());
    }

    private boolean mayHaveBeenPulled(Child child) {
        return child.state() == ChildState.CANCELLED
                && child.intent().resting()
                && child.createdAtMicros() < atMicros
                && child.endedAtMicros() >= atMicros
                && !unpulled.contains(child.venue());
    }
}
