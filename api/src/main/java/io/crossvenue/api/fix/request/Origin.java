package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Header;
import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.api.fix.session.ReturnAddress;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.fix.Tag;
import java.util.concurrent.TimeUnit;

/**
 * The message that a request came in, for its answers to refer to.
 *
 * @param id the request's own ClOrdID or request id
 * @param resent the trader says that it may have sent this before, perhaps to another router
 * @param replayed the trader's engine has sent it again by number, perhaps long after the trader wanted it
 * @param copiesStaleAtMicros when all that the trader sent before this copy of the message is stale
 */
public record Origin(
        String type,
        long sequence,
        String id,
        boolean resent,
        boolean replayed,
        long staleAtMicros,
        long copiesStaleAtMicros,
        ReturnAddress address) {

    static Origin of(Inbound message, int idTag) {
        return named(message, message.text(idTag));
    }

    /**
     * Whether the order was sent after this message first was, so that the message cannot have meant it.
     *
     * @param nowMicros the cluster's time, as this copy of the message is handled
     */
    public boolean precedes(Order order, long nowMicros) {
        FixOrigin entry = order.submitted().options().fix();
        if (entry != null) {
            return staleAtMicros < entry.staleAtMicros();
        }
        // Whole seconds are put down to the trader's clock, and the rest to the message's journey.
        long skewSec = TimeUnit.MICROSECONDS.toSeconds(nowMicros - (copiesStaleAtMicros - Header.AGE_MICROS_MAX));
        return staleAtMicros - Header.AGE_MICROS_MAX + TimeUnit.SECONDS.toMicros(skewSec) < order.createdAtMicros();
    }

    static Origin named(Inbound message, String id) {
        long firstSentMicros = message.firstSentMicros();
        return new Origin(
                message.type(),
                message.sequence(),
                id,
                message.resent(),
                message.flag(Tag.POSS_DUP_FLAG),
                firstSentMicros + Header.AGE_MICROS_MAX,
                Math.max(firstSentMicros, message.micros(Tag.SENDING_TIME)) + Header.AGE_MICROS_MAX,
                ReturnAddress.of(message));
    }
}
