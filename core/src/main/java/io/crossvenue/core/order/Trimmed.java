package io.crossvenue.core.order;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is left of the past that a much amended order has dropped. It is stored, so components are only ever added, at the end.
 *
 * @param children how many. Each had ended with nothing filled.
 * @param amendments how many of the oldest
 * @param listings where those children were, which is all that it takes to book a late fill of one
 * @param ids those of the amendments' ids that counted upwards
 * @param idHashes of the other amendments' ids, and of those that were refused for good
 */
public record Trimmed(int children, int amendments, List<Listing> listings, List<IdRange> ids, List<Long> idHashes) {
    public static final Trimmed NONE = new Trimmed(0, 0, List.of(), List.of(), List.of());

    /** Up to here an order knows exactly which ids it has spent. Past it, ids that rise with gaps must stop costing memory. */
    public static final int EXACT_HASHES_MAX = 10_000;

    public Trimmed {
        idHashes = IdHashes.of(Objects.requireNonNullElse(idHashes, List.of()));
    }

    public Trimmed withChildren(int count) {
        return new Trimmed(count, amendments, listings, ids, idHashes);
    }

    /** Whether an amendment with this id was dropped or refused for good. */
    public boolean hasSpent(String id) {
        return IdHashes.of(idHashes).has(id) || covered(ids, id);
    }

    /** With this many more amendments dropped. Their ids must be spent as well. */
    public Trimmed plusDropped(int count) {
        return new Trimmed(children, amendments + count, listings, ids, idHashes);
    }

    /** Each id is kept, in a range if it comes from a counter, and else as its hash. */
    public Trimmed plusSpent(List<String> more) {
        boolean spanGaps = idHashes.size() >= EXACT_HASHES_MAX;
        List<IdRange> ranges = ids;
        List<String> uncovered = new ArrayList<>();
        for (String id : more) {
            if (!covered(ranges, id)) {
                ranges = IdCounters.plus(ranges, id, spanGaps);
            }
            if (!covered(ranges, id)) {
                uncovered.add(id);
            }
        }
        return with(ranges, uncovered);
    }

    private static boolean covered(List<IdRange> ranges, String id) {
        return ranges.stream().anyMatch(range -> range.covers(id));
    }

    /** With these ranges in place of its own, and with the hashes of these ids too. */
    public Trimmed with(List<IdRange> ranges, List<String> hashed) {
        return new Trimmed(
                children,
                amendments,
                listings,
                ranges,
                hashed.isEmpty() ? idHashes : IdHashes.of(idHashes).plus(hashed));
    }

    public @Nullable Listing listingOn(String venue) {
        return listings.stream()
                .filter(listing -> listing.venue().equals(venue))
                .findFirst()
                .orElse(null);
    }
}
