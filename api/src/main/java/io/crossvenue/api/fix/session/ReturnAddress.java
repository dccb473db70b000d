package io.crossvenue.api.fix.session;

import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Terms;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.util.ArrayList;
import java.util.List;

/** A message's routing fields turned around, so that a hub can pass each answer to whoever asked. */
public record ReturnAddress(List<FixOrigin.Field> fields) {
    private static final int[][] OPPOSITES = {
        {Tag.SENDER_SUB_ID, Tag.TARGET_SUB_ID},
        {Tag.SENDER_LOCATION_ID, Tag.TARGET_LOCATION_ID},
        {Tag.ON_BEHALF_OF_COMP_ID, Tag.DELIVER_TO_COMP_ID},
        {Tag.ON_BEHALF_OF_SUB_ID, Tag.DELIVER_TO_SUB_ID},
        {Tag.ON_BEHALF_OF_LOCATION_ID, Tag.DELIVER_TO_LOCATION_ID}
    };

    /** Throws {@link BadField} for a field that could not be sent back as it came. */
    public static ReturnAddress of(Inbound message) {
        List<FixOrigin.Field> fields = new ArrayList<>();
        for (int[] pair : OPPOSITES) {
            for (int from = 0; from < 2; from++) {
                if (message.has(pair[from])) {
                    fields.add(new FixOrigin.Field(pair[1 - from], message.text(pair[from])));
                }
            }
        }
        return new ReturnAddress(List.copyOf(fields));
    }

    /** For the Reject of a message whose routing fields may be what is wrong with it. */
    static ReturnAddress orNone(Inbound message) {
        try {
            return of(message);
        } catch (BadField e) {
            return new ReturnAddress(List.of());
        }
    }

    /** That of the message that entered an order. */
    public static ReturnAddress of(Terms terms) {
        FixOrigin origin = terms.options().fix();
        return new ReturnAddress(origin == null ? List.of() : origin.routing());
    }

    /** These are header fields, so they go before any of the body. */
    public FixWriter writeTo(FixWriter out) {
        fields.forEach(field -> out.text(field.tag(), field.value()));
        return out;
    }
}
