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
 * @param decided when the trader first sent this request, as far as the message shows
 * @param transactMicros the latest that its TransactTime can mean, which a copy with PossResend would keep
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
        Decided decided,
        long transactMicros,
        ReturnAddress address) {

    private static final long SECOND_MICROS = 1_000_000;

    /**
     * A span on the trader's clock.
     *
     * @param backdated it is that of an earlier message
     */
    public record Decided(long earliestMicros, long latestMicros, boolean backdated) {}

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
                decided(message),
                Math.min(sentByMicros(message), transactMicros(message)),
                ReturnAddress.of(message));
    }

    private static long transactMicros(Inbound message) {
        try {
            return message.has(Tag.TRANSACT_TIME)
                    ? message.micros(Tag.TRANSACT_TIME) + cutMicros(message, Tag.TRANSACT_TIME)
                    : Long.MAX_VALUE;
        } catch (BadField onlyCopiesNeedIt) {
            return Long.MAX_VALUE;
        }
    }

    /** How much may have been cut from a time that is stated in whole seconds. */
    private static long cutMicros(Inbound message, int tag) {
        return message.text(tag).contains(".") ? 0 : SECOND_MICROS - 1;
    }

    private static long sentByMicros(Inbound message) {
        return message.firstSentMicros() + cutMicros(message, Tag.SENDING_TIME);
    }

    /** A PossResend has a new SendingTime, so only its TransactTime says where it stands to a cancel of all orders. */
    private static Decided decided(Inbound message) {
        boolean ordered = message.type().equals("D") || message.type().equals("q");
        long micros = ordered && message.flag(Tag.POSS_RESEND) && message.has(Tag.TRANSACT_TIME)
                ? message.micros(Tag.TRANSACT_TIME)
                : Long.MAX_VALUE;
        if (micros >= sentByMicros(message)) {
            return new Decided(message.firstSentMicros(), message.firstSentMicros(), false);
        }
        // Some clocks count whole seconds, and still write a fraction.
        boolean whole = micros % SECOND_MICROS == 0 && message.firstSentMicros() % SECOND_MICROS == 0;
        long latestMicros = micros + (whole ? SECOND_MICROS - 1 : cutMicros(message, Tag.TRANSACT_TIME));
        return new Decided(micros, Math.min(sentByMicros(message), latestMicros), true);
    }
}
