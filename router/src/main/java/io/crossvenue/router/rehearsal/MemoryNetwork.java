package io.crossvenue.router.rehearsal;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;

/** Connections between the parts of a rehearsal. No address leads out of it. */
final class MemoryNetwork implements Network {
    private final Loop loop;
    private final Map<Address, Supplier<Connection.Handler>> listening = new HashMap<>();

    MemoryNetwork(Loop loop) {
        this.loop = loop;
    }

    @Override
    public Listener listen(Loop unused, Address address, Supplier<Connection.Handler> handlers) {
        listening.put(address, handlers);
        return new Listener() {
            @Override
            public Address address() {
                return address;
            }

            @Override
            public void close() {
                listening.remove(address);
            }
        };
    }

    @Override
    public void connect(Loop unused, Address address, Connection.Handler handler) {
        loop.execute(() -> {
            Supplier<Connection.Handler> acceptor = listening.get(address);
            if (acceptor == null) {
                handler.closed("nothing listens there");
                return;
            }
            End near = new End(handler);
            End far = new End(acceptor.get());
            near.other = far;
            far.other = near;
            far.handler.opened(far);
            near.handler.opened(near);
        });
    }

    private final class End implements Connection {
        private final Queue<ByteBuffer> unread = new ArrayDeque<>();
        private Handler handler;
        private End other = this;
        private boolean readingPaused;
        private boolean closed;

        End(Handler handler) {
            this.handler = handler;
        }

        @Override
        public void send(ByteBuffer bytes) {
            ByteBuffer copy = ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
            if (!closed && !other.closed) {
                other.unread.add(copy);
                loop.execute(other::deliver);
            }
        }

        @Override
        public void flush() {}

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void pauseReading(boolean now) {
            readingPaused = now;
            loop.execute(this::deliver);
        }

        @Override
        public void moveTo(Loop unused, Handler next) {
            readingPaused = true;
            loop.execute(() -> {
                handler = next;
                pauseReading(false);
                next.opened(this);
            });
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                loop.execute(() -> handler.closed("closed"));
                loop.execute(other::close);
            }
        }

        private void deliver() {
            while (!readingPaused && !closed && !unread.isEmpty()) {
                handler.received(unread.remove());
            }
        }
    }
}
