package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.BadField;
import io.crossvenue.api.fix.session.Header;
import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.api.fix.session.ReturnAddress;
import io.crossvenue.core.order.MessageNumber;
import io.crossvenue.fix.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The message that a request came in, for its answers to refer to.
 *
 * @param id the request's own ClOrdID or request id
 * @param resent the trader says that it may have sent this before, perhaps to another router
 * @param replayed the trader's engine has sent it again by number, perhaps long after the trader wanted it
 * @param renumbered it has PossResend, so the request may first have had another number
 * @param copiesStaleAtMicros when all that the trader sent before this copy of the message is stale
 * @param decidedMicros when the trader first sent this request, by its own clock, as far as the message shows
 * @param transactMicros the earlier of that and its TransactTime, which a copy with PossResend would keep
 */
public record Origin(
        String type,
        long sequence,
        String id,
        boolean resent,
        boolean replayed,
        boolean renumbered,
        long staleAtMicros,
        long copiesStaleAtMicros,
        long decidedMicros,
        long transactMicros,
        ReturnAddress address) {

    private static final long SECOND_MICROS = 1_000_000;

    static Origin of(Inbound message, int idTag) {
        return named(message, message.text(idTag));
    }

    /** By the trader's clock. */
    public long firstSentMicros() {
        return staleAtMicros - Header.AGE_MICROS_MAX;
    }

    /** Null if the request's first number is not known. */
    public @Nullable MessageNumber numberIn(long numbering) {
        return renumbered ? null : new MessageNumber(numbering, sequence, firstSentMicros());
    }

    static Origin named(Inbound message, String id) {
        long firstSentMicros = message.firstSentMicros();
        return new Origin(
                message.type(),
                message.sequence(),
                id,
                message.resent(),
                message.flag(Tag.POSS_DUP_FLAG),
                message.flag(Tag.POSS_RESEND),
                firstSentMicros + Header.AGE_MICROS_MAX,
                Math.max(firstSentMicros, message.micros(Tag.SENDING_TIME)) + Header.AGE_MICROS_MAX,
                decidedMicros(message),
                Math.min(firstSentMicros, transactMicros(message)),
                ReturnAddress.of(message));
    }

    private static long transactMicros(Inbound message) {
        try {
            return message.has(Tag.TRANSACT_TIME)
                    ? message.micros(Tag.TRANSACT_TIME) + (hasFraction(message) ? 0 : SECOND_MICROS)
                    : Long.MAX_VALUE;
        } catch (BadField onlyCopiesNeedIt) {
            return Long.MAX_VALUE;
        }
    }

    private static boolean hasFraction(Inbound message) {
        return message.text(Tag.TRANSACT_TIME).contains(".");
    }

    /** A PossResend has a new SendingTime, so only its TransactTime says where it stands to a cancel of all orders. */
    private static long decidedMicros(Inbound message) {
        boolean ordered = message.type().equals("D") || message.type().equals("q");
        if (!ordered || !message.flag(Tag.POSS_RESEND) || !message.has(Tag.TRANSACT_TIME)) {
            return message.firstSentMicros();
        }
        long transactMicros = message.micros(Tag.TRANSACT_TIME);
        // A time in whole seconds may have been cut short, and a cancel that is dated too early spares orders.
        boolean cutShort = message.type().equals("q")
                && transactMicros % SECOND_MICROS == 0
                && (!hasFraction(message) || message.firstSentMicros() % SECOND_MICROS == 0);
        return Math.min(message.firstSentMicros(), transactMicros + (cutShort ? SECOND_MICROS : 0));
    }
}
