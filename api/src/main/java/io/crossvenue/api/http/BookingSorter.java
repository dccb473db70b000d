package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts rows in the order of booking, and drops those that come twice. What does not fit in memory goes to a temporary
 * file in sorted runs, which are merged as they are taken.
 */
final class BookingSorter {
    /** The router's data may be on the same disk. */
    private static final long FREE_BYTES_MIN = 1L << 30;

    private static final int HEAD_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
    private static final Comparator<Place> BOOKING = Comparator.comparingLong(Place::atMicros)
            .thenComparingInt(Place::shard)
            .thenComparingLong(Place::version);

    private final int charsMax;
    private final TreeMap<Place, String> inMemory = new TreeMap<>(BOOKING);
    private final PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparing(Run::place, BOOKING));
    private @Nullable FileChannel file;
    private @Nullable Place taken;
    private long chars;

    /** One change to one order. */
    record Place(long atMicros, int shard, long version) {}

    /** The first booking that is left of a run, and where in the file its text and the run lie. */
    private record Run(Place place, long textAt, int textBytes, long end) {}

    BookingSorter(int charsMax) {
        this.charsMax = charsMax;
    }

    void add(Place place, String rows) throws IOException {
        inMemory.put(place, rows);
        chars += rows.length();
        if (chars > charsMax) {
            writeRun();
        }
    }

    /** The next rows, up to about so many characters. Empty once all have been taken. */
    String take(int charsWanted) throws IOException {
        if (file != null && !inMemory.isEmpty()) {
            writeRun();
        }
        StringBuilder rows = new StringBuilder();
        while (rows.length() < charsWanted && !inMemory.isEmpty()) {
            rows.append(inMemory.pollFirstEntry().getValue());
        }
        while (rows.length() < charsWanted && !runs.isEmpty()) {
            Run run = runs.remove();
            if (!run.place.equals(taken)) {
                rows.append(UTF_8.decode(read(run.textAt, run.textBytes)));
            }
            taken = run.place;
            resume(run.textAt + run.textBytes, run.end);
        }
        return rows.toString();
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
        long start = file.position();
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        for (Map.Entry<Place, String> booking : inMemory.entrySet()) {
            byte[] text = booking.getValue().getBytes(UTF_8);
            out.writeLong(booking.getKey().atMicros);
            out.writeInt(booking.getKey().shard);
            out.writeLong(booking.getKey().version);
            out.writeInt(text.length);
            out.write(text);
        }
        out.flush();
        inMemory.clear();
        chars = 0;
        resume(start, file.position());
    }

    private void resume(long at, long end) throws IOException {
        if (at < end) {
            ByteBuffer head = read(at, HEAD_BYTES);
            runs.add(new Run(
                    new Place(head.getLong(), head.getInt(), head.getLong()), at + HEAD_BYTES, head.getInt(), end));
        }
    }

    private ByteBuffer read(long at, int bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(bytes);
        while (buffer.hasRemaining()) {
            if (Objects.requireNonNull(file).read(buffer, at + buffer.position()) < 0) {
                throw new EOFException("an export's temporary file is cut short");
            }
        }
        return buffer.flip();
    }
}
