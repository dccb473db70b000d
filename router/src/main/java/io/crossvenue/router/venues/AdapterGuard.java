package io.crossvenue.router.venues;

import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an adapter's code for one session: the router's calls, and the tasks and handlers that the adapter gives to its loop
 * and network. What that code throws ends the session, as a broken connection would. What the router throws while it
 * hears the adapter is never taken for the adapter's failure.
 */
final class AdapterGuard {
    private final VenueAccess real;
    private final Consumer<Throwable> faults;
    private final Consumer<String> closed;
    private final List<Connection> sockets = new ArrayList<>();
    private Runnable close = () -> {};
    private @Nullable Throwable routersFailure;
    private boolean failed;

    AdapterGuard(VenueAccess real, Consumer<Throwable> faults, Consumer<String> closed) {
        this.real = real;
        this.faults = faults;
        this.closed = closed;
    }

    /** Returns null if the adapter throws. */
    <S> @Nullable S open(Function<VenueAccess, S> opener, Consumer<S> closer) {
        VenueAccess lent = new VenueAccess(
                real.address(), new LentLoop(), new LentNetwork(), real.logonName(), real.clockMicros());
        List<S> opened = new ArrayList<>(1);
        run(() -> opened.add(Objects.requireNonNull(opener.apply(lent), "the adapter gave no session")));
        close = () -> opened.forEach(closer);
        return opened.isEmpty() ? null : opened.get(0);
    }

    /** A call by the router. After a failure nothing more is sent, so no query can follow a child that was dropped. */
    void call(Runnable adapters) {
        if (!failed) {
            run(adapters);
        }
    }

    /** The same for a call that has an answer. */
    <T> T ask(Supplier<T> adapters, T afterFailure) {
        try {
            return failed ? afterFailure : Objects.requireNonNull(adapters.get(), "the adapter answered with null");
        } catch (Throwable thrown) {
            fail(thrown);
            return afterFailure;
        }
    }

    /** A call by the adapter. */
    void hear(Runnable routers) {
        try {
            if (!failed) {
                routers.run();
            }
        } catch (RuntimeException | Error thrown) {
            routersFailure = thrown;
            throw thrown;
        }
    }

    private void run(Runnable adapters) {
        try {
            adapters.run();
        } catch (Throwable thrown) {
            fail(thrown);
        }
        throwRoutersFailure(); // Even if the adapter has caught it.
    }

    private void throwRoutersFailure() {
        if (routersFailure instanceof RuntimeException exception) {
            throw exception;
        } else if (routersFailure instanceof Error error) {
            throw error;
        }
    }

    private void fail(Throwable thrown) {
        throwRoutersFailure();
        if (thrown instanceof OutOfMemoryError whole) {
            throw whole; // Every thread shares the heap.
        } else if (!failed) {
            failed = true;
            faults.accept(thrown);
            // Later, since the router may be in the middle of a call.
            real.loop().execute(() -> {
                run(close);
                List.copyOf(sockets).forEach(Connection::close);
                closed.accept("its adapter threw " + thrown);
            });
        }
    }

    /** Tasks still run after a failure, since they may free what the adapter holds. */
    private final class LentLoop implements Loop {
        @Override
        public long nowNs() {
            return real.loop().nowNs();
        }

        @Override
        public long wallMicros() {
            return real.loop().wallMicros();
        }

        @Override
        public void execute(Runnable task) {
            real.loop().execute(() -> run(task));
        }

        @Override
        public Timer schedule(long delayNs, Runnable task) {
            return real.loop().schedule(delayNs, () -> run(task));
        }

        @Override
        public void inSlices(Class<?> kind, BooleanSupplier step) {
            real.loop().inSlices(kind, () -> {
                boolean[] more = {false};
                run(() -> more[0] = step.getAsBoolean());
                return more[0];
            });
        }
    }

    private final class LentNetwork implements Network {
        @Override
        public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
            return real.network().listen(real.loop(), address, () -> new Socket(handlers));
        }

        @Override
        public void connect(Loop loop, Address address, Connection.Handler handler) {
            real.network().connect(real.loop(), Objects.requireNonNull(address), new Socket(() -> handler));
        }
    }

    /** The adapter cannot be relied on to close its sockets once it has thrown. */
    private final class Socket implements Connection.Handler {
        private Connection.@Nullable Handler handler;
        private @Nullable Connection socket;

        Socket(Supplier<Connection.Handler> handlers) {
            run(() -> handler = handlers.get());
        }

        @Override
        public void opened(Connection opened) {
            socket = opened;
            sockets.add(opened);
            call(() -> Objects.requireNonNull(handler).opened(opened));
            if (failed) {
                opened.close();
            }
        }

        @Override
        public void received(ByteBuffer bytes) {
            call(() -> Objects.requireNonNull(handler).received(bytes));
            bytes.position(bytes.limit());
        }

        @Override
        public void closed(String why) {
            sockets.remove(socket);
            run(() -> Objects.requireNonNull(handler).closed(why));
        }
    }
}
