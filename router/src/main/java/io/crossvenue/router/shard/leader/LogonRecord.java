package io.crossvenue.router.shard.leader;

import io.crossvenue.router.call.VenueContact;

/**
 * How one replica's logons to one venue have gone, counted in {@link VenueReach}'s checks. Only a leader can try one, so a
 * failure is held against a replica after it has handed over, until there is a reason to let it try again.
 */
final class LogonRecord {
    private static final int CHECKS_WITHOUT_LOGON = 60;

    /** A minute at first. It grows with each try that fails, so the lead comes to rest if a venue refuses everyone. */
    private static final long CHECKS_HELD_FIRST = 1_200;

    private static final int HELD_GROWTH = 4;

    final String venue;
    private boolean loggedOn;
    private int checksWithout;
    private long checksHeld;
    private long checksHeldLeft;

    LogonRecord(String venue) {
        this.venue = venue;
    }

    boolean loggedOn() {
        return loggedOn;
    }

    boolean failed() {
        return checksHeldLeft > 0;
    }

    /**
     * A venue whose feed is silent too is probably down, so only a cancel that waits is worth another replica's try.
     * Otherwise the count stands still meanwhile, so that a feed which flickers cannot undo it.
     */
    void check(VenueReach.Logons logons, boolean feedHeard) {
        checksHeldLeft = Math.max(0, checksHeldLeft - 1);
        if (logons.on().contains(venue)) {
            loggedOn = true;
            checksWithout = 0;
            forget();
        } else if (!logons.off().contains(venue)) {
            loggedOn = false;
            checksWithout = 0;
        } else if (checksWithout == CHECKS_WITHOUT_LOGON) {
            checksHeldLeft = checksHeld;
        } else if ((feedHeard || logons.cancelsWaiting().contains(venue)) && ++checksWithout == CHECKS_WITHOUT_LOGON) {
            loggedOn = false;
            checksHeld = checksHeldLeft > 0 ? checksHeld : Math.max(CHECKS_HELD_FIRST, HELD_GROWTH * checksHeld);
            checksHeldLeft = checksHeld;
        }
    }

    /** When a leader gains or loses the venue, what this replica found before says nothing any more. */
    void otherChanged(VenueContact before, VenueContact now) {
        boolean gained = before.failed().contains(venue) && now.loggedOn().contains(venue);
        boolean lost = before.loggedOn().contains(venue) && now.failed().contains(venue);
        if ((gained || lost) && checksWithout < CHECKS_WITHOUT_LOGON) {
            forget();
        }
    }

    private void forget() {
        checksHeld = 0;
        checksHeldLeft = 0;
    }
}
