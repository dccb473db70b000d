package io.crossvenue.router.shard;

import io.crossvenue.core.Refusal;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Ask;
import io.crossvenue.router.call.Notice;

/** Where one call's answer goes. */
record Caller(Link link, Ask ask) {
    long id() {
        return ask.id();
    }

    String by() {
        return ask.by();
    }

    void tell(Notice notice) {
        link.send(Codec.encode(notice));
    }

    void refuse(Refusal refusal) {
        tell(new Notice.Refused(ask.id(), refusal.kind(), refusal.detail()));
    }
}
