package io.crossvenue.router.call;

import io.crossvenue.replication.peer.Link;
import java.util.function.Supplier;

/** A {@link MessageLink} to another router. */
public record EncodedLink<T>(Link link) implements MessageLink<T> {
    public static <I, O> Link.Handler handler(Class<I> incoming, Handler<I, O> handler) {
        return new Inbox<>(incoming) {
            @Override
            protected void linked(Link link) {
                handler.linked(new EncodedLink<>(link));
            }

            @Override
            protected void received(Link link, I message) {
                handler.received(message);
            }

            @Override
            protected void unlinked(Link link) {
                handler.unlinked();
            }
        };
    }

    @Override
    public int router() {
        return link.router();
    }

    @Override
    public void send(T message) {
        link.send(WireCodec.encode(message));
    }

    @Override
    public void send(T message, byte[] encoded) {
        link.send(encoded);
    }

    @Override
    public void sendLazily(Supplier<T> message) {
        link.send(WireCodec.encode(message.get()));
    }

    @Override
    public void flush() {
        link.flush();
    }

    @Override
    public void close() {
        link.close();
    }
}
