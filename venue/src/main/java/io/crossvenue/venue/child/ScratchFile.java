package io.crossvenue.venue.child;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;

/** An append-only file that no later start needs. Its newest bytes wait in memory, and can be read there. */
final class ScratchFile {
    private static final int TAIL_BYTES = 16_384;

    private final Disk disk;
    private final Path path;
    private final Disk.File file;
    private long fileBytes;
    private ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES);

    ScratchFile(Disk disk, Path path) {
        this.disk = disk;
        this.path = path;
        file = disk.open(path);
        file.truncate(0);
    }

    static int bytesOf(String text) {
        return Short.BYTES + text.getBytes(StandardCharsets.UTF_8).length;
    }

    static void put(ByteBuffer out, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.putShort((short) bytes.length).put(bytes);
    }

    static String text(ByteBuffer in) {
        byte[] bytes = new byte[in.getShort()];
        in.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Appends the {@code length} bytes that the writer puts, and returns their place. */
    long append(int length, Consumer<ByteBuffer> writer) {
        if (tail.remaining() < length) {
            int written = tail.position();
            file.write(tail.flip(), fileBytes);
            fileBytes += written;
            tail = tail.capacity() < length ? ByteBuffer.allocate(length) : tail.clear();
        }
        long place = fileBytes + tail.position();
        writer.accept(tail);
        return place;
    }

    /** Reads within what one call appended. The result is good until the next such call. */
    ByteBuffer read(long place, int length) {
        if (place >= fileBytes) {
            return tail.slice((int) (place - fileBytes), length);
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        file.read(bytes, place);
        return bytes.flip();
    }

    void close() {
        file.close();
        disk.delete(path);
    }
}
