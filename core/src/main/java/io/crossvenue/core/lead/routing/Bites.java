package io.crossvenue.core.lead.routing;

import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds one order's bites: the children that were as large as a fee's rounding allowed. No bound depends on the order's
 * size, so a larger order gets all that a smaller one would. See journal/one-crumb.md.
 */
final class Bites {
    /** A smaller bite is a crumb, and an order has one round of those. */
    private static final long CRUMB_BELOW = Sizes.of(16);

    private static final int PER_LEVEL = 8;

    /** A standing order that lives long forgets its oldest bites beyond so many. */
    private static final int KEPT = 8 * PER_LEVEL;

    private final List<Bite> taken = new ArrayList<>(0);

    private record Bite(String childId, String venue, int yesPrice, long size) {}

    /** Call it for each child that takes. */
    void sent(Child child, Offer leg, Terms terms) {
        long size = leg.size();
        WorstFill worst = new WorstFill(leg.rules(), leg.book().listing(), terms);
        if (worst.sizeAt(leg.childPrice(terms), false, size + leg.rules().sizeStep()) == size) {
            if (taken.size() == KEPT) {
                taken.remove(0);
            }
            taken.add(new Bite(child.id(), leg.venue(), leg.childYesPrice(terms), size));
        }
    }

    /** A child that its venue never tried to fill does not count. */
    void failed(Child child) {
        taken.removeIf(bite -> bite.childId.equals(child.id()));
    }

    /** Call it when the order is amended, since its trader has asked afresh. */
    void forget() {
        taken.clear();
    }

    Offer.LeastBite leastOn(String venue) {
        return taken.isEmpty() ? Offer.LeastBite.ANY : yesPrice -> least(venue, yesPrice);
    }

    private long least(String venue, int yesPrice) {
        long least = 0;
        int atLevel = 0;
        for (Bite bite : taken) {
            if (bite.size < CRUMB_BELOW) {
                least = Math.max(least, CRUMB_BELOW);
            } else if (bite.yesPrice == yesPrice && bite.venue.equals(venue) && ++atLevel >= PER_LEVEL) {
                least = Math.max(least, bite.size + 1);
            }
        }
        return least;
    }
}
