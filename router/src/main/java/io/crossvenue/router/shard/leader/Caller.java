package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Refusal;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.WireCodec;

/** Where one call's answer goes. */
public record Caller(Link link, CallEnvelope envelope) {
    public long id() {
        return envelope.id();
    }

    public String by() {
        return envelope.by();
    }

    public void tell(Notice notice) {
        byte[] frame = WireCodec.encode(notice);
        if (frame.length <= Link.FRAME_BYTES_MAX) {
            link.send(frame);
        } else {
            Refusal.Kind kind = envelope.call().writes() ? Refusal.Kind.OUTCOME_UNKNOWN : Refusal.Kind.UNAVAILABLE;
            refuse(new Refusal(kind, "an order has too many fills to be sent to another router"));
        }
    }

    public void refuse(Refusal refusal) {
        tell(new Notice.Refused(envelope.id(), refusal.kind(), refusal.detail()));
    }
}
