package io.crossvenue.virtual;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A file's bytes, in pages that take no memory while all zero, with the synced version of each page written since. */
final class Content {
    private static final int PAGE_BYTES = 4096;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    BooleanSupplier locked = () -> false;
    boolean unreadable;

    private final List<byte[]> pages = new ArrayList<>();
    private final Map<Integer, byte[]> syncedPages = new TreeMap<>();
    private long size;
    private long syncedSize;

    long size() {
        return size;
    }

    int read(ByteBuffer into, long position) {
        int total = (int) Math.max(0, Math.min(into.remaining(), size - position));
        for (long at = position; at < position + total; ) {
            int offset = (int) (at % PAGE_BYTES);
            int length = (int) Math.min(PAGE_BYTES - offset, position + total - at);
            into.put(page((int) (at / PAGE_BYTES)), offset, length);
            at += length;
        }
        return total;
    }

    void write(ByteBuffer bytes, long position) {
        for (long at = position; bytes.hasRemaining(); ) {
            int index = (int) (at / PAGE_BYTES);
            int offset = (int) (at % PAGE_BYTES);
            int length = Math.min(PAGE_BYTES - offset, bytes.remaining());
            if (bytes.slice(bytes.position(), length).equals(ByteBuffer.wrap(page(index), offset, length))) {
                bytes.position(bytes.position() + length);
            } else {
                bytes.get(dirty(index), offset, length);
            }
            at += length;
            size = Math.max(size, at);
        }
    }

    void truncate(long newSize) {
        if (newSize < size) {
            size = newSize;
            zeroPastEnd();
        }
    }

    void sync() {
        syncedPages.clear();
        syncedSize = size;
    }

    /** Each unsynced sector survives by the chance given, in no order. Returns whether anything was lost. */
    boolean cutPower(RandomGenerator random, double survival) {
        boolean lost = false;
        for (Map.Entry<Integer, byte[]> synced : syncedPages.entrySet()) {
            byte[] page = page(synced.getKey());
            for (int at = 0; at < PAGE_BYTES; at += SECTOR_BYTES) {
                int end = at + SECTOR_BYTES;
                if (random.nextDouble() >= survival && !Arrays.equals(page, at, end, synced.getValue(), at, end)) {
                    System.arraycopy(synced.getValue(), at, page, at, SECTOR_BYTES);
                    lost = true;
                }
            }
        }
        if (size != syncedSize && random.nextDouble() >= survival) {
            size = size > syncedSize && survival > 0 ? random.nextLong(syncedSize, size) : syncedSize;
            lost = true;
        }
        zeroPastEnd();
        sync();
        return lost;
    }

    /** The length without the zeros at the end. */
    long usedBytes() {
        for (int index = pages.size() - 1; index >= 0; index--) {
            byte[] page = page(index);
            for (int offset = PAGE_BYTES - 1; page != ZEROS && offset >= 0; offset--) {
                if (page[offset] != 0) {
                    return (long) index * PAGE_BYTES + offset + 1;
                }
            }
        }
        return 0;
    }

    void flip(long position, int bits) {
        int index = (int) (position / PAGE_BYTES);
        int offset = (int) (position % PAGE_BYTES);
        dirty(index)[offset] ^= (byte) bits;
        syncedPages.computeIfPresent(index, (unused, synced) -> {
            byte[] damaged = synced.clone();
            damaged[offset] ^= (byte) bits;
            return damaged;
        });
    }

    Content copy() {
        Content copy = new Content();
        pages.forEach(page -> copy.pages.add(page == ZEROS ? ZEROS : page.clone()));
        copy.size = size;
        copy.sync();
        return copy;
    }

    private void zeroPastEnd() {
        for (int index = (int) (size / PAGE_BYTES); index < pages.size(); index++) {
            if (page(index) != ZEROS) {
                Arrays.fill(dirty(index), (int) Math.max(0, size - (long) index * PAGE_BYTES), PAGE_BYTES, (byte) 0);
            }
        }
    }

    private byte[] page(int index) {
        return index < pages.size() ? pages.get(index) : ZEROS;
    }

    private byte[] dirty(int index) {
        while (pages.size() <= index) {
            pages.add(ZEROS);
        }
        if (syncedPages.putIfAbsent(index, pages.get(index)) == null) {
            pages.set(index, pages.get(index).clone());
        }
        return pages.get(index);
    }
}
