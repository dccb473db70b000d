package io.crossvenue.router.venues;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands between a venue's socket and its handler: it is the socket's handler, and the handler's connection. */
abstract class InterposedConnection implements Connection, Connection.Handler {
    final Loop loop;
    final Connection.Handler handler;
    private @Nullable Connection socket;

    InterposedConnection(Loop loop, Connection.Handler handler) {
        this.loop = loop;
        this.handler = handler;
    }

    @Override
    public final void opened(Connection opened) {
        socket = opened;
        prepare(opened);
        handler.opened(this);
    }

    @Override
    public final void flush() {
        socket().flush();
    }

    @Override
    public final long backlogBytes() {
        return socket().backlogBytes();
    }

    @Override
    public final void resetOnClose() {
        socket().resetOnClose();
    }

    @Override
    public final void moveTo(Loop other, Connection.Handler next) {
        throw new UnsupportedOperationException("a connection to a venue stays on its loop");
    }

    /** Called before the handler can send anything. */
    void prepare(Connection opened) {}

    final boolean hasOpened() {
        return socket != null;
    }

    final Connection socket() {
        return Objects.requireNonNull(socket);
    }
}
