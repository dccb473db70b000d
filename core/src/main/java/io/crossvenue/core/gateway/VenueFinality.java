package io.crossvenue.core.gateway;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.venue.Guarantees;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Judges whether a venue's "not found" is its last word. The finality under which the child left and today's must both say
 * so, since an operator may have changed it because the venue has changed, or because the old one was never true.
 */
final class VenueFinality {
    private static final int GIVEN_UP_KEPT = 10_000;

    Finality today;

    /** The ids of the last children that were given up, oldest first. */
    final Set<String> givenUp = new LinkedHashSet<>();

    private final Supplier<Guarantees> guarantees;
    private final BooleanSupplier alwaysOrdered;

    VenueFinality(Finality today, Supplier<Guarantees> guarantees, BooleanSupplier alwaysOrdered) {
        this.today = today;
        this.guarantees = guarantees;
        this.alwaysOrdered = alwaysOrdered;
    }

    /** For an answer as of this time, to a query that was sent after the child. */
    boolean cannotArrive(Inquiry child, long asOfMicros) {
        return proves(today, child, asOfMicros) && proves(leftUnder(child), child, asOfMicros);
    }

    void gaveUp(String childId) {
        if (givenUp.add(childId) && givenUp.size() > GIVEN_UP_KEPT) {
            givenUp.remove(givenUp.iterator().next());
        }
    }

    private boolean proves(Finality finality, Inquiry child, long asOfMicros) {
        long lastEntry = child.venueOrder.lastEntryMicros();
        return guarantees.get().keeps(finality)
                && switch (finality) {
                    case ORDERED -> true;
                    case DEADLINE -> lastEntry != 0 && asOfMicros > lastEntry;
                    case NONE -> false;
                };
    }

    private Finality leftUnder(Inquiry child) {
        if (child.leftUnder != null) {
            return child.leftUnder;
        } else if (child.venueOrder.lastEntryMicros() != 0) {
            return Finality.DEADLINE;
        }
        return alwaysOrdered.getAsBoolean() ? Finality.ORDERED : Finality.NONE;
    }
}
