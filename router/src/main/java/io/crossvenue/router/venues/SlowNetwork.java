package io.crossvenue.router.venues;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * For fault drills: a network whose outgoing connections can be made slow or lossy, in both directions.
 *
 * @param quality tells, on any thread, how the path to an address is now
 */
public record SlowNetwork(Network real, Host host, Function<Address, LinkQuality> quality) implements Network {
    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        return real.listen(loop, address, handlers);
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        real.connect(loop, address, new Slowed(loop, handler, this, address));
    }

    private static final class Slowed extends InterposedConnection {
        private final SlowNetwork network;
        private final Address address;
        private final Way out = new Way();
        private final Way in = new Way();
        private @Nullable RandomGenerator random;
        private boolean closing;

        Slowed(Loop loop, Connection.Handler handler, SlowNetwork network, Address address) {
            super(loop, handler);
            this.network = network;
            this.address = address;
        }

        @Override
        public void send(ByteBuffer bytes) {
            if (out.isClear()) {
                socket().send(bytes);
            } else {
                ByteBuffer held = copyOf(bytes);
                out.hold(() -> socket().send(held));
            }
        }

        @Override
        public void received(ByteBuffer bytes) {
            if (in.isClear()) {
                deliver(bytes);
            } else {
                ByteBuffer held = copyOf(bytes);
                in.hold(() -> deliver(held));
            }
        }

        @Override
        public void close() {
            closing = true;
            out.follow(socket()::close);
        }

        @Override
        public void closed(String why) {
            in.follow(() -> handler.closed(why));
        }

        @Override
        public void poll() {
            socket().poll();
        }

        @Override
        public void pauseReading(boolean paused) {
            socket().pauseReading(paused);
        }

        private void deliver(ByteBuffer bytes) {
            if (!closing) {
                handler.received(bytes);
            }
        }

        private static ByteBuffer copyOf(ByteBuffer bytes) {
            return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        }

        /** One direction. Nothing overtakes what is held. */
        private final class Way {
            private final Deque<Runnable> held = new ArrayDeque<>();
            private long lastWriteNs = loop.nowNs();
            private long lastDueNs = loop.nowNs();

            boolean isClear() {
                return held.isEmpty() && network.quality.apply(address).equals(LinkQuality.PERFECT);
            }

            void follow(Runnable step) {
                if (held.isEmpty()) {
                    step.run();
                } else {
                    hold(step);
                }
            }

            void hold(Runnable step) {
                if (random == null) {
                    random = network.host.newRandom();
                }
                long nowNs = loop.nowNs();
                long waitNs = Math.max(
                        lastDueNs - nowNs, network.quality.apply(address).drawNs(random, nowNs - lastWriteNs));
                lastWriteNs = nowNs;
                lastDueNs = nowNs + waitNs;
                held.add(step);
                loop.schedule(waitNs, () -> held.remove().run());
            }
        }
    }
}
