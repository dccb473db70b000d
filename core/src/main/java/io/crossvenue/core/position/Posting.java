package io.crossvenue.core.position;

import io.crossvenue.core.order.Basis;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a position: a new trade, or other figures for one that has been booked.
 *
 * @param was null for a new trade
 * @param lots the parts of {@code was}, oldest first. There are several only if a fill was heard of in pieces.
 */
record Posting(@Nullable Booking was, Booking now, List<Lot> lots) {
    /** Size that was booked at once, and what was held before it. Those are null if nothing recorded them. */
    record Lot(long size, @Nullable Basis onVenue, @Nullable Basis overall) {}

    static Posting of(Booking trade) {
        return new Posting(null, trade, List.of());
    }

    /** Takes an adjustment's trade out. */
    static Posting undoing(Booking trade, @Nullable BookedAdjustment booked) {
        return new Posting(
                trade,
                trade.busted(),
                List.of(
                        booked == null
                                ? new Lot(trade.size(), null, null)
                                : new Lot(trade.size(), booked.onVenue(), booked.overall())));
    }

    /** Of the order's correction in this place. */
    static Posting of(Order order, int place) {
        return of(
                order.terms(),
                order.corrections().get(place),
                order.fills(),
                order.corrections().subList(0, place));
    }

    static Posting of(Terms terms, Correction correction, List<Fill> allFills, List<Correction> allEarlier) {
        Fill trade = correction.trade();
        Predicate<Fill> same =
                fill -> fill.execId().equals(trade.execId()) && fill.childId().equals(trade.childId());
        List<Fill> net = allFills.stream().filter(same).toList();
        List<Lot> lots = net.stream().map(fill -> lotOf(terms, fill)).toList();
        for (Correction earlier : allEarlier) {
            if (same.test(earlier.trade())) {
                net = Correction.net(net, List.of(earlier));
                lots = earlier.kind() == Correction.Kind.LATE_FILL
                        ? Stream.concat(lots.stream(), Stream.of(lotOf(terms, earlier.trade())))
                                .toList()
                        : cutTo(standing(terms, net, trade).size(), lots);
            }
        }
        return new Posting(
                standing(terms, net, trade), standing(terms, Correction.net(net, List.of(correction)), trade), lots);
    }

    long size() {
        return now.size() - (was == null ? 0 : was.size());
    }

    long cashMicros() {
        return now.cashMicros() - (was == null ? 0 : was.cashMicros());
    }

    long feeMicros() {
        return now.feeMicros() - (was == null ? 0 : was.feeMicros());
    }

    /** For a venue's cost whose trades are not at hand. It stays known only through a new trade, or a correction of the last one. */
    Cost applyTo(Cost held) {
        if (was == null) {
            return held.trade(now.size(), now.price());
        }
        Basis before = lots.get(0).onVenue;
        return before != null
                        && Cost.of(before)
                                .trade(was.size(), was.price())
                                .basis(0)
                                .equals(held.basis(0))
                ? Cost.of(before).trade(now.size(), now.price())
                : held.correctedWithoutRecord(was, now).unknown();
    }

    /** Whether it adds a lot, as a late fill does. */
    boolean grows() {
        return was == null || Math.abs(now.size()) > Math.abs(was.size());
    }

    /** What a correction does to the size and price of each lot, the newest first. */
    List<Posting> byLot() {
        List<Lot> left = cutTo(now.size(), lots);
        List<Posting> pieces = new ArrayList<>();
        for (int i = lots.size() - 1; i >= 0; i--) {
            pieces.add(new Posting(
                    new Booking(
                            now.venue(),
                            lots.get(i).size,
                            Objects.requireNonNull(was).price(),
                            0),
                    new Booking(now.venue(), left.get(i).size, now.price(), 0),
                    List.of(lots.get(i))));
        }
        return pieces;
    }

    /** The same lots, of which the newest have shrunk so that all come to no more than this size. */
    private static List<Lot> cutTo(long size, List<Lot> lots) {
        List<Lot> cut = new ArrayList<>();
        long room = Math.abs(size);
        for (Lot lot : lots) {
            long kept = Math.min(room, Math.abs(lot.size));
            cut.add(new Lot(Long.signum(lot.size) * kept, lot.onVenue, lot.overall));
            room -= kept;
        }
        return cut;
    }

    private static Lot lotOf(Terms terms, Fill fill) {
        return new Lot(Booking.of(terms, fill).size(), fill.heldBefore(), fill.heldOverall());
    }

    private static Booking standing(Terms terms, List<Fill> net, Fill about) {
        return Booking.of(terms, net.isEmpty() ? about.with(about.price(), 0, 0) : net.get(0));
    }
}
