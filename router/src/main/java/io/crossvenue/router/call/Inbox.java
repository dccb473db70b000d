package io.crossvenue.router.call;

import io.crossvenue.replication.peer.Link;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes a link's frames. One that cannot be read closes the link, and harms nothing else. */
public abstract class Inbox<T> implements Link.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

    private final Class<T> type;
    private @Nullable Link link;

    protected Inbox(Class<T> type) {
        this.type = type;
    }

    protected abstract void linked(Link link);

    protected abstract void received(Link link, T message);

    protected abstract void unlinked(Link link);

    @Override
    public final void opened(Link opened) {
        link = opened;
        linked(opened);
    }

    @Override
    public final void received(byte[] frame) {
        Link from = Objects.requireNonNull(link);
        T message;
        try {
            message = WireCodec.decode(frame, type);
        } catch (UncheckedIOException e) {
            LOG.warn("Closing a link to router {}, which sent something unreadable: {}", from.router(), e.getMessage());
            from.close();
            return;
        }
        received(from, message);
    }

    @Override
    public final void closed() {
        Link old = link;
        link = null;
        if (old != null) {
            unlinked(old);
        }
    }
}
