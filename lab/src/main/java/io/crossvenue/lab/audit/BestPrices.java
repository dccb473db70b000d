package io.crossvenue.lab.audit;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How long each best price stood, by the venues' records. They record this for the busiest contracts only. */
final class BestPrices {
    /** By the end of the time that each stood. */
    private final Map<Side, NavigableMap<Long, Standing>> bySide = new HashMap<>();

    record Side(String venue, String contract, boolean bid) {
        /** Whether a taker with the first price gets as far as the second. */
        boolean reaches(long takersPrice, long price) {
            return bid ? takersPrice <= price : takersPrice >= price;
        }
    }

    /**
     * A price that was best for a time. Its fees are for each contract: of a large fill, and of the small one that is
     * rounded worst.
     *
     * @param size the least that it had
     * @param others the least that other firms had there
     * @param left the sum of all the falls in other firms' size
     */
    record Standing(long from, long price, long size, long fee, long worstFee, long others, long left) {
        long withinLimit(Line submit) {
            return submit.buy ? submit.price - price : price - submit.price;
        }

        private Standing then(Standing next) {
            return new Standing(
                    from,
                    price,
                    Math.min(size, next.size),
                    fee,
                    worstFee,
                    Math.min(others, next.others),
                    left + next.left);
        }
    }

    void read(String venue, LineFields best) {
        Side side = new Side(venue, best.text("contract"), best.text("side").equals("buy"));
        bySide.computeIfAbsent(side, first -> new TreeMap<>())
                .putIfAbsent(
                        best.whole("t", 0),
                        new Standing(
                                best.whole("from", 0),
                                best.money("price"),
                                best.size("size", 1),
                                best.money("fee"),
                                best.money("worstFee"),
                                best.sizeChange("others"),
                                best.sizeChange("left")));
    }

    boolean recorded(Side side) {
        return bySide.containsKey(side);
    }

    /** The price that was best all through this time, if one was. */
    @Nullable
    Standing standing(Side side, long from, long until) {
        Standing all = null;
        long reached = from;
        for (Map.Entry<Long, Standing> each : bySide.getOrDefault(side, Collections.emptyNavigableMap())
                .tailMap(from, false)
                .entrySet()) {
            Standing part = each.getValue();
            if (part.from > reached || (all != null && part.price != all.price)) {
                return null;
            }
            all = all == null ? part : all.then(part);
            reached = each.getKey();
            if (reached >= until) {
                return all;
            }
        }
        return null;
    }
}
