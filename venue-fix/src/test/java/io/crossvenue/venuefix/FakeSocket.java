package io.crossvenue.venuefix;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** A network of one connection, whose other end is the test. */
public final class FakeSocket implements Network, Connection {
    public Connection.Handler handler;
    public long backlogBytes;
    public boolean closed;
    private final ByteArrayOutputStream sent = new ByteArrayOutputStream();

    /** What has been sent since the last call. */
    public byte[] drain() {
        byte[] bytes = sent.toByteArray();
        sent.reset();
        return bytes;
    }

    /** Delivers the bytes in slices of this size, then reports a close if there was one. */
    public void deliver(byte[] bytes, int sliceBytes) {
        for (int at = 0; at < bytes.length; at += sliceBytes) {
            handler.received(ByteBuffer.wrap(bytes, at, Math.min(sliceBytes, bytes.length - at)));
        }
        reportClose();
    }

    public void reportClose() {
        if (closed) {
            handler.closed("closed by this end");
        }
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler connecting) {
        handler = connecting;
    }

    @Override
    public void send(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            sent.write(bytes.get());
        }
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void close() {
        closed = true;
    }

    @Override
    public void flush() {}

    @Override
    public void pauseReading(boolean paused) {}

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void moveTo(Loop loop, Connection.Handler next) {
        throw new UnsupportedOperationException();
    }
}
