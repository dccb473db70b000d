package io.crossvenue.platform.sockets;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What one thread has read from a socket and another has yet to take. One buffer fills while the other is being read. */
final class UnreadBytes {
    /** With this many waiting, the socket is read no further. It is what a loop takes from a socket of its own in one turn. */
    static final int FULL_BYTES = 64 << 10;

    private ByteBuffer filling = ByteBuffer.allocate(0);
    private ByteBuffer taken = ByteBuffer.allocate(0);
    private @Nullable String endReason;

    /** Returns how many bytes were waiting before. */
    synchronized int add(ByteBuffer bytes) {
        int before = filling.position();
        if (filling.remaining() < bytes.remaining()) {
            // Direct, like a socket's own buffers, so that the handlers' compiled code meets no new class.
            filling =
                    ByteBuffer.allocateDirect(2 * (before + bytes.remaining())).put(filling.flip());
        }
        filling.put(bytes);
        return before;
    }

    synchronized void end(String why) {
        endReason = why;
    }

    /** All that is waiting. It is valid until the next call. */
    synchronized ByteBuffer take() {
        ByteBuffer full = filling;
        filling = taken.clear();
        taken = full;
        return full.slice(0, full.position());
    }

    /** Null until the stream has ended and all of it has been taken. */
    synchronized @Nullable String endReason() {
        return filling.position() == 0 ? endReason : null;
    }
}
