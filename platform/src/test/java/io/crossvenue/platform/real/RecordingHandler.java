package io.crossvenue.platform.real;

import io.crossvenue.platform.Connection;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** A handler that keeps what it hears. */
class RecordingHandler implements Connection.Handler {
    final CompletableFuture<Connection> opened = new CompletableFuture<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    public void opened(Connection connection) {
        opened.complete(connection);
    }

    @Override
    public void received(ByteBuffer slice) {
        byte[] copy = new byte[slice.remaining()];
        slice.get(copy);
        bytes.writeBytes(copy);
    }

    @Override
    public void closed(String why) {
        closed.complete(why);
    }
}
