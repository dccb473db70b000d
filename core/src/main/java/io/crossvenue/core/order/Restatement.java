package io.crossvenue.core.order;

import io.crossvenue.core.StorableText;

/**
 * A venue's word that a fill no longer stands as it was first reported.
 *
 * @param id the venue's own, which a repeat has too
 * @param bust the fill is taken back; otherwise it has a new price or fee
 */
public record Restatement(String id, boolean bust, long venueAtMicros) {
    public Restatement {
        id = StorableText.of(id);
    }
}
