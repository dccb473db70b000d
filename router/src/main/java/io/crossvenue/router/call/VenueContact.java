package io.crossvenue.router.call;

import java.util.List;

/**
 * What one replica can reach. It bears on who should lead, and never on voting.
 *
 * @param venues those whose feeds it has just heard
 * @param loggedOn those at which it leads, has logged on, and has not failed since
 * @param failed those to which it could not log on when it last led
 * @param diskIsSick a disk of its log, snapshots or finished orders is full, failing or hung, or finished orders
 *     are missing from it
 */
public record VenueContact(List<String> venues, List<String> loggedOn, List<String> failed, boolean diskIsSick) {
    public static final VenueContact NONE = new VenueContact(List.of(), List.of(), List.of(), false);

    /** More than a cluster has venues. */
    private static final int RANK = 1 << 9;

    public boolean logonsFailed() {
        return !failed.isEmpty();
    }

    public boolean canTrade() {
        return usable() > 0;
    }

    /**
     * Higher is better. A logon that failed may work by now, so not hearing the venue's feed is worse.
     * A sick disk is worse than any contact that lets a replica trade.
     */
    public int fitness() {
        int sound = canTrade() && !diskIsSick ? 1 : 0;
        return ((sound * RANK + usable()) * RANK + venues.size()) * RANK - failed.size();
    }

    private int usable() {
        return (int) venues.stream().filter(venue -> !failed.contains(venue)).count();
    }
}
