package io.crossvenue.api.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sorts more than memory holds, in runs in a temporary file. Items with the same key keep their order. Calls may block.
 * All items are added before the first is taken.
 */
final class ExternalSort {
    /** The disk may be the one that holds the router's data. */
    private static final long FREE_BYTES_MIN = 1L << 30;

    private static final int ITEM_OVERHEAD_BYTES = 96;

    private final int bytesMax;
    private final List<Item> inMemory = new ArrayList<>();
    private final PriorityQueue<Run> runs =
            new PriorityQueue<>(Comparator.comparing((Run run) -> run.first.key).thenComparingLong(run -> run.end));
    private @Nullable FileChannel file;
    private @Nullable Iterator<Item> sorted;
    private long bytes;

    @SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
    record Item(String key, byte[] value) {}

    ExternalSort(int bytesMax) {
        this.bytesMax = bytesMax;
    }

    void add(String key, byte[] value) throws IOException {
        inMemory.add(new Item(key, value));
        bytes += ITEM_OVERHEAD_BYTES + key.length() + value.length;
        if (bytes > bytesMax) {
            writeRun();
        }
    }

    /** Null once none is left. */
    @Nullable
    Item take() throws IOException {
        if (sorted == null) {
            if (file != null && !inMemory.isEmpty()) {
                writeRun();
            }
            inMemory.sort(Comparator.comparing(Item::key));
            sorted = inMemory.iterator();
        }
        Run run = runs.poll();
        if (run == null) {
            return sorted.hasNext() ? sorted.next() : null;
        }
        Item item = run.first;
        if (run.left > 0) {
            run.first = run.read();
            runs.add(run);
        }
        return item;
    }

    void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private void writeRun() throws IOException {
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));
        if (Files.getFileStore(folder).getUsableSpace() < FREE_BYTES_MIN) {
            throw new IOException("an export cannot be sorted, since " + folder + " has under 1 GiB free");
        }
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile(folder, "crossvenue-export", ""), READ, WRITE, DELETE_ON_CLOSE);
        }
        inMemory.sort(Comparator.comparing(Item::key));
        long start = file.position();
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        for (Item item : inMemory) {
            out.writeUTF(item.key);
            out.writeInt(item.value.length);
            out.write(item.value);
        }
        out.flush();
        runs.add(new Run(file, start, inMemory.size()));
        inMemory.clear();
        bytes = 0;
    }

    /** The items that were written at once, from the first that has not been taken. */
    private static final class Run {
        /** A later run's is greater. */
        final long end;

        private final DataInputStream in;
        Item first;
        int left;

        Run(FileChannel file, long start, int count) throws IOException {
            end = file.position();
            in = new DataInputStream(new BufferedInputStream(new FileSlice(file, start)));
            left = count;
            first = read();
        }

        Item read() throws IOException {
            left--;
            String key = in.readUTF();
            byte[] value = new byte[in.readInt()];
            in.readFully(value);
            return new Item(key, value);
        }
    }

    /** Reads on from a place, and leaves the file's own position alone. */
    private static final class FileSlice extends InputStream {
        private final FileChannel file;
        private long at;

        FileSlice(FileChannel file, long at) {
            this.file = file;
            this.at = at;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = file.read(ByteBuffer.wrap(into, offset, length), at);
            at += Math.max(0, count);
            return count;
        }
    }
}
