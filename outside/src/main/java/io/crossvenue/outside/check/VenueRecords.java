package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/** Every child that the venues read, whoever's order it was. */
final class VenueRecords {
    final List<VenueChild> children = new ArrayList<>();
    private final Map<String, List<VenueChild>> byOrder = new HashMap<>();

    /** The file's name, less {@code .jsonl}, is the venue's. */
    void read(Path file) throws IOException {
        String venue = file.getFileName().toString().replace(".jsonl", "");
        Map<Long, VenueChild> byArrival = new HashMap<>();
        AtomicBoolean accountsApart = new AtomicBoolean();
        Json.readLines(file, VenueChild.Line.class, line -> {
            if (line.event().equals("state")) {
                accountsApart.set(line.accountsApart());
            } else if (line.event().equals("order")) {
                VenueChild child = new VenueChild(venue, line);
                child.accountsApart = accountsApart.get();
                byArrival.put(line.arrival(), child);
                children.add(child);
                byOrder.computeIfAbsent(child.orderId(), id -> new ArrayList<>())
                        .add(child);
            } else if (line.arrival() > 0) {
                Objects.requireNonNull(byArrival.get(line.arrival()), () -> file + " has no order for " + line)
                        .add(line);
            }
        });
    }

    List<VenueChild> of(String orderId) {
        return byOrder.getOrDefault(orderId, List.of());
    }
}
