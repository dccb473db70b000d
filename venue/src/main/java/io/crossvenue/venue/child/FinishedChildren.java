package io.crossvenue.venue.child;

import io.crossvenue.platform.Disk;
import io.crossvenue.venuefix.orders.Reply;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The histories of finished children, as hash chains in an append-only file, so that memory stays under 17 MB however
 * many there are. The file is scratch: each start builds it again from the record.
 */
public final class FinishedChildren {
    private static final int BUCKETS_MAX = 1 << 21;

    /** The place of the chain's next entry, the id's hash, and the length of what follows. */
    private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private static final long NONE = -1;

    private final ScratchFile file;
    private final Map<String, ChildTimeline> bySession = new HashMap<>();
    private final Map<String, ChildTimeline> fillsBySession = new HashMap<>();
    private long[] newest = {NONE};
    private long count;

    public FinishedChildren(Disk disk, Path path) {
        file = new ScratchFile(disk, path);
    }

    /** A rejection never hides an earlier child of the same id. */
    public void add(VenueChild child) {
        ChildHistory history = child.history();
        if (history.state() == Reply.State.REJECTED && find(child.id()) != null) {
            return;
        }
        if (++count > newest.length && newest.length < BUCKETS_MAX) {
            // Nothing is rehashed: both halves of a bucket carry on from its old chain.
            int half = newest.length;
            newest = Arrays.copyOf(newest, 2 * half);
            System.arraycopy(newest, 0, newest, half, half);
        }
        int length = ScratchFile.bytesOf(child.id()) + history.packedBytes();
        int bucket = bucket(child.id());
        newest[bucket] = file.append(HEADER_BYTES + length, out -> {
            ScratchFile.put(
                    out.putLong(newest[bucket]).putInt(child.id().hashCode()).putInt(length), child.id());
            history.pack(out);
        });
        endings(child.session()).add(child, history.endedMicros());
    }

    /** Notes that the child, which may still be open, has traded. */
    public void traded(VenueChild child, VenueFill fill) {
        fills(child.session()).add(child, fill.atMicros());
    }

    public ChildTimeline fills(String session) {
        return fillsBySession.computeIfAbsent(session, unused -> new ChildTimeline(file));
    }

    public ChildTimeline endings(String session) {
        return bySession.computeIfAbsent(session, unused -> new ChildTimeline(file));
    }

    /** The latest child to finish with this id. */
    public @Nullable ChildHistory find(String id) {
        long place = newest[bucket(id)];
        while (place != NONE) {
            ByteBuffer header = file.read(place, HEADER_BYTES);
            long next = header.getLong();
            if (header.getInt() == id.hashCode()) {
                ByteBuffer entry = file.read(place + HEADER_BYTES, header.getInt());
                if (id.equals(ScratchFile.text(entry))) {
                    return ChildHistory.unpack(entry);
                }
            }
            place = next;
        }
        return null;
    }

    public void close() {
        file.close();
    }

    private int bucket(String id) {
        return (int) ((id.hashCode() * 0x9E3779B97F4A7C15L) >>> 32) & (newest.length - 1);
    }
}
