package io.crossvenue.client.admin;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fill, or a correction of one, as one side recorded it. Its figures are the venue's own, which are of the opposite
 * outcome where it lists that.
 *
 * @param trade the side and the symbol, as in "buy RAIN-5"; empty if the line does not have them
 * @param figures null for a bust that does not repeat them
 * @param atMicros the venue's time, if {@code venuesTime}; else when the desk heard of it
 * @param byHand an operator settled its child, so the desk's execution ids need not be the venue's
 * @param place among the lines of a venue's record, which orders those of one time
 */
record RecordedFill(
        boolean byVenue,
        Kind kind,
        String venue,
        String childId,
        String execId,
        String trade,
        @Nullable Figures figures,
        long atMicros,
        boolean venuesTime,
        boolean byHand,
        long place) {
    enum Kind {
        FILL,
        BUST,
        PRICE,
        /** A venue's line for the child itself, which gives its fills their side and symbol. */
        ORDER
    }

    /** A size in hundredths of a contract, and what it traded for and its fee in millionths of a dollar. */
    record Figures(long size, long value, long feeMicros) {
        static final Figures NONE = new Figures(0, 0, 0);

        static Figures of(long size, int price, long feeMicros) {
            return new Figures(size, Sizes.valueMicros(price, size), feeMicros);
        }

        Figures plus(Figures other) {
            return new Figures(size + other.size, value + other.value, feeMicros + other.feeMicros);
        }

        Figures minus(Figures other) {
            return new Figures(size - other.size, value - other.value, feeMicros - other.feeMicros);
        }

        String describe() {
            String price = size != 0 && value % size == 0
                    ? " at " + Dollars.priceText(value / size)
                    : " for " + Dollars.moneyText(value);
            return Sizes.text(size) + price + ", fee " + Dollars.moneyText(feeMicros);
        }
    }

    boolean isCorrection() {
        return kind == Kind.BUST || kind == Kind.PRICE;
    }

    List<String> child() {
        return List.of(venue, childId);
    }

    /** What both sides call it. */
    List<String> identity() {
        return List.of(venue, childId, execId, kind.name());
    }
}
