package io.crossvenue.router.call;

import io.crossvenue.router.Mailbox;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prototype: a link whose socket and codec are on another thread than its handler. */
public final class RelayedLink<I, O> implements MessageLink.Handler<I, O>, MessageLink<O> {
    private final Mailbox out;
    private final Mailbox in;
    private final Handler<I, O> handler;
    private @Nullable MessageLink<O> link;

    public RelayedLink(Mailbox out, Mailbox in, Handler<I, O> handler) {
        this.out = out;
        this.in = in;
        this.handler = handler;
    }

    @Override
    public void linked(MessageLink<O> opened) {
        link = opened;
        in.post(() -> handler.linked(this));
    }

    @Override
    public int router() {
        return link().router();
    }

    @Override
    public void flush() {
        out.flush();
    }

@Override
public void received(I message) {
in.post(() -> handler.received(message));
}

@Override
public void unlinked() {
in.post(() -> handler.unlinked());
}

@Override
public void send(O message) {
out.post(() -> link().send(message));
}

@Override
public void send(O message, byte[] encoded) {
out.post(() -> link().send(message, encoded));
}

@Override
public void sendLazily(Supplier<O> message) {
out.post(() -> link().sendLazily(message));
}

@Override
public void close() {
out.post(() -> link().close());
}

    private MessageLink<O> link() {
        return Objects.requireNonNull(link);
    }
}
