package io.crossvenue.core.lead.routing;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The best price at which the desk has lately taken on each side of each contract, where size may therefore come back.
 * Prices are of YES, net of fees, as costs to the taker. A side is forgotten once the desk has stopped taking there.
 */
final class RecentTakes {
    /** In place of a cost. It is beyond every limit. */
    static final long NONE = Long.MAX_VALUE;

    private final long keptMicros;

    /** The oldest is first. */
    private final Map<ContractSide, Take> best = new LinkedHashMap<>();

    private record Take(long costMicros, long atMicros) {
        long ageMicros(long nowMicros) {
            return Math.abs(nowMicros - atMicros);
        }
    }

    RecentTakes(long keptMicros) {
        this.keptMicros = keptMicros;
    }

    void add(ContractSide side, long costMicros, long nowMicros) {
        Take known = best.get(side);
        // A dearer take replaces a cheaper one well before that lapses, so a busy side always has one.
        if (known == null || costMicros <= known.costMicros || known.ageMicros(nowMicros) >= keptMicros / 2) {
            best.remove(side);
            best.put(side, new Take(costMicros, nowMicros));
        }
        Iterator<Take> oldest = best.values().iterator();
        while (oldest.hasNext() && oldest.next().ageMicros(nowMicros) >= keptMicros) {
            oldest.remove();
        }
    }

    long bestCostMicros(ContractSide side, long nowMicros) {
        Take known = best.get(side);
        return known == null || known.ageMicros(nowMicros) >= keptMicros ? NONE : known.costMicros;
    }
}
