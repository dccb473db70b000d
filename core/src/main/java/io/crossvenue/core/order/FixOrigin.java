package io.crossvenue.core.order;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an order keeps of the FIX message that entered it. A repeat is another message, so none of this is compared.
 *
 * @param token tells this message from any other with the same ClOrdID; 0 if it was marked as sent before
 * @param staleAtMicros past this time the message can no longer become an order
 * @param routing the header fields that address the order's reports
 * @param enteredBy the Logon of the connection that it came in on; null up to release 0.4.0
 * @param firstSentMicros by its engine's clock; 0 up to release 0.5.0
 * @param number null if it had PossResend, and up to release 0.5.0
 */
public record FixOrigin(
        long token,
        long staleAtMicros,
        List<Field> routing,
        @Nullable SessionLogon enteredBy,
        long firstSentMicros,
        @Nullable MessageNumber number) {
    /** One Logon of a SenderCompID. The number rises with each. */
    public record SessionLogon(String senderCompId, long number) {
        boolean isBefore(SessionLogon other) {
            return senderCompId.equals(other.senderCompId) && number < other.number;
        }
    }

    /** Whether the engine entered this order only after it had left the connection of that Logon. */
    public boolean follows(SessionLogon earlier) {
        return enteredBy != null && earlier.isBefore(enteredBy);
    }

    /** Whether the engine entered this order on a connection before that of this Logon. */
    public boolean precedes(SessionLogon later) {
        return enteredBy != null && enteredBy.isBefore(later);
    }

    /** A field, under the tag that it has in a report. */
    public record Field(int tag, String value) {}
}
