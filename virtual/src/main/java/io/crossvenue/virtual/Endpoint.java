package io.crossvenue.virtual;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the bytes that are on their way to it. */
final class Endpoint implements Connection {
    /** What the two sockets hold between them before a sender sees a backlog. */
    private static final int SOCKET_BYTES = 1 << 20;

    private final World world;
    private final VirtualHost process;
    private final Address server;
    private final CRC32C checksum = new CRC32C();
    private final Runnable onArrival = this::arrive;
    private final Runnable onReadable = this::read;
    private final Runnable onTurnEnd = this::flushIfHere;
    private final Deque<Piece> travelling = new ArrayDeque<>();
    private final Deque<Piece> arrived = new ArrayDeque<>();
    private Endpoint peer = this;
    private VirtualLoop loop;
    private @Nullable Handler handler;
    private ByteBuffer gathered = ByteBuffer.allocate(0);
    private String opening = "";
    private long unreadBytes;
    private long lastDispatchNs;
    private long lastArrivalNs;
    private long lastDataNs;
    private long retryNs;
    private boolean readingPaused;
    private boolean closed;
    private boolean endSent;

    /** Null bytes mark the end of the stream. */
    private record Piece(long arrivalNs, @Nullable ByteBuffer bytes) {
        int size() {
            return bytes == null ? 0 : bytes.remaining();
        }
    }

    Endpoint(World world, VirtualLoop loop, Address server) {
        this.world = world;
        this.server = server;
        this.loop = loop;
        process = loop.process;
        process.endpoints.add(this);
    }

    boolean links(String thread, Address address) {
        return loop.name.equals(thread) && server.equals(address);
    }

    void join(Endpoint other) {
        peer = other;
        other.peer = this;
    }

    void open(Handler first) {
        handler = first;
        first.opened(this);
        read();
    }

    @Override
    public void send(ByteBuffer bytes) {
        checkThread();
        if (closed) {
            bytes.position(bytes.limit());
            return;
        }
        if (gathered.position() == 0) {
            loop.execute(onTurnEnd);
        }
        if (gathered.remaining() < bytes.remaining()) {
            gathered = ByteBuffer.allocate(2 * (gathered.position() + bytes.remaining()))
                    .put(gathered.flip());
        }
        gathered.put(bytes);
    }

    @Override
    public void flush() {
        if (closed || gathered.position() == 0) {
            return;
        }
        process.step(Step.SEND, peer.process.machine());
        ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(gathered.array(), gathered.position()));
        gathered.clear();
        if (opening.isEmpty()) {
            opening = new String(bytes.array(), StandardCharsets.ISO_8859_1);
            peer.opening = opening;
        }
        checksum.update(bytes.array());
        world.witness(checksum.getValue());
        while (bytes.remaining() > 1 && world.random.nextDouble() < world.conditions.splitShare()) {
            int size = world.random.nextInt(1, bytes.remaining());
            peer.dispatch(bytes.slice(bytes.position(), size));
            bytes.position(bytes.position() + size);
        }
        peer.dispatch(bytes);
    }

    @Override
    public long backlogBytes() {
        return gathered.position() + Math.max(0, peer.unreadBytes - SOCKET_BYTES);
    }

    @Override
    public void poll() {
        checkThread();
        if (world.conditions.hasLongTasks()) {
            read();
        }
    }

    @Override
    public void pauseReading(boolean readingPaused) {
        checkThread();
        this.readingPaused = readingPaused;
        if (!readingPaused) {
            loop.execute(onReadable);
        }
    }

    @Override
    public void moveTo(Loop target, Handler next) {
        checkThread();
        flush();
        handler = null;
        readingPaused = false;
        loop = (VirtualLoop) target;
        loop.execute(() -> open(next));
    }

    @Override
    public void close() {
        checkThread();
        if (!closed) {
            flush();
            peer.dropNewest(() -> peer.unreadBytes > SOCKET_BYTES);
            end("closed by this end");
        }
    }

    /** The process died. Some of what it had sent may still arrive; without power, its peer is told nothing. */
    void abandon() {
        peer.dropNewest(world.random::nextBoolean);
        if (process.machine().powered()) {
            sendEnd();
        } else {
            peer.dropNewest(() -> !process.machine().reaches(peer.process.machine()));
        }
        forget();
    }

    /** Returns false if the way is still cut. */
    boolean retryAfter(long delayNs) {
        if (!reachable()) {
            return false;
        }
        retryNs = world.nowNs() + delayNs;
        world.at(retryNs, null, onArrival);
        return true;
    }

    private void dispatch(@Nullable ByteBuffer bytes) {
        LinkQuality path = process.machine().qualityTo.getOrDefault(peer.process.machine(), LinkQuality.PERFECT);
        long pathNs = path.drawNs(world.random, Math.max(0, world.nowNs() - lastDispatchNs));
        if (pathNs > path.delayNs()) {
            world.losses.accept(
                    new World.Loss(server, opening, peer.process.machine(), peer.loop.name, process.machine(), pathNs));
        }
        lastDispatchNs = world.nowNs();
        lastArrivalNs = Math.max(lastArrivalNs, world.nowNs() + world.virtualNetwork.latencyNs() + pathNs);
        Piece piece = new Piece(lastArrivalNs, bytes);
        travelling.add(piece);
        unreadBytes += piece.size();
        world.at(lastArrivalNs, null, onArrival);
    }

    @Override
    public OptionalLong quietForNs() {
        return OptionalLong.of(world.nowNs() - lastDataNs);
    }

    private void arrive() {
        if (!reachable()) {
            world.virtualNetwork.stall(this);
            return;
        }
        long nowNs = world.horizonNs();
        while (nowNs >= retryNs && !travelling.isEmpty() && travelling.element().arrivalNs <= nowNs) {
            lastDataNs = travelling.element().bytes == null ? lastDataNs : nowNs;
            arrived.add(travelling.remove());
        }
        if (arrived.isEmpty()) {
            return;
        }
        if (closed) {
            arrived.clear();
            sendEnd(); // A machine that has forgotten a connection resets it.
        } else {
            loop.arrive(onReadable);
        }
    }

    private void read() {
        while (handler != null && world.running == loop && !readingPaused && !closed && !arrived.isEmpty()) {
            Piece piece = arrived.remove();
            unreadBytes -= piece.size();
            if (piece.bytes == null) {
                end("closed by the other end");
            } else {
                handler.received(piece.bytes);
            }
        }
    }

    private void end(String why) {
        sendEnd();
        forget();
        Handler last = handler;
        if (last != null) {
            loop.execute(() -> last.closed(why));
        }
    }

    private void sendEnd() {
        if (!endSent) {
            endSent = true;
            peer.dispatch(null);
        }
    }

    private void forget() {
        closed = true;
        arrived.clear();
        gathered.clear();
        process.endpoints.remove(this);
    }

    private void dropNewest(BooleanSupplier again) {
        while (!travelling.isEmpty() && again.getAsBoolean()) {
            unreadBytes -= travelling.removeLast().size();
        }
    }

    private boolean reachable() {
        return peer.process.machine().reaches(process.machine());
    }

    private void flushIfHere() {
        if (world.running == loop) {
            flush();
        }
    }

    /** On real sockets this mistake would be a data race, and show far more rarely. */
    private void checkThread() {
        if (world.running != null && world.running != loop) {
            throw new IllegalStateException("a connection was used outside its loop");
        }
    }
}
