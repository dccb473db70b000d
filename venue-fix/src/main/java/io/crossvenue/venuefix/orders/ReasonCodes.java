package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.venuefix.orders.Reply.Reason;
import java.util.List;

/** Reasons as the values of the four tags that carry one: FIX's own value where that tag has one, else ours from 100. */
final class ReasonCodes {
    private static final List<Reason> REASONS = List.of(Reason.values());

    private ReasonCodes() {}

    static FixWriter write(FixWriter out, int tag, Reason reason) {
        return reason == Reason.NONE ? out : out.number(tag, code(tag, reason));
    }

    static Reason read(FixFields in, int tag) {
        if (!in.has(tag)) {
            return Reason.NONE;
        }
        long code = in.number(tag);
        for (Reason reason : REASONS) {
            if (reason != Reason.NONE && code(tag, reason) == code) {
                return reason;
            }
        }
        return Reason.UNRECOGNISED;
    }

    private static int code(int tag, Reason reason) {
        boolean order = tag == Tag.ORD_REJ_REASON;
        boolean cancel = tag == Tag.CXL_REJ_REASON;
        return switch (reason) {
            case NONE, UNRECOGNISED -> 99;
            case REFUSED -> order ? 0 : cancel ? 2 : 100;
            case RATE_LIMIT -> 101;
            case HALTED -> 102;
            case CLOSED -> order ? 2 : 103;
            case TOO_LATE -> order ? 4 : cancel ? 0 : 104;
            case INVALID -> 105;
            case SELF_TRADE -> 106;
            case UNKNOWN_ORDER -> order ? 5 : cancel ? 1 : 107;
            case DUPLICATE -> order || cancel ? 6 : 108;
            case UNAVAILABLE -> 109;
            case REQUESTED -> 110;
            case WOULD_TAKE -> 111;
            case EXPIRED -> 112;
            case NO_FUNDS -> 113;
        };
    }
}
