package io.crossvenue.router.archive;

/** The archive's rare branches. */
public enum ArchiveEvent {
    ORDERS_COPIED,
    HOLDINGS_COPIED,
    COPY_INTERRUPTED,
    BACKLOG_LEFT_TO_PEERS,
    READ_REFUSED,
    ORDERS_REMOVED,
    DAMAGED_STORE_SET_ASIDE,
    LOSS_ACCEPTED,
    GAP_REFILLED,
    STORE_REWOUND
}
