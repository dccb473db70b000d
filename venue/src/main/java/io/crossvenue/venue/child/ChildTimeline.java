package io.crossvenue.venue.child;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The ends of one session's children, or their fills, numbered from 0 in the order in which they happened. Full blocks of them are on disk. */
public final class ChildTimeline {
    private static final int PER_BLOCK = 256;

    private final ScratchFile file;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Moment> newest = new ArrayList<>();
    private long latestMicros;

    /** A child, and a time that is no earlier than its end or fill, nor than that of the moment before it. */
    public record Moment(String id, String symbol, boolean buy, long atMicros) {}

    private record Block(long place, int length, long latestMicros) {}

    ChildTimeline(ScratchFile file) {
        this.file = file;
    }

    public long count() {
        return (long) blocks.size() * PER_BLOCK + newest.size();
    }

    /** The number of the first moment at this time or later. It is {@link #count} if there is none. */
    public long firstSince(long micros) {
        int block = blocks.size();
        while (block > 0 && blocks.get(block - 1).latestMicros >= micros) {
            block--;
        }
        return (long) block * PER_BLOCK
                + read(block).stream()
                        .filter(moment -> moment.atMicros < micros)
                        .count();
    }

    /** Up to {@code limit} moments, from the one with this number on. */
    public List<Moment> from(long number, int limit) {
        List<Moment> found = new ArrayList<>();
        for (long next = number; next < count() && found.size() < limit; next = number + found.size()) {
            read((int) (next / PER_BLOCK)).stream()
                    .skip(next % PER_BLOCK)
                    .limit(limit - found.size())
                    .forEach(found::add);
        }
        return found;
    }

    void add(VenueChild child, long atMicros) {
        latestMicros = Math.max(latestMicros, atMicros);
        newest.add(new Moment(child.id(), child.order().symbol(), child.order().buy(), latestMicros));
        if (newest.size() == PER_BLOCK) {
            int length = newest.stream()
                    .mapToInt(each -> ScratchFile.bytesOf(each.id) + ScratchFile.bytesOf(each.symbol) + 1 + Long.BYTES)
                    .sum();
            blocks.add(new Block(file.append(length, this::packNewest), length, latestMicros));
            newest.clear();
        }
    }

    private void packNewest(ByteBuffer out) {
        for (Moment each : newest) {
            ScratchFile.put(out, each.id);
            ScratchFile.put(out, each.symbol);
            out.put((byte) (each.buy ? 1 : 0)).putLong(each.atMicros);
        }
    }

    private List<Moment> read(int block) {
        if (block == blocks.size()) {
            return newest;
        }
        ByteBuffer in = file.read(blocks.get(block).place, blocks.get(block).length);
        List<Moment> moments = new ArrayList<>(PER_BLOCK);
        while (in.hasRemaining()) {
            moments.add(new Moment(ScratchFile.text(in), ScratchFile.text(in), in.get() == 1, in.getLong()));
        }
        return moments;
    }
}
