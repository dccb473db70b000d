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
 * @param restated see {@link Restatements}
 */
public record Settlement(
        long number,
        String holder,
        String contract,
        String venue,
        @Hundredths long size,
        int payout,
        boolean restated) {
    public long cashMicros() {
        return Sizes.valueMicros(payout, size);
    }

    /** Two sets of one contract's rows have the same sum of these if they pay each holder the same. */
    long checksum() {
        return size
                * (SettlementMark.START
                                .after(new Settlement(0, holder, "", venue, 0, payout, false))
                                .hash()
                        | 1);
    }
}
