package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Side;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The sizes at which a level would mislead, if its feed had yet to show one of the desk's recent changes. Claims end when
 * the feed's time passes the change, but some adapters can only estimate that time. These go by the size instead.
 */
final class LookAlikes {
    private static final long KEPT_NS = 2_000 * Time.MILLIS;

    private final Time time;
    /** When each lapses, the soonest first. */
    private final Map<Sighting, Long> untilNs = new LinkedHashMap<>();

    private boolean started;

    /** A level that shows this size may be all the desk's, or if {@code desks} is false, may be other firms'. */
    private record Sighting(int book, boolean bid, int price, long size, boolean desks) {}

    LookAlikes(Time time) {
        this.time = time;
    }

    /** A standby does not know the desk's whole size at a level, so it notes nothing. */
    void start() {
        started = true;
    }

    /** The desk had this much at the price, and now has less. */
    void deskHad(Book book, Side maker, int price, long size) {
        note(new Sighting(book.number(), maker == Side.BUY, price, size, true));
    }

    /** The level showed this much with other firms in it, and a new child has brought the desk's size to the same. */
    void othersHad(Book book, Side maker, int price, long size) {
        note(new Sighting(book.number(), maker == Side.BUY, price, size, false));
    }

    boolean mayBeDesks(Book book, Side maker, int price, long shown) {
        return stands(new Sighting(book.number(), maker == Side.BUY, price, shown, true));
    }

    boolean mayBeOthers(Book book, Side maker, int price, long shown) {
        return stands(new Sighting(book.number(), maker == Side.BUY, price, shown, false));
    }

    private boolean stands(Sighting sighting) {
        Long until = untilNs.get(sighting);
        return until != null && time.nowNs() - until < 0;
    }

    private void note(Sighting sighting) {
        if (!started) {
            return;
        }
        long nowNs = time.nowNs();
        for (Iterator<Long> oldest = untilNs.values().iterator(); oldest.hasNext() && nowNs - oldest.next() >= 0; ) {
            oldest.remove();
        }
        untilNs.remove(sighting);
        untilNs.put(sighting, nowNs + KEPT_NS);
    }
}
