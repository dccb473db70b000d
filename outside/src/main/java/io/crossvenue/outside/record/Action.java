package io.crossvenue.outside.record;

/** Why the client made an HTTP call. */
public enum Action {
    SUBMIT,
    /** A submit that reuses an acknowledged order's id with another size. */
    SUBMIT_OTHER_TERMS,
    /** A submit above the trader's size limit. */
    SUBMIT_TOO_LARGE,
    READ,
    /** A read of an order that belongs to another trader. */
    READ_AS_OTHER,
    AMEND,
    CANCEL,
    /** A cancel of all the trader's orders. Its subject is the trader. */
    CANCEL_ALL,
    /** A renewal of the trader's one lease. Its subject is the trader. */
    RENEW,
    /** An amendment that was saved long ago, sent again under its id. */
    AMEND_AGAIN,
    /** A batch as a whole. Each of its changes is also recorded, as if it had been a call of its own. */
    BATCH,
    /** A cancel of an order that was still working when the run ended. */
    SWEEP,
    /** A read of a book, a page of orders or an export. */
    BROWSE,
    /** An operator's call that creates a trader, a key or a limit. */
    SET_UP,
    KILL,
    UNKILL,
    REVOKE,
    USE_REVOKED_KEY
}
