package io.crossvenue.core.lead.release;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.lead.jobs.Place;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.SliceSchedule;
import io.crossvenue.core.position.TraderPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The sliced orders by the time of their next slice, with one timer for all. */
final class SliceTimers {
    /** The wall clock can jump, so a long wait is made of short ones. */
    private static final long WAIT_MICROS_MAX = 1_000_000;
    /** An order that cannot trade is looked at this often. */
    private static final long HALTED_MICROS = 250_000;

    private static final long RETRY_MICROS = 10_000;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    /** Each is ranked by its time. */
    private final NavigableSet<Place> queue = new TreeSet<>();

    private final Map<Long, Place> byOrder = new HashMap<>();
    private Time.Alarm alarm = Time.Alarm.NONE;
    private long alarmMicros = Long.MAX_VALUE;
    /** False before the start, and while slices are being released. */
    private boolean setsAlarms;

    SliceTimers(Proposals proposals, Liquidity liquidity, Time time) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
    }

    void start() {
        setsAlarms = true;
        wake();
    }

    void follow(Order order) {
        Released released = order.released();
        if (order.isFinal()
                || order.stop() != null
                || order.awaitsTrigger()
                || order.releasedSize() == order.terms().size()) {
            remove(order.number());
        } else {
            put(order, released == null ? 0 : SliceSchedule.of(order).nextAfter(released.atMicros()));
        }
    }

    /** The ledger works out the slice's size. Returns whether there was any. */
    boolean release(Order order) {
        return proposals.propose(
                new OrderEdit.Release(order.number(), order.terms().size(), 0));
    }

    private void put(Order order, long atMicros) {
        remove(order.number());
        Place place = new Place(atMicros, order.number());
        byOrder.put(order.number(), place);
        queue.add(place);
        wake();
    }

    private void remove(long order) {
        Place place = byOrder.remove(order);
        if (place != null) {
            queue.remove(place);
        }
    }

    private void wake() {
        if (setsAlarms && !queue.isEmpty() && queue.first().rank() < alarmMicros) {
            alarmMicros = queue.first().rank();
            alarm.cancel();
            alarm = time.after(Math.max(0, Math.min(WAIT_MICROS_MAX, alarmMicros - time.wallMicros())) * 1_000, () -> {
                alarmMicros = Long.MAX_VALUE;
                setsAlarms = false;
                time.inSlices(this::releaseNext);
            });
        }
    }

    private boolean releaseNext() {
        long now = time.wallMicros();
        if (queue.isEmpty() || queue.first().rank() > now) {
            start();
            return false;
        }
        long number = queue.first().order();
        remove(number);
        Order order = proposals.ledger().orders().byNumber(number);
        if (order != null && proposals.failures.careOf(order).routed()) {
            proposals.failures.at(order, () -> releaseOrWait(order, now));
        }
        return true;
    }

    /** A slice is not released while it could not trade, or all of a halt's slices would meet the market at once. */
    private void releaseOrWait(Order order, long now) {
        if (!mayTrade(order)) {
            put(order, now + HALTED_MICROS);
        } else if (!release(order)) {
            // The ledger goes by the open entry's time, which may be from before this slice began.
            put(order, Math.max(now + RETRY_MICROS, SliceSchedule.of(order).nextAfter(proposals.atMicros())));
        }
    }

    private boolean mayTrade(Order order) {
        for (Book book : liquidity.books(order)) {
            if (book.state() == Book.State.OPEN
                    && !liquidity.halted(book)
                    && liquidity.availability(book) != Availability.AWAY
                    && (!order.terms().options().reduceOnly() || mayCloseAt(book, order))) {
                return !proposals.ledger().history().holds(order);
            }
        }
        return false;
    }

    /** Any venue will do for a close that has nothing left to close, since its next slice then ends it. */
    private boolean mayCloseAt(Book book, Order close) {
        TraderPosition position =
                proposals.ledger().positions().of(close.holder(), close.key().contract());
        Side side = close.terms().yesSide();
        return side.cost(position.sizeOn(book.venue())) < 0
                || side.cost(position.size()) >= 0
                || liquidity.books(close).stream().noneMatch(other -> side.cost(position.sizeOn(other.venue())) < 0);
    }
}
