package io.crossvenue.core.position;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.money.Sizes;

/**
 * What a result paid one holder on one venue. A changed result takes the old row back and adds a new one, and a late bust adds
 * the difference.
 *
 * @param number counts its shard's rows
 * @param holder see {@link Holders}
 * @param venue empty for carried size
 * @param size of YES; negative if it is short, or if the row takes size back
 * @param payout what YES pays, in ten-thousandths of a dollar
 */
public record Settlement(
        long number,
        String holder,
        String contract,
        String venue,
        @Hundredths long size,
        int payout) {
    public long cashMicros() {
        return Sizes.valueMicros(payout, size);
    }
}
