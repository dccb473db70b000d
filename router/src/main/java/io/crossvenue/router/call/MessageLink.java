package io.crossvenue.router.call;

import java.util.function.Supplier;

/** One end of a link between a front and a replica: messages in order, with no gaps. Used only on its loop. */
public interface MessageLink<T> {
    /** The router at the other end. */
    int router();

    void send(T message);

    /** For a message that has been encoded already. */
    void send(T message, byte[] encoded);

    /** Leaves the making of the message to the other end's thread, where that is in this process. */
    void sendLazily(Supplier<T> message);

    /** Makes what was sent leave now, and not at the end of this turn of the loop. */
    void flush();

    void close();

    /** What happens at one end, which receives {@code I} and sends {@code O}. */
    interface Handler<I, O> {
        void linked(MessageLink<O> link);

        void received(I message);

        void unlinked();
    }
}
