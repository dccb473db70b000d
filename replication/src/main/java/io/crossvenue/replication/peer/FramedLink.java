package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Frames;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.format.FormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link over a connection: frames, keep-alives, and the limits at which it closes. A frame travels in pieces, and the
 * first that is not of the full size ends it. An empty frame is a keep-alive.
 */
final class FramedLink implements Link, Connection.Handler {

    static final int PIECE_BYTES = 1 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(FramedLink.class);
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Silence is counted in ticks, so that a pause of this process is not held against the other. */
    private static final int SILENT_TICKS_MAX = 4;

    private final Host host;
    private final Loop loop;
    private final Directory directory;
    private final Frames frames;
    private final Link.Handler handler;
    private final Backlog backlog = new Backlog();
    private final List<byte[]> pieces = new ArrayList<>();
    private @Nullable Connection connection;
    private @Nullable Address address;
    private Loop.Timer timer = () -> {};
    private int router = -1;
    private int silentTicks;
    private boolean sentThisTick;
    private boolean lostBytes;
    private String closeReason = "";

    FramedLink(Host host, Loop loop, Directory directory, int pieceBytesMax, Link.Handler handler) {
        this.host = host;
        this.loop = loop;
        this.directory = directory;
        this.handler = handler;
        this.frames = new Frames(pieceBytesMax, this::deliver);
    }

    static void checkSize(byte[] frame) {
        if (frame.length == 0) {
            throw new IllegalArgumentException("a frame cannot be empty");
        }
    }

    /** Says whom this end is dialling, so that a cut stops the handshake too. */
    void dials(int toRouter) {
        router = toRouter;
    }

    /** Ends the handshake. Until then, or with no address, nothing keeps the link alive. */
    void establish(int withRouter, @Nullable Address at) {
        router = withRouter;
        address = at;
        silentTicks = 0;
    }

    void moveTo(Loop target, Connection.Handler next) {
        Connection moving = Objects.requireNonNull(connection);
        connection = null;
        timer.cancel();
        moving.moveTo(target, next);
    }

    String closeReason() {
        return closeReason;
    }

    @Override
    public int router() {
        return router;
    }

    @Override
    public void send(byte[] frame) {
        checkSize(frame);
        write(frame);
    }

    @Override
    public void flush() {
        if (connection != null) {
            connection.flush();
        }
    }

    @Override
    public void poll() {
        if (connection != null) {
            connection.poll();
        }
    }

    @Override
    public void close() {
        Connection open = connection;
        connection = null;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public void opened(Connection opened) {
        connection = opened;
        timer = loop.schedule(TICK_NS, this::tick);
        handler.opened(this);
    }

    @Override
    public void received(ByteBuffer bytes) {
        if (passes()) {
            silentTicks = address == null ? silentTicks : 0;
            if (!frames.receive(bytes)) {
                close();
            }
        }
        bytes.position(bytes.limit());
    }

    @Override
    public void closed(String why) {
        connection = null;
        closeReason = closeReason.isEmpty() ? why : closeReason;
        timer.cancel();
        handler.closed();
    }

    private void deliver(ByteBuffer piece) {
        if (connection == null || (pieces.isEmpty() && !piece.hasRemaining())) {
            return;
        }
        byte[] bytes = new byte[piece.remaining()];
        piece.get(bytes);
        if (bytes.length == PIECE_BYTES) {
            pieces.add(bytes);
        } else {
            hand(pieces.isEmpty() ? bytes : joinedWith(bytes));
        }
    }

    private byte[] joinedWith(byte[] last) {
        ByteBuffer frame = ByteBuffer.allocate(pieces.size() * PIECE_BYTES + last.length);
        pieces.forEach(frame::put);
        pieces.clear();
        return frame.put(last).array();
    }

    private void hand(byte[] bytes) {
        try {
            handler.received(bytes);
        } catch (FormatException e) {
            LOG.warn("Closing a link to router {} after a malformed message: {}", router, e.getMessage());
            host.count(ReplicationEvent.MALFORMED_MESSAGE);
            close();
        }
    }

    private void write(byte[] frame) {
        if (connection != null && passes()) {
            sentThisTick = true;
            for (int at = 0; at <= frame.length; at += PIECE_BYTES) {
                Frames.send(connection, ByteBuffer.wrap(frame, at, Math.min(PIECE_BYTES, frame.length - at)));
            }
            if (backlog.overflows(frame.length, connection.backlogBytes())) {
                close();
            }
        }
    }

    /** A link may have no gaps, so once isolation has dropped something, nothing more passes. */
    private boolean passes() {
        lostBytes |= directory.isolatedFrom(router);
        return !lostBytes;
    }

    private void tick() {
        if (++silentTicks > SILENT_TICKS_MAX) {
            host.count(ReplicationEvent.LINK_SILENT);
            closeReason = "no answer";
            close();
        } else if ((lostBytes && !directory.isolatedFrom(router))
                || (address != null && !address.equals(directory.addressOf(router)))) {
            close();
        } else {
            if (address != null && !sentThisTick) {
                write(new byte[0]);
            }
            sentThisTick = false;
            timer = loop.schedule(TICK_NS, this::tick);
        }
    }
}
