package io.crossvenue.core.order;

import java.util.List;

/**
 * What an order keeps of the FIX message that entered it. A repeat is another message, so none of this is compared.
 *
 * @param token tells this message from any other with the same ClOrdID; 0 if it was marked as sent before
 * @param staleAtMicros past this time the message can no longer become an order
 * @param routing the header fields that address the order's reports
 */
public record FixOrigin(long token, long staleAtMicros, List<Field> routing) {
    /** A field, under the tag that it has in a report. */
    public record Field(int tag, String value) {}
}
