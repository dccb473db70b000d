package io.crossvenue.core;

import io.crossvenue.core.Refusal.Kind;

/**
 * Why a request was refused, as a word on which a program can act. Users' programs depend on these names, so a code
 * keeps its name and its meaning. The API's description lists them.
 */
public enum RefusalCode {
    INVALID(Kind.INVALID),
    UNKNOWN_CONTRACT(Kind.INVALID),
    EXPIRED(Kind.INVALID),
    NOT_FOUND(Kind.NOT_FOUND),

    CONFLICT(Kind.CONFLICT),
    ID_IN_USE(Kind.CONFLICT),
    ID_CANCELLED(Kind.CONFLICT),
    ORDER_ENDED(Kind.CONFLICT),
    NOT_AMENDABLE(Kind.CONFLICT),
    BELOW_FILLED(Kind.CONFLICT),
    TOO_MANY_AMENDMENTS(Kind.CONFLICT),
    CURSOR_TOO_OLD(Kind.CONFLICT),
    OVERTAKEN(Kind.OVERTAKEN),
    NEVER_ENTERED(Kind.NEVER_ENTERED),

    DISMISSED(Kind.NEVER_ENTERED),
    NOT_ALLOWED(Kind.NOT_ALLOWED),
    KILL_SWITCH(Kind.NOT_ALLOWED),
    SIZE_LIMIT(Kind.NOT_ALLOWED),
    VALUE_LIMIT(Kind.NOT_ALLOWED),
    POSITION_LIMIT(Kind.NOT_ALLOWED),
    DESK_POSITION_LIMIT(Kind.NOT_ALLOWED),
    NOTHING_TO_CLOSE(Kind.NOT_ALLOWED),
    DISTANCE_LIMIT(Kind.NOT_ALLOWED),
    LOSS_LIMIT(Kind.NOT_ALLOWED),
    ENTER_BY_LIMIT(Kind.NOT_ALLOWED),
    CONTRACT_CLOSED(Kind.NOT_ALLOWED),
    NOT_LISTED(Kind.NOT_ALLOWED),
    NO_LEASE(Kind.NOT_ALLOWED),

    TOO_FAST(Kind.TOO_FAST),
    TOO_MANY(Kind.TOO_FAST),
    FLOODED(Kind.FLOODED),

    UNAVAILABLE(Kind.UNAVAILABLE),
    NO_LEADER(Kind.UNAVAILABLE),
    NO_VENUE(Kind.UNAVAILABLE),
    NO_CAPACITY(Kind.UNAVAILABLE),
    AWAITS_REOPEN(Kind.UNAVAILABLE),
    HELD_UP(Kind.UNAVAILABLE),
    SPAN_INCOMPLETE(Kind.UNAVAILABLE),
    SUPERSEDED(Kind.UNAVAILABLE),

    OUTCOME_UNKNOWN(Kind.OUTCOME_UNKNOWN),
    PARTLY_SAVED(Kind.OUTCOME_UNKNOWN),
    LOST(Kind.FORGOTTEN),
    NOT_KEPT(Kind.FORGOTTEN),
    MAY_BE_LOST(Kind.MAY_BE_LOST);

    private final Kind kind;

    RefusalCode(Kind kind) {
        this.kind = kind;
    }

    /** The code of a refusal that has no narrower one. */
    static RefusalCode general(Kind kind) {
        return switch (kind) {
            case INVALID -> INVALID;
            case NOT_FOUND -> NOT_FOUND;
            case CONFLICT -> CONFLICT;
            case OVERTAKEN -> OVERTAKEN;
            case NOT_ALLOWED -> NOT_ALLOWED;
            case TOO_FAST -> TOO_FAST;
            case FLOODED -> FLOODED;
            case UNAVAILABLE -> UNAVAILABLE;
            case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
            case NEVER_ENTERED -> NEVER_ENTERED;
            case FORGOTTEN -> LOST;
            case MAY_BE_LOST -> MAY_BE_LOST;
        };
    }

    public Kind kind() {
        return kind;
    }
}
