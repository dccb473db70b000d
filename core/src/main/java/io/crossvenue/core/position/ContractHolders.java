package io.crossvenue.core.position;

import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Holders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Those who have traded one contract. Its customers are too many to visit in one turn, so what a check needs of them all is kept here.
 *
 * <p>The times do not fall when a customer leaves, so they can differ between replicas. Nothing in the ledger may rest on them.
 *
 * @param bookedMicros the customers' latest booking
 * @param filledMicros their latest fill or correction on each venue
 */
record ContractHolders(
        List<String> traders, NameTree<Boolean> customers, long bookedMicros, Map<String, Long> filledMicros) {
    static final ContractHolders NONE = new ContractHolders(List.of(), NameTree.empty(), 0, Map.of());

    @SuppressWarnings("ReferenceEquality") // Parts that have not changed are the same object.
    ContractHolders after(String holder, TraderPosition was, TraderPosition now) {
        boolean joins = now.hasTraded() && !was.hasTraded();
        if (was.parts() == now.parts() && !joins) {
            return this;
        } else if (!Holders.isCustomer(holder)) {
            return joins ? withTraders(GrowingList.plus(traders, holder)) : this;
        }
        Map<String, Long> filled = new HashMap<>(filledMicros);
        noteFills(filled, now);
        return new ContractHolders(
                traders,
                was.hasTraded() == now.hasTraded() ? customers : customers.with(holder, joins ? true : null),
                Math.max(bookedMicros, now.bookedMicros()),
                filled);
    }

    ContractHolders withTraders(List<String> others) {
        return new ContractHolders(others, customers, bookedMicros, filledMicros);
    }

    boolean isEmpty() {
        return traders.isEmpty() && customers.isEmpty();
    }

    private static void noteFills(Map<String, Long> filled, TraderPosition position) {
        position.parts().forEach(part -> filled.merge(part.venue(), part.filledMicros(), Math::max));
    }

    /** For a snapshot's positions, whose customers come in order. */
    static final class Builder {
        private final List<String> traders = new ArrayList<>();
        private final List<String> customers = new ArrayList<>();
        private final Map<String, Long> filled = new HashMap<>();
        private long bookedMicros;

        void add(String holder, TraderPosition position) {
            if (Holders.isCustomer(holder)) {
                customers.add(holder);
                bookedMicros = Math.max(bookedMicros, position.bookedMicros());
                noteFills(filled, position);
            } else {
                traders.add(holder);
            }
        }

        ContractHolders build() {
            return new ContractHolders(
                    List.copyOf(traders),
                    NameTree.of(customers, Collections.nCopies(customers.size(), true)),
                    bookedMicros,
                    Map.copyOf(filled));
        }
    }
}
