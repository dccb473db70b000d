package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Intent;
import java.util.HashMap;
import java.util.Map;

/**
 * What a leader has learned of listings' terms from children that were rejected as invalid. A reject does not say what
 * was wrong, so a price that is not in whole cents is blamed first, unless the venue has published its tick. Otherwise the size is.
 * A lesson ends when the listing's stated terms change, or after a while, since it is a guess.
 */
final class RefusedTerms {
    private static final int CENT = Dollars.ONE / 100;
    private static final long MEMORY_NS = 600_000 * Time.MILLIS;

    private final Time time;
    private final Map<Book, Lesson> lessons = new HashMap<>();

    private record Lesson(ListingRules stated, ListingRules learned, long atNs) {}

    RefusedTerms(Time time) {
        this.time = time;
    }

    /** The rules to obey, given those that the desk and the venue state. */
    ListingRules applyTo(Book book, ListingRules stated) {
        Lesson lesson = lessons.isEmpty() ? null : lessons.get(book);
        if (lesson == null) {
            return stated;
        }
        if (time.nowNs() - lesson.atNs > MEMORY_NS || !lesson.stated.equals(stated)) {
            lessons.remove(book);
            return stated;
        }
        return lesson.learned;
    }

    /** Returns what was learned, in words; empty if the rules already rule such a child out. */
    String learn(Book book, ListingRules stated, Intent refused) {
        ListingRules rules = applyTo(book, stated);
        long minSize = refused.resting() ? rules.minRestingSize() : rules.minTakingSize();
        if (refused.size() < minSize || refused.tick() != rules.tick()) {
            return "";
        }
        boolean offCent = refused.price() % CENT != 0 && !book.hasPublishedTick();
        long least = refused.size() + rules.sizeStep();
        lessons.put(
                book,
                new Lesson(
                        stated,
                        offCent
                                ? rules.withTick(CENT)
                                : rules.withSizesAtLeast(refused.resting() ? least : 0, refused.resting() ? 0 : least),
                        time.nowNs()));
        return offCent
                ? "only prices in whole cents"
                : "no " + (refused.resting() ? "resting" : "immediate") + " child under " + Sizes.text(least);
    }
}
