package io.crossvenue.router.limits;

import io.crossvenue.router.venues.LogonRefusal;

/**
 * What one shard tells the others of its session at one venue, while any of them waits for one.
 *
 * @param ageNs how long it has been logged on, or else has had no news
 * @param lendsTo the shard for which it is about to log out, or just has; else {@link #NOBODY}
 */
public record SessionStanding(Need need, boolean loggedOn, long ageNs, int lendsTo, LogonRefusal refusal) {
    static final int NOBODY = -1;

    /** Why a shard needs a session, from the least reason to the greatest. */
    public enum Need {
        NONE,
        /** It has traded and has no session, so it would not hear of a bust. */
        NEWS,
        /** It has children there, or is trading there. */
        CHILDREN,

        /** An order waits for a child to be cancelled there, or to hear what became of it. */
        ANSWER,
        /** The desk stays shut until the shard has had the venue's list. */
        LIST
    }

    boolean waits() {
        return !loggedOn && need != Need.NONE;
    }

    boolean lends() {
        return lendsTo != NOBODY;
    }
}
