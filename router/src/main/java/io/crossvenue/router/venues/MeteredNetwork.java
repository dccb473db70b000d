package io.crossvenue.router.venues;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The network of order sessions. Its outgoing connections stop handing over bytes once they have had their part of a loop's turn. A price
 * that falls through thousands of resting children brings their fills all at once, and a new order needs several turns.
 * The part is one of time, so a long message that is still incomplete holds up nothing.
 */
public record MeteredNetwork(Network real, LongSupplier nowNs, ReportBacklog backlog) implements Network {
    /** About fifteen FIX reports. */
    static final int PIECE_BYTES = 4 << 10;

    /** After this long no further piece is begun. */
    static final long TURN_NS = 300_000;

    /** Where turns are long, a connection that is behind gets this part of the time that it waited, up to a bound. */
    static final int WAIT_PER_PART = 16;

    private static final long TURN_MAX_NS = 5_000_000;

    /** While all orders wait for the venues' lists. It holds a page in cold code, and still leaves Raft its beats. */
    static final long AWAITED_TURN_NS = 20_000_000;

    /** A child's answers are several times its own length. They are not timed, so they keep pace with new orders. */
    static final int BYTES_PER_BYTE_SENT = 8;

    /** Half of the most that a turn reads. So a socket that holds more leaves some over, and its connection is seen to be behind. */
    static final int EARNED_BYTES_MAX = 32 << 10;

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        return real.listen(loop, address, handlers);
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        real.connect(loop, address, new Metered(loop, handler, nowNs, backlog));
    }

    private static final class Metered extends InterposedConnection {
        private final LongSupplier nowNs;
        private final ReportBacklog backlog;
        /** The socket is not read while there is any. */
        private final Deque<ByteBuffer> held = new ArrayDeque<>();

        /** Kept until it is used, since TLS hands one read over in several parts. */
        private long earnedBytes;

        private long handedOverNs;
        private boolean behind;
        private boolean readingPaused;
        private boolean turnDue;
        private boolean closedHere;

        Metered(Loop loop, Connection.Handler handler, LongSupplier nowNs, ReportBacklog backlog) {
            super(loop, handler);
            this.nowNs = nowNs;
            this.backlog = backlog;
        }

        /** A child that is still in the kernel when its session ends could otherwise trade long after its order has stopped. */
        @Override
        void prepare(Connection opened) {
            opened.resetOnClose();
        }

        @Override
        public void received(ByteBuffer bytes) {
            if (held.isEmpty()) {
                handOver(bytes);
            }
            if (bytes.hasRemaining() && !closedHere) {
                held.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
                goOn();
            }
            bytes.position(bytes.limit());
        }

        /** What came before the close is heard first, since a venue's last reports may be in it. */
        @Override
        public void closed(String why) {
            while (!held.isEmpty()) {
                handler.received(held.remove());
            }
            setBehind(false);
            handler.closed(why);
        }

        @Override
        public void send(ByteBuffer bytes) {
            earnedBytes = Math.min(EARNED_BYTES_MAX, earnedBytes + (long) BYTES_PER_BYTE_SENT * bytes.remaining());
            socket().send(bytes);
        }

        @Override
        public void close() {
            closedHere = true;
            held.clear();
            setBehind(false);
            socket().close();
        }

        @Override
        public void pauseReading(boolean pause) {
            readingPaused = pause;
            goOn();
        }

        private void goOn() {
            if (closedHere) {
                return;
            }
            socket().pauseReading(readingPaused || !held.isEmpty());
            // It stays behind for a turn after its last piece, since the socket may hold much more.
            setBehind(!readingPaused && (behind || !held.isEmpty()));
            if (behind && !turnDue) {
                turnDue = true;
                // A timer, unlike a task, lets the loop read its other sockets first.
                loop.schedule(backlog.isFull() ? TURN_NS : 0, this::nextTurn);
            }
        }

        private void nextTurn() {
            turnDue = false;
            ByteBuffer first = held.peek();
            if (first == null) {
                setBehind(false);
            } else {
                handOver(first);
                held.removeIf(bytes -> !bytes.hasRemaining());
                goOn();
            }
        }

        private void setBehind(boolean now) {
            if (now && !behind) {
                backlog.fellBehind(this);
            } else if (behind && !now) {
                backlog.caughtUp(this);
            }
            behind = now;
        }

        private void handOver(ByteBuffer bytes) {
            long beganNs = nowNs.getAsLong();
            long waitedNs = behind ? beganNs - handedOverNs : 0;
            long partNs = backlog.isAwaited()
                    ? AWAITED_TURN_NS
                    : Math.max(TURN_NS, Math.min(TURN_MAX_NS, waitedNs / WAIT_PER_PART));
            while (bytes.hasRemaining() && !readingPaused && !closedHere && !backlog.isFull()) {
                ByteBuffer piece =
                        bytes.slice(bytes.position(), (int) Math.min(PIECE_BYTES + earnedBytes, bytes.remaining()));
                earnedBytes = Math.max(0, earnedBytes - piece.remaining());
                bytes.position(bytes.position() + piece.remaining());
                handler.received(piece);
                handedOverNs = nowNs.getAsLong();
                if (handedOverNs - beganNs >= partNs) {
                    return;
                }
            }
        }
    }
}
