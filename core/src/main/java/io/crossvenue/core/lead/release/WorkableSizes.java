package io.crossvenue.core.lead.release;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.SliceSchedule;
import io.crossvenue.core.order.Terms;
import java.util.List;

/** Refuses a new order whose display or slices no venue would take. */
public final class WorkableSizes {
    private WorkableSizes() {}

    public static void require(Liquidity liquidity, List<Book> books, Terms terms, long nowMicros) {
        ExtraTerms extra = terms.options().extra();
        if (extra.displaySize() == 0 && extra.sliceMillis() == 0) {
            return;
        }
        List<ListingRules> listed = books.stream()
                .filter(book -> book.state() != Book.State.UNLISTED)
                .map(liquidity::rules)
                .toList();
        long least =
                listed.stream().mapToLong(ListingRules::minRestingSize).min().orElse(0);
        long display = extra.displaySize();
        if (display != 0) {
            Refusal.require(display >= least, "displaySize is below the venues' least size of " + Sizes.text(least));
            Refusal.require(
                    listed.stream().anyMatch(rules -> rules.tradable(display) == display),
                    "displaySize must be a whole number: no venue that the order may use trades "
                            + Sizes.text(display));
        }
        long count = extra.sliceMillis() == 0
                ? 1
                : SliceSchedule.of(terms, nowMicros).count();
        long leastSlice = Math.max(least, Sizes.ONE);
        if (count > 1 && terms.size() / count < leastSlice) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "sliceMs cuts the order into %d slices, each below the least size of %s; give a longer sliceMs or an earlier expireAt"
                            .formatted(count, Sizes.text(leastSlice)));
        }
    }
}
