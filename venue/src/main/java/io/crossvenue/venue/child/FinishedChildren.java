package io.crossvenue.venue.child;

import io.crossvenue.platform.Disk;
import io.crossvenue.wire.orders.Reply;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The histories of finished children, as hash chains in an append-only file, so that memory stays under 17 MB however
 * many there are. The file is scratch: each start builds it again from the record.
 */
public final class FinishedChildren {
    private static final int BUCKETS_MAX = 1 << 21;
    private static final int TAIL_BYTES = 16_384;
    /** The place of the chain's next entry, the id's hash, and the length of what follows. */
    private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private static final long NONE = -1;

    private final Disk disk;
    private final Path path;
    private final Disk.File file;
    private long[] newest = {NONE};
    private long count;
    private long fileBytes;
    private ByteBuffer tail = ByteBuffer.allocate(TAIL_BYTES);

    public FinishedChildren(Disk disk, Path path) {
        this.disk = disk;
        this.path = path;
        file = disk.open(path);
        file.truncate(0);
    }

    /** A rejection never hides an earlier child of the same id. */
    public void add(Child child) {
        History history = child.history();
        if (history.state() == Reply.State.REJECTED && find(child.id()) != null) {
            return;
        }
        if (++count > newest.length && newest.length < BUCKETS_MAX) {
            // Nothing is rehashed: both halves of a bucket carry on from its old chain.
            int half = newest.length;
            newest = Arrays.copyOf(newest, 2 * half);
            System.arraycopy(newest, 0, newest, half, half);
        }
        byte[] id = child.id().getBytes(StandardCharsets.UTF_8);
        int length = Short.BYTES + id.length + history.packedBytes();
        makeRoom(HEADER_BYTES + length);
        int bucket = bucket(child.id());
        long place = fileBytes + tail.position();
        tail.putLong(newest[bucket]).putInt(child.id().hashCode()).putInt(length);
        history.pack(tail.putShort((short) id.length).put(id));
        newest[bucket] = place;
    }

    /** The latest child to finish with this id. */
    public @Nullable History find(String id) {
        long place = newest[bucket(id)];
        while (place != NONE) {
            ByteBuffer header = read(place, HEADER_BYTES);
            long next = header.getLong();
            if (header.getInt() == id.hashCode()) {
                ByteBuffer entry = read(place + HEADER_BYTES, header.getInt());
                byte[] name = new byte[entry.getShort()];
                entry.get(name);
                if (id.equals(new String(name, StandardCharsets.UTF_8))) {
                    return History.unpack(entry);
                }
            }
            place = next;
        }
        return null;
    }

    public void close() {
        file.close();
        disk.delete(path);
    }

    private int bucket(String id) {
        return (int) ((id.hashCode() * 0x9E3779B97F4A7C15L) >>> 32) & (newest.length - 1);
    }

    private void makeRoom(int bytes) {
        if (tail.remaining() < bytes) {
            int written = tail.position();
            file.write(tail.flip(), fileBytes);
            fileBytes += written;
            tail = tail.capacity() < bytes ? ByteBuffer.allocate(bytes) : tail.clear();
        }
    }

    private ByteBuffer read(long place, int length) {
        if (place >= fileBytes) {
            return tail.slice((int) (place - fileBytes), length);
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        file.read(bytes, place);
        return bytes.flip();
    }
}
