package io.crossvenue.core.lead;

import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.List;

/** Turns offers into one round of children, by net price alone. Each child is aimed at exactly the size that it wants. */
final class ChildPlanner {
    private final Tactics tactics;

    /**
     * @param legs those that are best however the doubts turn out
     * @param doubtful how much of the order may yet get size that is in doubt
     * @param fallback what that share would take if none of it were there
     */
    record Round(List<Offer> legs, long doubtful, List<Offer> fallback) {}

    ChildPlanner(Tactics tactics) {
        this.tactics = tactics;
    }

    /** A venue whose part is under its least size is left out. */
    List<Offer> split(List<Offer> offers, Terms terms, long size) {
        List<Offer> legs = tactics.split(offers, terms, size);
        for (Offer leg : legs) {
            if (tooSmall(leg)) {
                return split(
                        offers.stream()
                                .filter(offer -> !offer.book().equals(leg.book()))
                                .toList(),
                        terms,
                        size);
            }
        }
        return legs;
    }

    /** @param atMost the offers as they would be if all the size in doubt were free; empty if none is */
    Round round(List<Offer> offers, List<Offer> atMost, Terms terms, long size) {
        List<Offer> sure = split(offers, terms, size);
        List<Offer> hoped = atMost.isEmpty() ? atMost : split(atMost, terms, size);
        if (hoped.isEmpty() || !better(hoped, sure, terms)) {
            return new Round(sure, 0, List.of());
        }
        List<Offer> legs = Planner.split(sure, terms.side(), Planner.sharedSize(sure, hoped)).stream()
                .filter(leg -> !tooSmall(leg))
                .toList();
        return new Round(legs, Offer.size(hoped) - Offer.size(legs), Planner.without(sure, legs));
    }

    private static boolean better(List<Offer> legs, List<Offer> than, Terms terms) {
        long more = Offer.size(legs) - Offer.size(than);
        return more > 0 || (more == 0 && Offer.surplusMicros(legs, terms) > Offer.surplusMicros(than, terms));
    }

    private static boolean tooSmall(Offer leg) {
        return leg.size() < leg.rules().minTakingSize();
    }
}
