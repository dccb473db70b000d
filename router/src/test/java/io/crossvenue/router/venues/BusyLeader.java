package io.crossvenue.router.venues;

import static io.crossvenue.core.Time.MILLIS;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.router.LoopTime;
import io.crossvenue.router.QueueLimits;
import io.crossvenue.router.shard.leader.OrderQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A leader's thread on which work takes time, as it does not in the simulator. It runs the real {@link OrderQueue} and
 * {@link MeteredNetwork} with one venue, at the costs of a cold router on a full machine.
 */
final class BusyLeader implements Loop, OrderQueue.Outcomes<Integer> {
    /** It is spent later in the turn, when the order is planned, saved and applied. */
    private static final long ORDER_NS = 600_000;

    private static final long REPORT_BYTE_NS = 150;
    private static final int CHILD_BYTES = 200;
    private static final int ANSWER_BYTES = 750;
    private static final int READ_BYTES = 64 << 10;

    private final ReportBacklog backlog = new ReportBacklog(this::nowNs, () -> false);
    private final List<Runnable> timers = new ArrayList<>();
    private final Socket socket = new Socket();
    private final Session session = new Session();

    /** When each child that has not been wholly answered was sent. */
    private final Deque<Long> unanswered = new ArrayDeque<>();

    private final int partBytes;
    private final int children;
    private long nowNs;
    private long owedNs;
    private final OrderQueue<Integer> queue =
            new OrderQueue<>(new LoopTime(this), QueueLimits.DEFAULT, backlog::lastedNs, () -> 0, this);

    int admitted;
    int refused;
    long longestAnswerNs;

    /**
     * @param partBytes the most that the socket hands over at once, which TLS makes less than a read
     * @param children how many each order has
     */
    BusyLeader(int partBytes, int children) {
        this.partBytes = partBytes;
        this.children = children;
        new MeteredNetwork(socket, this::nowNs, backlog).connect(this, new Address("venue", 1), session);
    }

    /** Offers orders at this rate, while feeds and Raft take so much of every turn. */
    void run(int seconds, int perSec, long otherWorkNs) {
        int offered = 0;
        while (nowNs < seconds * 1_000L * MILLIS) {
            for (long due = nowNs * perSec / (1_000 * MILLIS); offered < due; offered++) {
                queue.offer("T" + offered % 100, "C" + offered, offered);
            }
            socket.read();
            nowNs += otherWorkNs + owedNs;
            owedNs = 0;
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            for (Runnable timer : due) {
                timer.run();
            }
            socket.deliver();
            longestAnswerNs = Math.max(longestAnswerNs, unanswered.isEmpty() ? 0 : nowNs - unanswered.getFirst());
        }
    }

    @Override
    public void admit(Integer order) {
        admitted++;
        owedNs += ORDER_NS;
        for (int child = 0; child < children; child++) {
            unanswered.add(nowNs);
            session.connection.send(ByteBuffer.allocate(CHILD_BYTES));
        }
    }

    @Override
    public void shed(Integer order) {
        refused++;
    }

    @Override
    public void timeOut(Integer order) {
        refused++;
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return nowNs / 1_000;
    }

    @Override
    public void execute(Runnable task) {
        timers.add(task);
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public void inSlices(Class<?> kind, BooleanSupplier step) {
        throw new UnsupportedOperationException();
    }

    private final class Session implements Connection.Handler {
        Connection connection;
        private int heardBytes;

        @Override
        public void opened(Connection opened) {
            connection = opened;
        }

        @Override
        public void received(ByteBuffer piece) {
            nowNs += REPORT_BYTE_NS * piece.remaining();
            for (heardBytes += piece.remaining(); heardBytes >= ANSWER_BYTES; heardBytes -= ANSWER_BYTES) {
                unanswered.removeFirst();
            }
        }

        @Override
        public void closed(String why) {}
    }

    /** Like a real one, it is read once in a turn. Its venue answers at once. */
    private final class Socket implements Network, Connection {
        private Handler handler;
        private long kernelBytes;
        private long readBytes;
        private boolean paused;

        void read() {
            if (!paused) {
                long more = Math.min(READ_BYTES, kernelBytes);
                kernelBytes -= more;
                readBytes += more;
                deliver();
            }
        }

        void deliver() {
            while (readBytes > 0 && !paused) {
                int part = (int) Math.min(partBytes, readBytes);
                readBytes -= part;
                handler.received(ByteBuffer.allocate(part));
            }
        }

        @Override
        public void connect(Loop loop, Address address, Handler dialer) {
            handler = dialer;
            handler.opened(this);
        }

        @Override
        public void send(ByteBuffer child) {
            kernelBytes += ANSWER_BYTES;
        }

        @Override
        public void pauseReading(boolean pause) {
            paused = pause;
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}

        @Override
        public void moveTo(Loop loop, Handler next) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Listener listen(Loop loop, Address address, Supplier<Handler> handlers) {
            throw new UnsupportedOperationException();
        }
    }
}
