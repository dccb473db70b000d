package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.order.Side;
import java.util.stream.Stream;

/**
 * The levels that show just the desk's size. Either the other firms have left, or the desk's children have, and as much
 * of other firms' size has stayed. So after a fall or a takeover, a level is the desk's only once its venue has said so.
 */
final class LoneLevels {
    /** A venue fills the oldest child first, and a dropped session cancels all. So a few answers speak for a long queue. */
    private static final int ASKED_MAX = 8;

    private final Liquidity liquidity;
    private final FeedDoubts feeds;

    LoneLevels(Liquidity liquidity, FeedDoubts feeds) {
        this.liquidity = liquidity;
        this.feeds = feeds;
    }

    void levelFell(Book book, Side maker, int price, long fall, long size) {
        long resting = liquidity.own(book).contract().restingSize(book.venue(), maker, price);
        // If other firms had nothing before, the fall is size that the desk knows to have left.
        boolean lone = size > 0 && size == resting && liquidity.others.size(book, maker, price, size + fall) > 0;
        // The planner follows up a shortfall only in the desk's own children.
        boolean customersShort = size < resting && resting > liquidity.own(book).restingSize(maker, price);
        if (lone || customersShort) {
            long nowMicros = liquidity.gateway(book).firstArrivalMicros();
            levels(book, maker, price).forEach(level -> level.leftAlone(nowMicros));
        }
    }

    boolean confirmed(Book book, Side maker, int price) {
        return levels(book, maker, price).allMatch(level -> {
            long sinceMicros = doubtedSinceMicros(book, level);
            return sinceMicros == 0
                    || oldest(level).allMatch(child -> liquidity.gateway(book).confirmed(child, sinceMicros));
        });
    }

    void ask(Book book, Side maker, int price) {
        Gateway gateway = liquidity.gateway(book);
        if (confirmed(book, maker, price)) {
            // The doubt is of another kind, which only a fresh answer can end.
            levels(book, maker, price).flatMap(LoneLevels::oldest).toList().forEach(gateway::askAbout);
            return;
        }
        for (OwnLevel level : levels(book, maker, price).toList()) {
            long sinceMicros = doubtedSinceMicros(book, level);
            oldest(level).toList().forEach(child -> gateway.askToConfirm(child, sinceMicros));
        }
    }

    private long doubtedSinceMicros(Book book, OwnLevel level) {
        return Math.max(level.leftAloneMicros(), feeds.inheritedAtMicros(book));
    }

    private Stream<OwnLevel> levels(Book book, Side maker, int price) {
        OwnBook ours = liquidity.own(book);
        OwnBook customers = ours.customers(book.feed());
        return Stream.concat(
                Stream.ofNullable(ours.restingAt(maker, price)),
                Stream.ofNullable(customers == null ? null : customers.restingAt(maker, price)));
    }

    private static Stream<String> oldest(OwnLevel level) {
        return level.children().stream().limit(ASKED_MAX).map(child -> child.id());
    }
}
