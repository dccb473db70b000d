package io.crossvenue.replication.copy;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's snapshot, and its log if need be, from its {@link CopyServer}. */
public final class CopyClient {
    /** The longest array, which is what a peer sends it from. */
    private static final long BYTES_MAX = Integer.MAX_VALUE - 8;

    private static final long TICK_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_PATIENCE_TICKS = 4;

    /** By router. It doubles each time that it runs out, since a large copy may just be slow to read. */
    private final Map<Integer, Long> patienceTicks = new HashMap<>();

    private final ReplicaGroup group;
    private final PeerPort port;
    private final LogFormat format;
    private final DiskWorker diskWorker;

    public CopyClient(ReplicaGroup group, PeerPort port, LogFormat format, DiskWorker diskWorker) {
        this.group = group;
        this.port = port;
        this.format = format;
        this.diskWorker = diskWorker;
    }

    /** Tries once. The result comes on the loop, and is empty if the link broke, the peer stopped sending or the bytes were damaged. */
    public void fetch(int router, boolean withLog, Consumer<Optional<ReplicaCopy>> then) {
        port.dial(router, group.service(CopyServer.SERVICE), group.loop(), new Download(withLog, then));
    }

    /** The same, for the log that a router kept when the shard left it. That of a router which never had it is empty. */
    public void fetchFormer(int router, Consumer<Optional<ReplicaCopy>> then) {
        port.dial(router, group.serviceOfEpoch(CopyServer.FORMER_SERVICE), group.loop(), new Download(true, then));
    }

    private final class Download implements Link.Handler {
        private final boolean withLog;
        private final Consumer<Optional<ReplicaCopy>> then;
        private final List<byte[]> pieces = new ArrayList<>();
        private @Nullable Link link;
        private long bytes;
        private long idleTicks;
        private Loop.Timer timer = () -> {};

        Download(boolean withLog, Consumer<Optional<ReplicaCopy>> then) {
            this.withLog = withLog;
            this.then = then;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            timer = group.loop().schedule(TICK_NS, () -> tick(opened));
            askForMore();
        }

        /** The link itself stays alive while the peer waits for its disk. */
        private void tick(Link open) {
            long patience = patienceTicks.getOrDefault(open.router(), FIRST_PATIENCE_TICKS);
            if (++idleTicks < patience) {
                timer = group.loop().schedule(TICK_NS, () -> tick(open));
            } else {
                patienceTicks.put(open.router(), 2 * patience);
                open.close();
            }
        }

        @Override
        public void received(byte[] piece) {
            idleTicks = 0;
            bytes += piece.length - 1;
            pieces.add(piece);
            if (BinaryFields.flag(ByteBuffer.wrap(piece)) || bytes > BYTES_MAX) {
                patienceTicks.remove(Objects.requireNonNull(link).router());
                link.close();
            } else {
                askForMore();
            }
        }

        @Override
        public void closed() {
            timer.cancel();
            diskWorker.get(this::assemble, then);
        }

        private void askForMore() {
            Objects.requireNonNull(link).send(new byte[] {BinaryFields.flag(withLog)});
        }

        /** The checksums tell whether all of it came. */
        private Optional<ReplicaCopy> assemble() {
            if (bytes > BYTES_MAX) {
                return Optional.empty();
            }
            ByteBuffer whole = ByteBuffer.allocate((int) bytes);
            pieces.forEach(piece -> whole.put(piece, 1, piece.length - 1));
            pieces.clear();
            try {
                return Optional.of(format.decodeCopy(whole.flip()));
            } catch (FormatException e) {
                return Optional.empty();
            }
        }
    }
}
