package io.crossvenue.outside.check;

import java.util.function.BiConsumer;

/** Each promise that the docs make, with its check. docs/outside-check.md words them. */
public enum Promise {
    ORDER_KEPT,
    TERMS_SHOWN,
    ORDER_ENDS,
    NO_OVERFILL,
    CHILD_SENT_ONCE,
    LIMIT_KEPT,
    TERMS_KEPT,
    NEVER_CROSSED,
    FILLED_GROWS,
    NEVER_AHEAD,
    FINAL_STAYS,
    FINAL_MATCHES_VENUES,
    BUSTS_BOOKED,
    TRADED_STANDS,
    EXPORT_MATCHES,
    REFUSES_WITHOUT_QUORUM,
    KEEPS_TRADING,
    REPEAT_IS_SAME_ORDER,
    OTHER_TERMS_REFUSED,
    REFUSAL_SAVES_NOTHING,
    NO_FALSE_REFUSAL,
    ENTER_BY,
    MAJORITY_TIME,
    EXPIRY_HOLDS,
    CANCEL_HOLDS,
    AMENDMENT_HOLDS,
    READS_GO_FORWARD,
    LISTS_COMPLETE,
    STREAM_GOES_FORWARD,
    STREAM_COMPLETE,
    OWN_ORDERS_ONLY,
    FIX_ANSWERS,
    FIX_COMPLETE,
    FIX_REPEATS_MARKED,
    FIX_ONE_STORY,
    FIX_GOES_FORWARD,
    FIX_SUMS,
    FIX_VALID,
    SIZE_LIMIT,
    KILL_SWITCH,
    REVOKED_KEY;

    public Tally judge(History history) {
        Tally tally = new Tally();
        check().accept(history, tally);
        return tally;
    }

    private BiConsumer<History, Tally> check() {
        return switch (this) {
            case ORDER_KEPT -> LifecycleChecks::kept;
            case TERMS_SHOWN -> ReadChecks::termsShown;
            case ORDER_ENDS -> LifecycleChecks::ends;
            case NO_OVERFILL -> ChildChecks::noOverfill;
            case CHILD_SENT_ONCE -> ChildChecks::sentOnce;
            case LIMIT_KEPT -> ChildChecks::limitKept;
            case TERMS_KEPT -> ChildChecks::termsKept;
            case NEVER_CROSSED -> ChildChecks::neverCrossed;
            case FILLED_GROWS -> FillChecks::filledGrows;
            case NEVER_AHEAD -> FillChecks::neverAhead;
            case FINAL_STAYS -> LifecycleChecks::finalStays;
            case FINAL_MATCHES_VENUES -> FillChecks::finalMatches;
            case BUSTS_BOOKED -> FillChecks::bustsBooked;
            case TRADED_STANDS -> FillChecks::tradedStands;
            case EXPORT_MATCHES -> FillChecks::exportMatches;
            case REFUSES_WITHOUT_QUORUM -> QuorumChecks::refuses;
            case KEEPS_TRADING -> QuorumChecks::keepsTrading;
            case REPEAT_IS_SAME_ORDER -> SubmitChecks::sameOrder;
            case OTHER_TERMS_REFUSED -> SubmitChecks::otherTermsRefused;
            case REFUSAL_SAVES_NOTHING -> SubmitChecks::refusalSavesNothing;
            case NO_FALSE_REFUSAL -> SubmitChecks::noFalseRefusal;
            case ENTER_BY -> TimeChecks::enterBy;
            case MAJORITY_TIME -> TimeChecks::majorityTime;
            case EXPIRY_HOLDS -> TimeChecks::expiryHolds;
            case CANCEL_HOLDS -> LifecycleChecks::cancelHolds;
            case AMENDMENT_HOLDS -> LifecycleChecks::amendmentHolds;
            case READS_GO_FORWARD -> ReadChecks::readsGoForward;
            case LISTS_COMPLETE -> ReadChecks::listsComplete;
            case STREAM_GOES_FORWARD -> ReadChecks::streamGoesForward;
            case STREAM_COMPLETE -> ReadChecks::streamComplete;
            case OWN_ORDERS_ONLY -> ControlChecks::ownOrdersOnly;
            case FIX_ANSWERS -> FixChecks::answers;
            case FIX_COMPLETE -> FixChecks::complete;
            case FIX_REPEATS_MARKED -> FixChecks::repeatsMarked;
            case FIX_ONE_STORY -> FixChecks::oneStory;
            case FIX_GOES_FORWARD -> FixChecks::goesForward;
            case FIX_SUMS -> FixChecks::sums;
            case FIX_VALID -> FixChecks::valid;
            case SIZE_LIMIT -> ControlChecks::sizeLimit;
            case KILL_SWITCH -> ControlChecks::killSwitch;
            case REVOKED_KEY -> ControlChecks::revokedKey;
        };
    }
}
