package io.crossvenue.core.correction;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A child that has ended in our books, but not by its venue's word: an operator settled it, or the venue has since
 * contradicted its end. Every leader cancels it and asks about it, even once its order has been archived.
 *
 * @param alerted operators have been told that its venue disagrees
 * @param contract its order's
 * @param mayRest it may be on its venue's book, so the desk's other side must rest short of its price
 * @param trader its order's; null if a release up to 0.5.0 found it astray
 * @param notFound its venue has answered that it does not have the child
 */
public record Stray(
        Child child,
        Terms terms,
        long sinceMicros,
        boolean alerted,
        String contract,
        boolean mayRest,
        @Nullable String trader,
        boolean notFound) {
    /** A child that an operator has just settled. {@code before} is its order until then. */
    public static Stray settledByHand(Order before, Child child, long atMicros) {
        boolean open = !Objects.requireNonNull(before.child(child.id())).state().ended();
        return new Stray(
                child,
                before.terms(),
                atMicros,
                false,
                before.key().contract(),
                open && child.intent().resting(),
                before.key().trader(),
                false);
    }

    /** Its venue has told of it. */
    public Stray resting(boolean may) {
        return new Stray(
                child,
                terms,
                sinceMicros,
                alerted,
                contract,
                may && child.intent().resting(),
                trader,
                false);
    }

    public Stray unknownToItsVenue() {
        return new Stray(child, terms, sinceMicros, alerted, contract, false, trader, true);
    }

    /** As releases up to 0.5.0 kept it. */
    public Stray asBefore() {
        return new Stray(child, terms, sinceMicros, alerted, contract, mayRest, null, false);
    }
}
