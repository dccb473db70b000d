package io.crossvenue.router.loss;

import io.crossvenue.platform.Host;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.router.Codec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each shard's last reading through a restart. Nothing waits for it to be written. */
final class LossFile {
    private static final Logger LOG = LoggerFactory.getLogger(LossFile.class);
    private static final String FILE = "last-losses";

    /** It is stored, followed by its checksum. The readings are by shard. */
    public record Contents(Map<Integer, Reading> readings) {
        static final Contents NONE = new Contents(Map.of());

        private Contents undated() {
            Map<Integer, Reading> undated = new TreeMap<>(readings);
            undated.replaceAll((shard, reading) -> new Reading(0, reading.dayMicros(), 0, reading.micros()));
            return new Contents(undated);
        }
    }

    private final Host host;
    private final Path dataDir;
    private final Path folder;
    private final AtomicReference<@Nullable Contents> waiting = new AtomicReference<>();
    private @Nullable Executor worker;

    /** Once there is a worker, only it uses this. */
    private Contents written = Contents.NONE;

    LossFile(Host host, Path dataDir) {
        this.host = host;
        this.dataDir = dataDir;
        folder = dataDir.resolve("losses");
    }

    /** Call it first, from outside any loop. The other routers can make up for a damaged file. */
    Map<Integer, Reading> load() {
        try {
            ByteBuffer file = WholeFiles.read(host.disk(), folder.resolve(FILE));
            if (file.remaining() > Integer.BYTES) {
                byte[] bytes = new byte[file.remaining() - Integer.BYTES];
                if (file.get(bytes).getInt() == checksum(bytes)) {
                    written = Codec.decode(bytes, Contents.class);
                } else {
                    LOG.warn("Ignoring {}, whose checksum is wrong", folder.resolve(FILE));
                }
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Ignoring {}: {}", folder.resolve(FILE), e.getMessage());
        }
        return written.readings;
    }

    /** A slow disk skips to the latest. */
    void save(Map<Integer, Reading> readings) {
        worker = worker == null ? host.newWorker("losses") : worker;
        if (waiting.getAndSet(new Contents(readings)) == null) {
            worker.execute(this::write);
        }
    }

    private void write() {
        Contents contents = waiting.getAndSet(null);
        if (contents == null || contents.undated().equals(written.undated())) {
            return;
        }
        try {
            byte[] bytes = Codec.encode(contents);
            ByteBuffer file = ByteBuffer.allocate(bytes.length + Integer.BYTES);
            WholeFiles.replace(
                    host.disk(),
                    folder,
                    FILE,
                    file.put(bytes).putInt(checksum(bytes)).array());
            if (written.equals(Contents.NONE)) {
                host.disk().syncFolder(dataDir);
            }
            written = contents;
        } catch (UncheckedIOException e) {
            LOG.error("After a restart, only other routers may know the losses on an absent shard: {}", e.getMessage());
        }
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
