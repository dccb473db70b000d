package io.crossvenue.router.call;

import java.util.List;

/**
 * What one replica can reach. It bears on who should lead, and never on voting.
 *
 * @param venues those whose feeds it has just heard
 * @param logonsFailed it led lately, and could log on to no venue although it heard their feeds
 */
public record VenueContact(List<String> venues, boolean logonsFailed) {
    public static final VenueContact NONE = new VenueContact(List.of(), false);

    public boolean canTrade() {
        return !venues.isEmpty() && !logonsFailed;
    }

    /** Higher is better. Logons that failed may work by now, so hearing no feed at all is worse. */
    public int fitness() {
        return canTrade() ? 1 + venues.size() : Math.min(1, venues.size());
    }
}
