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

    private static final int HASHES_BEFORE_RANGES = 1_000;

    public Trimmed {
        idHashes = IdHashes.of(Objects.requireNonNullElse(idHashes, List.of()));
    }

    public Trimmed withChildren(int count) {
        return new Trimmed(count, amendments, listings, ids, idHashes);
    }

    /** Whether an amendment with this id may have been dropped or refused for good. */
    public boolean hasSpent(String id) {
        return IdHashes.of(idHashes).has(id) || ids.stream().anyMatch(range -> range.covers(id));
    }

    /** With these amendments dropped too. */
    public Trimmed plusAmendments(List<Amendment> dropped) {
        return new Trimmed(children, amendments + dropped.size(), listings, ids, idHashes)
                .plusIds(dropped.stream().map(Amendment::id).toList());
    }

    /** A range also covers ids that never came, so refused ones get none until there are many. */
    public Trimmed plusRefused(String id) {
        return idHashes.size() < HASHES_BEFORE_RANGES ? plusSpent(List.of(id)) : plusIds(List.of(id));
    }

    /** Each id is kept, in a range if it comes from a counter, and else as its hash. */
    private Trimmed plusIds(List<String> more) {
        List<IdRange> ranges = ids;
        List<String> uncovered = new ArrayList<>();
        for (String id : more) {
            ranges = IdRange.keepingCounters(ranges, id);
            if (ranges.stream().noneMatch(range -> range.covers(id))) {
                uncovered.add(id);
            }
        }
        return new Trimmed(children, amendments, listings, ranges, idHashes).plusSpent(uncovered);
    }

    public Trimmed plusSpent(List<String> spent) {
        return spent.isEmpty()
                ? this
                : new Trimmed(
                        children,
                        amendments,
                        listings,
                        ids,
                        IdHashes.of(idHashes).plus(spent));
    }

    public @Nullable Listing listingOn(String venue) {
        return listings.stream()
                .filter(listing -> listing.venue().equals(venue))
                .findFirst()
                .orElse(null);
    }
}
