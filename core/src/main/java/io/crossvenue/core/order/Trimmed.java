package io.crossvenue.core.order;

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
 * @param idHashes of the other amendments' ids
 */
public record Trimmed(int children, int amendments, List<Listing> listings, List<IdRange> ids, List<Long> idHashes) {
    public static final Trimmed NONE = new Trimmed(0, 0, List.of(), List.of(), List.of());

    public Trimmed {
        idHashes = Objects.requireNonNullElse(idHashes, List.of());
    }

    public Trimmed withChildren(int count) {
        return new Trimmed(count, amendments, listings, ids, idHashes);
    }

    public @Nullable Listing listingOn(String venue) {
        return listings.stream()
                .filter(listing -> listing.venue().equals(venue))
                .findFirst()
                .orElse(null);
    }
}
