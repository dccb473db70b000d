package io.crossvenue.core.position;

import io.crossvenue.core.Hundredths;

/**
 * What a result paid one holder on one venue. A changed result or a late bust adds a row with the difference. It is stored, so
 * components are only ever added, at the end.
 *
 * @param number rises with each of its shard's rows
 * @param account empty unless the trader is a broker
 * @param size of YES; negative if it is short, or if the row takes size back
 * @param payout what YES pays, in ten-thousandths of a dollar
 */
public record Settlement(
        long number,
        String trader,
        String account,
        String contract,
        String venue,
        @Hundredths long size,
        int payout,
        long atMicros) {}
