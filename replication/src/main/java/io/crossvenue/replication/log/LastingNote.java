package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A note beside the lasting witnesses, which also outlasts a reboot. A worker changes it, since the device may hang. */
final class LastingNote extends WitnessNote {
    private static final Logger LOG = LoggerFactory.getLogger(LastingNote.class);

    private final Disk device;
    private final Path folder;
    private final String name;
    private final Executor worker;

    LastingNote(Disk device, Path folder, String name, Executor worker) {
        super(device, folder.resolve(name));
        this.device = device;
        this.folder = folder;
        this.name = name;
        this.worker = worker;
    }

    @Override
    public <T> @Nullable T read(Function<ByteBuffer, T> reader) {
        try {
            return super.read(reader);
        } catch (UncheckedIOException e) {
            LOG.error("{} cannot be read: {}", folder.resolve(name), e.getMessage());
            return null;
        }
    }

    @Override
    public void write(int bytesMax, Consumer<ByteBuffer> writer) {
        byte[] bytes = seal.wrap(bytesMax, writer);
        change(() -> WholeFiles.replace(device, folder, name, bytes));
    }

    @Override
    public void delete() {
        change(() -> {
            device.delete(folder.resolve(name));
            device.syncFolder(folder);
        });
    }

    private void change(Runnable work) {
        worker.execute(() -> {
            try {
                work.run();
            } catch (UncheckedIOException e) {
                LOG.error("{} cannot be changed: {}", folder.resolve(name), e.getMessage());
            }
        });
    }
}
