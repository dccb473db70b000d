package io.crossvenue.platform.sockets;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose handler stays on one loop, while its socket may visit a second thread. It is the socket's handler while
 * the socket is at home, and then passes every call straight on.
 */
final class RoamingConnection implements Connection, Connection.Handler {

    private static final int FIRST_BUFFER_BYTES = 1_024;

    private final Function<Loop, @Nullable SocketThread> threads;
    private final Loop loop;
    private final @Nullable SocketThread thread;
    private final Handler handler;
    private final UnreadBytes unread = new UnreadBytes();
    private final Queue<Runnable> awaitingReturn = new ArrayDeque<>();

    // The second thread sets these two.
    private final AtomicLong unwrittenBytes = new AtomicLong();
    private volatile long socketBacklogBytes;

    private @Nullable Connection socket;

    /** Null while the socket is at home, or on its way back. */
    private @Nullable Visit visit;

    private @Nullable ByteBuffer gathered;
    private boolean atHome = true;

    /** Whether bytes from a visit may still be waiting, which nothing may overtake. */
    private boolean mayHaveUnread;

    private boolean paused;

    private boolean closedHere;
    private boolean closeReported;

    RoamingConnection(Function<Loop, @Nullable SocketThread> threads, Loop loop, Handler handler) {
        this.threads = threads;
        this.loop = loop;
        this.handler = handler;
        thread = threads.apply(loop);
    }

    /** Moves the socket to that thread, or home if there is none. One that is moving, or has bytes still to write, is left for the next call. */
    void placeOn(@Nullable Loop second) {
        if (second != null && atHome) {
            socket().moveIfIdle(second, () -> leaveFor(second));
        } else if (second == null && visit != null && backlogBytes() == 0) {
            withSocket(() -> socket().moveTo(loop, this));
            visit = null;
        }
    }

    private Handler leaveFor(Loop second) {
        atHome = false;
        mayHaveUnread = true;
        noteBacklog();
        visit = new Visit(second, socket(), unread, () -> loop.execute(this::deliver));
        return visit;
    }

    @Override
    public void opened(Connection opened) {
        if (socket != null) {
            returned();
            return;
        }
        socket = opened;
        if (thread != null) {
            thread.add(this);
        }
        handler.opened(this);
    }

    private void returned() {
        handOver();
        atHome = true;
        awaitingReturn.forEach(Runnable::run);
        awaitingReturn.clear();
        pauseReading(paused);
    }

    @Override
    public void received(ByteBuffer bytes) {
        if (mayHaveUnread) {
            unread.add(bytes);
            deliver();
        } else {
            handler.received(bytes);
        }
    }

    @Override
    public void closed(String why) {
        unread.end(why);
        deliver();
    }

    private void deliver() {
        if (!paused || closedHere) {
            ByteBuffer bytes = unread.take();
            mayHaveUnread = !atHome;
            if (visit != null && bytes.remaining() >= UnreadBytes.FULL_BYTES) {
                withSocket(() -> socket().pauseReading(false));
            }
            if (bytes.hasRemaining() && !closedHere) {
                handler.received(bytes);
            }
        }
        String why = unread.endReason();
        if (why != null && !closeReported) {
            closeReported = true;
            stopRoaming();
            handler.closed(why);
        }
    }

    @Override
    public void send(ByteBuffer bytes) {
        if (atHome) {
            socket().send(bytes);
            return;
        }
        if (gathered == null) {
            gathered = ByteBuffer.allocate(Math.max(FIRST_BUFFER_BYTES, bytes.remaining()));
            loop.execute(this::handOver);
        } else if (gathered.remaining() < bytes.remaining()) {
            gathered = ByteBuffer.allocate(2 * gathered.position() + bytes.remaining())
                    .put(gathered.flip());
        }
        gathered.put(bytes);
    }

    @Override
    public void flush() {
        if (atHome) {
            socket().flush();
        } else {
            handOver();
        }
    }

    private void handOver() {
        if (gathered != null) {
            ByteBuffer bytes = gathered.flip();
            gathered = null;

            unwrittenBytes.addAndGet(bytes.remaining());
            withSocket(() -> write(bytes));
        }
    }

    /** Runs on the thread that has the socket. */
    private void write(ByteBuffer bytes) {
        int size = bytes.remaining();
        socket().send(bytes);
        socket().flush();
        noteBacklog();
        unwrittenBytes.addAndGet(-size);
    }

    private void noteBacklog() {
        socketBacklogBytes = socket().backlogBytes();
    }

    /** It counts the bytes between the threads, so the sender's bound covers those too. */
    @Override
    public long backlogBytes() {
        if (atHome) {
            return socket().backlogBytes();
        }
        if (socketBacklogBytes > 0) {
            withSocket(this::noteBacklog); // For a sender that waits for it to fall.
        }
        return unwrittenBytes.get() + socketBacklogBytes + (gathered == null ? 0 : gathered.position());
    }

    /** The second thread goes on reading until {@link UnreadBytes} is full. */
    @Override
    public void pauseReading(boolean now) {
        paused = now;
        if (!now && mayHaveUnread) {
            loop.execute(this::deliver);
        }
        if (atHome) {
            socket().pauseReading(now);
        }
    }

    @Override
    public void moveTo(Loop target, Handler next) {
        // In a rehearsal, all loops are the same one.
        if (thread != null && !target.equals(loop)) {
            throw new UnsupportedOperationException("a loop with a second thread keeps its connections");
        }
        stopRoaming();
        socket().moveTo(target, new RoamingConnection(threads, target, next));
    }

    @Override
    public void close() {
        handOver();
        closedHere = true;
        stopRoaming();
        withSocket(socket()::close);
        if (mayHaveUnread) {
            loop.execute(this::deliver); // The other end may have closed already, behind bytes that a pause held back.
        }
    }

    /**
     * Such a connection must deliver nothing late, so it stays at home. The thread that checks a child's deadline and its own
     * lead is then the one that writes the child. Call it as the connection opens.
     */
    @Override
    public void resetOnClose() {
        stopRoaming();
        withSocket(socket()::resetOnClose);
    }

    @Override
    public String remoteAddress() {
        return socket().remoteAddress();
    }

    /** Tasks run in the order given, on whichever thread has the socket. */
    private void withSocket(Runnable task) {
        if (atHome) {
            task.run();
        } else if (visit != null) {
            visit.execute(task);
        } else {
            awaitingReturn.add(task);
        }
    }

    private void stopRoaming() {
        if (thread != null) {
            thread.remove(this);
        }
    }

    private Connection socket() {
        return Objects.requireNonNull(socket);
    }
}
