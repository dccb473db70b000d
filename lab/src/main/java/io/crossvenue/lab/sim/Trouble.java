package io.crossvenue.lab.sim;

/** The kinds of fault that a campaign's seeds draw from. Each is counted when it really strikes. */
enum Trouble {
    CRASH_AT_A_STEP,
    CRASH_BETWEEN_COMMIT_AND_WRITE,
    CRASH_WHILE_STARTING,
    PAUSE_AT_A_STEP,
    PAUSE_BETWEEN_COMMIT_AND_WRITE,
    WOKE_CUT_OFF,
    POWER_CUT_AT_A_STEP,
    POWER_CUT_OF_ALL,
    MAJORITY_KILLED,
    ISOLATED,
    ONE_WAY_PARTITION,
    LINK_CUT,
    ONLY_ONE_REACHES_ALL,
    CUT_FROM_A_VENUE,
    SKEWED_CLOCK,
    HANDOVER,
    SLOW_DISK,
    FULL_DISK,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_LOG,
    DAMAGED_ARCHIVE,
    VENUE_EVENT,
    KILL_SWITCH,
    /** It is drawn apart from the others, so that each seed keeps those. */
    HUNG_DISK
}
