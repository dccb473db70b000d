package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;

/**
 * The message that a request came in, for its answers to refer to.
 *
 * @param id the request's own ClOrdID or request id
 * @param resent the trader says that it may have sent this before, perhaps to another router
 */
public record Origin(String type, long sequence, String id, boolean resent) {
    static Origin of(Inbound message, int idTag) {
        return new Origin(message.type(), message.sequence(), message.text(idTag), message.resent());
    }
}
