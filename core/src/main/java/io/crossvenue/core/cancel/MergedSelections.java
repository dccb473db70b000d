package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the cancel-alls behind a merged bar selected, so that the bar keeps out no other order. A broker's all differ, since each is for
 * another customer. It is stored.
 *
 * @param fingerprints of the selections, in rising order
 * @param latestMicros for each, the latest date of a cancel with that selection
 */
public record MergedSelections(List<Long> fingerprints, List<Long> latestMicros) {
    /** Past this, a merged bar keeps out all its trader's orders. */
    static final int SELECTIONS_MAX = 20_000;

    /** Null if there are too many. Those whose cancels have had their time are left out. */
    static @Nullable MergedSelections of(List<CancelAllBars.Bar> bars, long throughMicros) {
        Map<Long, Long> latest = new TreeMap<>();
        for (CancelAllBars.Bar bar : bars) {
            MergedSelections merged = bar.merged();
            if (merged == null) {
                latest.merge(fingerprint(bar.orders()), bar.date().latestMicros(), Math::max);
            } else {
                for (int i = 0; i < merged.fingerprints.size(); i++) {
                    latest.merge(merged.fingerprints.get(i), merged.latestMicros.get(i), Math::max);
                }
            }
        }
        latest.values().removeIf(micros -> micros < throughMicros - CancelAllBars.KEPT_MICROS);
        return latest.size() > SELECTIONS_MAX
                ? null
                : new MergedSelections(List.copyOf(latest.keySet()), List.copyOf(latest.values()));
    }

    /** The latest date of a cancel that selected such an order; 0 if none did. */
    long latestFor(OrderKey key, Terms terms) {
        long micros = 0;
        // A selection states or leaves out each of four parts.
        for (int stated = 0; stated < 16; stated++) {
            int place = Collections.binarySearch(
                    fingerprints,
                    fingerprint(new OrderSelection(
                            key.trader(),
                            (stated & 1) == 0 ? "" : key.contract(),
                            (stated & 2) == 0 ? null : terms.side(),
                            (stated & 4) == 0 ? "" : terms.options().account(),
                            (stated & 8) == 0 ? "" : terms.options().lease())));
            micros = place < 0 ? micros : Math.max(micros, latestMicros.get(place));
        }
        return micros;
    }

    private static long fingerprint(OrderSelection orders) {
        return Fingerprint.of(
                String.join("\1", orders.contract(), String.valueOf(orders.side()), orders.account(), orders.lease()));
    }
}
