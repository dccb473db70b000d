package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * For fault drills: a network whose outgoing connections can be cut. A cut is silent, as when a cable is pulled. No
 * bytes pass, neither end hears of a close, and a dial takes its whole time to fail.
 */
public record SeverableNetwork(Network real, BooleanSupplier cut) implements Network {
    private static final long DIAL_TIMEOUT_NS = 1_000 * Time.MILLIS;
    private static final long POLL_NS = 50 * Time.MILLIS;

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        return real.listen(loop, address, handlers);
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        if (cut.getAsBoolean()) {
            loop.schedule(DIAL_TIMEOUT_NS, () -> handler.closed("connection timed out"));
        } else {
            real.connect(loop, address, new Severable(loop, handler, cut));
        }
    }

    /** A stream may have no gaps, so once the cut has dropped something nothing more passes, and it closes afterwards. */
    private static final class Severable extends InterposedConnection {
        private final BooleanSupplier cut;
        private boolean severed;
        private boolean closeReported;

        Severable(Loop loop, Connection.Handler handler, BooleanSupplier cut) {
            super(loop, handler);
            this.cut = cut;
        }

        @Override
        public void received(ByteBuffer bytes) {
            if (passes()) {
                handler.received(bytes);
            }
        }

        @Override
        public void closed(String why) {
            if (!hasOpened() || passes()) {
                reportClosed(why);
            }
        }

        @Override
        public void send(ByteBuffer bytes) {
            if (passes()) {
                socket().send(bytes);
            } else {
                bytes.position(bytes.limit());
            }
        }

        @Override
        public void close() {
            if (passes()) {
                socket().close();
            } else {
                loop.execute(() -> reportClosed("closed by this end"));
            }
        }

        @Override
        public void pauseReading(boolean paused) {
            socket().pauseReading(paused);
        }

        private boolean passes() {
            if (!severed && cut.getAsBoolean()) {
                severed = true;
                loop.schedule(POLL_NS, this::closeOnceHealed);
            }
            return !severed;
        }

        private void closeOnceHealed() {
            if (cut.getAsBoolean()) {
                loop.schedule(POLL_NS, this::closeOnceHealed);
            } else {
                socket().close();
                reportClosed("connection reset");
            }
        }

        private void reportClosed(String why) {
            if (!closeReported) {
                closeReported = true;
                handler.closed(why);
            }
        }
    }
}
