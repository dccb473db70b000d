package io.crossvenue.fix;

import io.crossvenue.platform.Connection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries whole messages. It cuts the stream into frames, closes on anything malformed or when the
 * other end stops reading, and delivers nothing once it is closing.
 */
public abstract class FramedHandler implements Connection.Handler {
    private final int frameBytesMax;
    private final HeldInput held = new HeldInput();
    private ByteBuffer unread = ByteBuffer.allocate(512).order(ByteOrder.LITTLE_ENDIAN);
    private @Nullable Connection connection;
    private @Nullable String closing;
    private boolean holding;
    private boolean releasing;

    protected FramedHandler(int frameBytesMax) {
        this.frameBytesMax = frameBytesMax;
    }

    /** The length of the frame that starts at the buffer's position, or 0 if that cannot be told yet. */
    protected abstract int frameBytes(ByteBuffer unread);

    /** One whole frame, from position to limit of a heap buffer. It may throw {@link MalformedException}. */
    protected abstract void frame(ByteBuffer frame);

    protected abstract void connected();

    /** Called once, and never during a call to {@link #close(String)}. */
    protected abstract void ended(String why);

    /** The frames of one read have all been delivered. It is also called if one of them closed the connection. */
    protected void readEnded() {}

    /** Bytes have come while the input is held. */
    protected void heardWhileHeld() {}

    /** Must close the connection, and may say something first. */
    protected void unreadable(String why) {
        close(why);
    }

    public final boolean isOpen() {
        return connection != null && closing == null;
    }

    /** Also abandons a connection that is still being made. The first reason given is the one reported. */
    public final void close(String why) {
        if (closing == null) {
            closing = why;
            if (connection != null) {
                connection.close();
            }
        }
    }

    /** Bytes written that the socket has not yet taken. */
    public final long backlogBytes() {
        return connection == null ? 0 : connection.backlogBytes();
    }

    /** See {@link Connection#quietForNs}. */
    public final OptionalLong quietForNs() {
        return connection == null ? OptionalLong.empty() : connection.quietForNs();
    }

    public final void flush() {
        if (connection != null && closing == null) {
            connection.flush();
        }
    }

    public void pauseReading(boolean paused) {
        pauseSocket(paused);
    }

    private void pauseSocket(boolean paused) {
        if (connection != null && closing == null) {
            connection.pauseReading(paused);
        }
    }

    /**
     * While the input is held no more reads are cut into frames, but the socket is still read, up to a bound. Letting go
     * delivers what has gathered, so never do that during {@link #frame}.
     */
    public void holdInput(boolean now) {
        boolean wasFull = held.isFull();
        holding = now;
        while (!holding && !held.isEmpty()) {
            releaseOldest();
        }
        if (wasFull && !held.isFull()) {
            pauseSocket(false);
        }
    }

    private void releaseOldest() {
        releasing = true;
        deliver(held.take());
        releasing = false;
    }

    /** Whether the frame that is being delivered came earlier, while the input was held. */
    protected final boolean wasHeld() {
        return releasing;
    }

    protected final int heldInputBytes() {
        return held.bytes();
    }

    /** Whether so much input is held that the socket is no longer read. */
    public final boolean heldInputFull() {
        return held.isFull();
    }

    protected final void write(ByteBuffer bytes, long backlogBytesMax) {
        if (connection == null || closing != null) {
            return;
        }
        if (connection.backlogBytes() > backlogBytesMax) {
            close("the other end is not reading: over " + backlogBytesMax + " bytes are waiting");
        } else {
            connection.send(bytes);
        }
    }

    @Override
    public final void opened(Connection opened) {
        connection = opened;
        if (closing == null) {
            connected();
        } else {
            opened.close();
        }
    }

    @Override
    public final void received(ByteBuffer bytes) {
        if (!holding) {
            deliver(bytes);
            return;
        }
        held.add(bytes);
        if (held.isFull()) {
            pauseSocket(true);
        }
        heardWhileHeld();
    }

    private void deliver(ByteBuffer bytes) {
        try {
            while (bytes.hasRemaining() && closing == null) {
                take(bytes);
                deliverWholeFrames();
            }
        } catch (MalformedException e) {
            unreadable("malformed input: " + e.getMessage());
        }
        readEnded();
    }

    @Override
    public final void closed(String why) {
        while (!held.isEmpty()) {
            releaseOldest(); // The other end sent this before it hung up.
        }
        if (closing == null) {
            closing = why;
        }
        ended(closing);
    }

    private void take(ByteBuffer bytes) {
        if (unread.remaining() < bytes.remaining() && unread.capacity() < frameBytesMax) {
            int capacity = Math.min(frameBytesMax, 2 * (unread.position() + bytes.remaining()));
            unread = ByteBuffer.allocate(capacity).order(unread.order()).put(unread.flip());
        }
        int count = Math.min(unread.remaining(), bytes.remaining());
        bytes.get(unread.array(), unread.position(), count);
        unread.position(unread.position() + count);
    }

    private void deliverWholeFrames() {
        int end = unread.flip().limit();
        while (closing == null) {
            int start = unread.position();
            int length = frameBytes(unread);
            if (length > frameBytesMax) {
                throw new MalformedException("a message of " + length + " bytes is over the limit of " + frameBytesMax);
            }
            if (length == 0 || length > end - start) {
                break;
            }
            frame(unread.limit(start + length));
            unread.limit(end).position(start + length);
        }
        unread.compact();
    }
}
