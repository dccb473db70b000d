package io.crossvenue.router.call;

import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MessageLink} between two loops of one router. Messages are immutable, so they pass as they are, and all
 * that one turn sends wakes the other thread once.
 */
public final class DirectLink<T> implements MessageLink<T> {
    /** The link closes if its other end leaves this many messages unread. */
    static final int UNREAD_MAX = 200_000;

    private final int router;
    private final Loop loop;
    private final Loop farLoop;
    private final AtomicInteger unread = new AtomicInteger();
    private final Runnable flush = this::flush;
    private final Runnable closed;
    private List<Supplier<T>> gathered = new ArrayList<>();
    private Consumer<T> deliver = message -> {};
    private Runnable closeFarEnd = () -> {};
    private boolean open = true;

    private DirectLink(int router, Loop loop, Loop farLoop, Runnable closed) {
        this.router = router;
        this.loop = loop;
        this.farLoop = farLoop;
        this.closed = closed;
    }

    /** Links two handlers, and links them again whenever the link closes. Call it on the far loop. */
    public static <I, O> void keepLinked(
            int router, Loop loop, Handler<I, O> handler, Loop farLoop, Supplier<Handler<O, I>> farHandlers) {
        Handler<O, I> farHandler = farHandlers.get();
        DirectLink<O> near = new DirectLink<>(router, loop, farLoop, () -> {
            handler.unlinked();
            farLoop.execute(() -> keepLinked(router, loop, handler, farLoop, farHandlers));
        });
        DirectLink<I> far = new DirectLink<>(router, farLoop, loop, farHandler::unlinked);
        near.join(far, farHandler::received);
        far.join(near, handler::received);
        loop.execute(() -> handler.linked(near));
        farHandler.linked(far);
    }

    /** Passes one link's messages on to a handler on another loop, and that one's back. The result belongs to {@code loop}. */
    public static <I, J, O> Handler<I, O> relay(
            Loop loop, Function<I, J> prepare, Loop farLoop, Handler<J, O> farHandler) {
        return new Handler<>() {
            private @Nullable DirectLink<J> near;

            @Override
            public void linked(MessageLink<O> outer) {
                near = new DirectLink<>(outer.router(), loop, farLoop, outer::close);
                DirectLink<O> far = new DirectLink<>(outer.router(), farLoop, loop, farHandler::unlinked);
                near.join(far, farHandler::received);
                far.join(near, outer::send);
                farLoop.execute(() -> farHandler.linked(far));
            }

            @Override
            public void received(I message) {
                Objects.requireNonNull(near).send(prepare.apply(message));
            }

            @Override
            public void unlinked() {
                Objects.requireNonNull(near).close();
            }
        };
    }

    private void join(DirectLink<?> farEnd, Consumer<T> receiver) {
        closeFarEnd = farEnd::close;
        deliver = message -> {
            if (farEnd.open) {
                receiver.accept(message);
            }
        };
    }

    @Override
    public int router() {
        return router;
    }

    @Override
    public void send(T message) {
        sendLazily(() -> message);
    }

    @Override
    public void send(T message, byte[] encoded) {
        send(message);
    }

    @Override
    public void sendLazily(Supplier<T> message) {
        if (open) {
            if (gathered.isEmpty()) {
                loop.execute(flush);
            }
            gathered.add(message);
        }
    }

    @Override
    public void flush() {
        if (gathered.isEmpty()) {
            return;
        }
        List<Supplier<T>> batch = gathered;
        gathered = new ArrayList<>();
        int backlog = unread.addAndGet(batch.size());
        farLoop.execute(() -> {
            unread.addAndGet(-batch.size());
            batch.forEach(message -> deliver.accept(message.get()));
        });
        if (backlog > UNREAD_MAX) {
            close();
        }
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            flush();
            loop.execute(closed);
            farLoop.execute(closeFarEnd);
        }
    }
}
