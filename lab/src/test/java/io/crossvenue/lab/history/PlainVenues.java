package io.crossvenue.lab.history;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Virtual venues with no market of their own, whose books a test sets. */
final class PlainVenues {
    private PlainVenues() {}

    static VenueConfig configOf(String name, int contracts, VenueSettings terms) {
        return new VenueConfig(
                name,
                1,
                0,
                new Address(name, 1),
                new Address(name, 2),
                null,
                null,
                Path.of("/r"),
                contracts,
                null,
                1,
                0,
                null,
                terms,
                null);
    }

    static void offer(Venue venue, String contract, String price) {
        offer(venue, contract, price, 1_000_000);
    }

    static void offer(Venue venue, String contract, String price, long size) {
        OtherOrders.Order offer = new OtherOrders.Order(new BigDecimal(price), size);
        venue.loop().execute(() -> venue.setBook(contract, new OtherOrders(List.of(), List.of(offer))));
    }

    static String recordOn(Host venueHost) {
        Disk.File file = venueHost.disk().open(Path.of("/r"));
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        return new String(bytes.array(), StandardCharsets.UTF_8);
    }
}
