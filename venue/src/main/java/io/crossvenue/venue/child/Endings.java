package io.crossvenue.venue.child;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One session's finished children, numbered from 0 in the order in which they ended. Full blocks of them are on disk. */
public final class Endings {
    private static final int PER_BLOCK = 256;

    private final ScratchFile file;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Ending> newest = new ArrayList<>();
    private long latestMicros;

    /** A child, and a time that is no earlier than its end, nor than that of the child before it. */
    public record Ending(String id, String symbol, boolean buy, long atMicros) {}

    private record Block(long place, int length, long latestMicros) {}

    Endings(ScratchFile file) {
        this.file = file;
    }

    public long count() {
        return (long) blocks.size() * PER_BLOCK + newest.size();
    }

    /** The number of the first child that ended at this time or later. It is {@link #count} if none did. */
    public long firstSince(long micros) {
        int block = blocks.size();
        while (block > 0 && blocks.get(block - 1).latestMicros >= micros) {
            block--;
        }
        return (long) block * PER_BLOCK
                + read(block).stream()
                        .filter(ending -> ending.atMicros < micros)
                        .count();
    }

    /** Up to {@code limit} children, from the one with this number on. */
    public List<Ending> from(long number, int limit) {
        List<Ending> found = new ArrayList<>();
        for (long next = number; next < count() && found.size() < limit; next = number + found.size()) {
            read((int) (next / PER_BLOCK)).stream()
                    .skip(next % PER_BLOCK)
                    .limit(limit - found.size())
                    .forEach(found::add);
        }
        return found;
    }

    void add(VenueChild child) {
        latestMicros = Math.max(latestMicros, child.history().endedMicros());
        newest.add(new Ending(child.id(), child.order().symbol(), child.order().buy(), latestMicros));
        if (newest.size() == PER_BLOCK) {
            int length = newest.stream()
                    .mapToInt(each -> ScratchFile.bytesOf(each.id) + ScratchFile.bytesOf(each.symbol) + 1 + Long.BYTES)
                    .sum();
            blocks.add(new Block(file.append(length, this::packNewest), length, latestMicros));
            newest.clear();
        }
    }

    private void packNewest(ByteBuffer out) {
        for (Ending each : newest) {
            ScratchFile.put(out, each.id);
            ScratchFile.put(out, each.symbol);
            out.put((byte) (each.buy ? 1 : 0)).putLong(each.atMicros);
        }
    }

    private List<Ending> read(int block) {
        if (block == blocks.size()) {
            return newest;
        }
        ByteBuffer in = file.read(blocks.get(block).place, blocks.get(block).length);
        List<Ending> endings = new ArrayList<>(PER_BLOCK);
        while (in.hasRemaining()) {
            endings.add(new Ending(ScratchFile.text(in), ScratchFile.text(in), in.get() == 1, in.getLong()));
        }
        return endings;
    }
}
