package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.fix.Tag;

/**
 * A fill's figures. Those that cannot be read become an impossible size, which the router never books and holds against the
 * venue. Closing the session instead would only let more children out at each logon.
 */
record ReportedFigures(int price, long size, long feeMicros) {
    static ReportedFigures read(FixFields in, int priceTag, int sizeTag, int feeTag) {
        try {
            return new ReportedFigures(
                    Dialect.price(in, priceTag), atLeast(1, in, sizeTag), in.decimal(feeTag, Dialect.MONEY_DECIMALS));
        } catch (MalformedException e) {
            return new ReportedFigures(0, Reply.IMPOSSIBLE_SIZE, 0);
        }
    }

    /** The child's cumulative size, on the same terms. */
    static long filled(FixFields in) {
        return size(in, Tag.CUM_QTY);
    }

    static long size(FixFields in, int tag) {
        try {
            return atLeast(0, in, tag);
        } catch (MalformedException e) {
            return Reply.IMPOSSIBLE_SIZE;
        }
    }

    private static long atLeast(long least, FixFields in, int tag) {
        long size = Quantities.read(in, tag);
        if (size < least || size > Quantities.MAX) {
            throw new MalformedException("tag " + tag + " is not a size");
        }
        return size;
    }
}
