package io.crossvenue.core.history;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard has been without a majority, and a router that is still unheard may have pulled its children meanwhile. It is
 * stored. See journal/possible-pulls.md.
 *
 * @param atMicros when the majority was back
 * @param ordersThrough the number of the last order from before then
 * @param unpulled the venues where a child from before then has since been found live
 * @param routers the data folders that may hold the pull's record
 */
public record PossiblePull(long atMicros, long ordersThrough, List<String> unpulled, List<RouterSeat> routers) {
    public PossiblePull {
        routers = Objects.requireNonNullElse(routers, List.of());
    }

    /** A pull can miss a venue, so a live child speaks only for the orders that were on its own. */
    public boolean holds(Order order, Desk desk) {
        return order.number() <= ordersThrough
                && (!hasASign(order, desk) || order.children().stream().anyMatch(this::mayHaveBeenPulled));
    }

    /** An order that rested nowhere needs a sign from each venue that it may use. */
    private boolean hasASign(Order order, Desk desk) {
        if (unpulled.isEmpty()) {
            return false;
        }
        Contract contract = desk.contract(order.key().contract());
        return order.children().stream().anyMatch(this::showsASign)
                || desk.venues().stream()
                        .map(VenueTerms::name)
                        .filter(venue -> mayUse(order, contract, venue))
                        .allMatch(unpulled::contains);
    }

    static boolean mayUse(Order order, @Nullable Contract contract, String venue) {
        return order.terms().options().allows(venue) && (contract == null || contract.on(venue) != null);
    }

    /** Whether a live child that was acknowledged then tells something new. One that came late was there for no pull to find. */
    boolean isRuledOutBy(String venue, long acknowledgedAtMicros) {
        return acknowledgedAtMicros != 0 && acknowledgedAtMicros < atMicros && !unpulled.contains(venue);
    }

    PossiblePull ruledOutAt(String venue) {
        return new PossiblePull(atMicros, ordersThrough, GrowingList.plus(unpulled, venue), routers);
    }

    /** One doubt for both, which only what rules out this earlier one can end. */
    PossiblePull through(PossiblePull later) {
        return new PossiblePull(
                atMicros,
                later.ordersThrough,
                unpulled.stream().filter(later.unpulled::contains).toList(),
                Stream.concat(routers.stream(), later.routers.stream())
                        .distinct()
                        .toList());
    }

    private boolean mayHaveBeenPulled(Child child) {
        return child.state() == ChildState.CANCELLED && wasResting(child) && !unpulled.contains(child.venue());
    }

    private boolean wasResting(Child child) {
        return child.intent().resting()
                && child.createdAtMicros() < atMicros
                && (!child.state().ended() || child.endedAtMicros() >= atMicros);
    }

    /** A later child shows that its order was freed, even once the earlier ones are trimmed. */
    private boolean showsASign(Child child) {
        return child.createdAtMicros() > atMicros || (wasResting(child) && unpulled.contains(child.venue()));
    }
}
