package io.crossvenue.platform;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * Messages on a byte stream, each behind its length as four little-endian bytes. One instance reads one connection.
 * Memory grows with the bytes that have arrived, never with a length that the other end merely claims.
 */
public final class Frames {
    public static final int HEADER_BYTES = Integer.BYTES;
    private static final int KEPT_BYTES = 1 << 20;

    private final int frameBytesMax;
    private final Consumer<ByteBuffer> frames;
    private ByteBuffer partial = ByteBuffer.allocate(0);
    private int headerBytesRead;
    private int frameBytes;

    /** Each frame comes as a little-endian buffer from position 0 to its limit, valid only during the call. */
    public Frames(int frameBytesMax, Consumer<ByteBuffer> frames) {
        this.frameBytesMax = frameBytesMax;
        this.frames = frames;
    }

    /** Sends the remaining bytes as one frame. */
    public static void send(Connection connection, ByteBuffer frame) {
        connection.send(ByteBuffer.allocate(HEADER_BYTES).putInt(0, Integer.reverseBytes(frame.remaining())));
        connection.send(frame);
    }

    /** Takes the next slice of the stream. Returns false at a length out of bounds; the caller then closes. */
    public boolean receive(ByteBuffer bytes) {
        while (true) {
            while (headerBytesRead < HEADER_BYTES) {
                if (!bytes.hasRemaining()) {
                    return true;
                }
                frameBytes |= (bytes.get() & 0xff) << (Byte.SIZE * headerBytesRead++);
            }
            if (frameBytes < 0 || frameBytes > frameBytesMax) {
                return false;
            }
            int taken = Math.min(frameBytes - partial.position(), bytes.remaining());
            ByteBuffer piece = bytes.slice(bytes.position(), taken);
            bytes.position(bytes.position() + taken);
            if (taken == frameBytes) {
                deliver(piece);
            } else {
                keep(piece);
                if (partial.position() < frameBytes) {
                    return true;
                }
                deliver(partial.slice(0, frameBytes));
            }
        }
    }

    private void keep(ByteBuffer piece) {
        if (partial.remaining() < piece.remaining()) {
            long needed = (long) partial.position() + piece.remaining();
            partial = ByteBuffer.allocate((int) Math.min(2 * needed, frameBytesMax))
                    .put(partial.flip());
        }
        partial.put(piece);
    }

    private void deliver(ByteBuffer frame) {
        headerBytesRead = 0;
        frameBytes = 0;
        partial = partial.capacity() > KEPT_BYTES ? ByteBuffer.allocate(0) : partial.clear();
        frames.accept(frame.order(ByteOrder.LITTLE_ENDIAN));
    }
}
