package io.crossvenue.replication;

/** The rare branches of replication, for metrics and for the simulator's coverage. */
public enum ReplicationEvent {
    PEER_REFUSED,
    PEER_MOVED,
    LINK_SILENT,
    MALFORMED_MESSAGE,
    IDENTITY_LEARNED,
    DISK_FAILED,
    TORN_TAIL_CUT,
    LOG_DAMAGED,
    DISK_BEHIND_WITNESS,
    REJOINED_ON_WITNESS,
    RECOVERED_OWN_LOG,
    RECOVERED_PEER_LOG,
    WITNESS_AHEAD_OF_ALL,
    TOO_MANY_DISKS_LOST,
    OLD_GENERATION_REFUSED,
    SNAPSHOT_SAVED,
    SNAPSHOT_FETCHED,
    FOLLOWER_REWOUND,
    LEADER_LINK_CLOSED,
    LEADER_SILENT,
    ELECTED,
    MAJORITY_LOST,
    LOG_BACKED_UP,
    HANDED_OVER
}
