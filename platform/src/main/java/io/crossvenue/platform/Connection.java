package io.crossvenue.platform;

import java.nio.ByteBuffer;
import java.util.OptionalLong;

/** One open byte stream, used only on its loop. */
public interface Connection {
    /** The host and port of the other end, or nothing if they are not known. */
    default String remoteAddress() {
        return "";
    }

    /** How long ago bytes last reached this machine, even if they have not been read. Empty if that cannot be told. */
    default OptionalLong quietForNs() {
        return OptionalLong.empty();
    }

    /** Takes a copy of the remaining bytes and never blocks. They leave by the end of this turn of the loop. */
    void send(ByteBuffer bytes);

    /** Makes what was sent leave now, for a caller that is about to block. */
    void flush();

    /** Bytes sent that the socket has not yet taken. The sender bounds this, usually by closing. */
    long backlogBytes();

    /**
     * May give the handler what has arrived, without waiting for the loop's next turn. The handler runs inside this call, so
     * make it only {@linkplain Loop#afterEachTask between tasks}.
     */
    default void poll() {}

    /** While paused nothing is received, and the other end's backlog grows. */
    void pauseReading(boolean paused);

    /**
     * Gives the connection to another loop and handler, which hears {@code opened} and then every byte that the old
     * handler had not been given. The old handler hears nothing more.
     */
    void moveTo(Loop loop, Handler handler);

    /** Writes what the socket takes at once, and closes. Nothing more is received; {@code closed} follows later. */
    void close();

    /**
     * From now on, whatever the other end has not acknowledged is dropped when this end closes, or its process dies.
     * Otherwise the kernel goes on sending it, for minutes if need be.
     */
    default void resetOnClose() {}

    /** What happens on a connection. */
    interface Handler {
        void opened(Connection connection);

        /** The bytes are any slice of the stream, valid only during the call. The handler takes all of them. */
        void received(ByteBuffer bytes);

        /** Called once, whichever end closed. */
        void closed(String why);
    }
}
