package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HexFormat;

/** Puts rows in the order of their booking, however many there are. A booking that is added twice comes out once. */
final class BookingSorter {
    private final ExternalSort sort;
    private String taken = "";

    /** None of its numbers is negative. */
    record Place(long atMicros, int shard, long version) {
        private String key() {
            HexFormat hex = HexFormat.of();
            return hex.toHexDigits(atMicros) + hex.toHexDigits(shard) + hex.toHexDigits(version);
        }
    }

    BookingSorter(int bytesInMemory) {
        sort = new ExternalSort(bytesInMemory);
    }

    void add(Place place, String rows) throws IOException {
        sort.add(place.key(), rows.getBytes(UTF_8));
    }

    /** The next rows, or "" once none is left. Nothing may be added afterwards. */
    String take(int charsWanted) throws IOException {
        StringBuilder rows = new StringBuilder();
        while (rows.length() < charsWanted) {
            ExternalSort.Item booking = sort.take();
            if (booking == null) {
                break;
            } else if (!booking.key().equals(taken)) {
                rows.append(new String(booking.value(), UTF_8));
            }
            taken = booking.key();
        }
        return rows.toString();
    }

    void close() throws IOException {
        sort.close();
    }
}
