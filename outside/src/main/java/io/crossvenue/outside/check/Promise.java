package io.crossvenue.outside.check;

import java.util.function.BiConsumer;

/** Each promise that the docs make, with its check. */
public enum Promise {
    /** An acknowledged order never gets a 404, and is listed at the end. */
    ORDER_KEPT,
    /** Every copy of an order has the terms that were sent, but for an amended size and limit. */
    TERMS_SHOWN,
    /** An acknowledged order ends filled, cancelled or expired. */
    ORDER_ENDS,
    /** The venues fill no more than an order's size. */
    NO_OVERFILL,
    /** An order in dollars spends no more than its amount, and is filled only once the rest cannot buy a contract. */
    AMOUNT_KEPT,
    /** A close never takes a trader's or an account's position on a venue past flat. */
    CLOSES_STOP_AT_FLAT,
    /** Children name their own customer, and two of the desk's trade with each other only if they are different customers'. */
    NO_SELF_TRADE,
    /** No more of an iceberg rests than its {@code displaySize}. */
    DISPLAY_KEPT,
    /** No child of the desk reaches a venue twice. */
    CHILD_SENT_ONCE,
    /** Each fill is within the limit, net of its fee. */
    LIMIT_KEPT,
    /** Children keep to the contract, side, {@code venues} and {@code postOnly}, and an {@code ioc} order never rests. */
    TERMS_KEPT,
    /** An order lists each child that filled, and counts those that it has dropped. */
    CHILDREN_LISTED,
    /** No bid of the desk rests at or above one of its offers, on any venues, but for different customers' where accounts are told apart. */
    NEVER_CROSSED,
    /** A later version has every fill of an earlier one, and a version has one state. */
    FILLED_GROWS,
    /** No report shows more than the venues had filled by then. */
    NEVER_AHEAD,
    /** A final order's status, size and fills never change. */
    FINAL_STAYS,
    /** A final order's fills are exactly the venues', and none of its children could still trade. */
    FINAL_MATCHES_VENUES,
    /** Each bust is on its order once, and no other correction is. */
    BUSTS_BOOKED,
    /** {@code traded} ends with the size, fees and average price of the venues' fills, less their busts. */
    TRADED_STANDS,
    /** A trader's CSV has exactly the venues' fills and busts. */
    EXPORT_MATCHES,
    /** In an outage no order or operator call succeeds, and after its first second no child leaves. */
    REFUSES_WITHOUT_QUORUM,
    /** Acknowledgements and children never stop for over 5 s, except until 30 s after an outage. These limits are the checker's own. */
    KEEPS_TRADING,
    /** A repeated submit gets the same order, with 200. */
    REPEAT_IS_SAME_ORDER,
    /** The same id with other terms gets 409. */
    OTHER_TERMS_REFUSED,
    /** An order that got only 4xx or 503, or a FIX reject, never exists. */
    REFUSAL_SAVES_NOTHING,
    /** A good request with a valid key gets no 400, 401, 403, 422 or 500, unless it is a close with nothing to close. */
    NO_FALSE_REFUSAL,
    /** Nothing enters after its {@code enterBy}, and a 410 is final. */
    ENTER_BY,
    /** No expiry or 410 comes early, and {@code createdAt} is the true time, whatever a minority's clocks say. */
    MAJORITY_TIME,
    /** No fill follows {@code expireAt} by longer than {@code KEEPS_TRADING} lets trading stop. */
    EXPIRY_HOLDS,
    /** On a venue that takes expiries, a {@code gtd} order's resting child has one and ends within a second of it, outage or not. */
    VENUE_EXPIRY,
    /** After a cancel is answered, the order never works again and gets no new child. */
    CANCEL_HOLDS,
    /** A cancel of all stops the earlier orders, keeps out one that was held up, and spares later ones even when it is repeated. */
    CANCEL_ALL,
    /** A lease holds while its bot keeps trying. Once it is due, its orders stop within a second and the time that a failover may take. */
    LEASE,
    /** A saved amendment is not lost, and once it is in force every fill obeys it. */
    AMENDMENT_HOLDS,
    /** Once a smaller size is in force, the venues hold no more than that. */
    SIZE_IN_FORCE,
    /** A read on any router is no older than anything heard before it began, on a stream or over FIX too. */
    READS_GO_FORWARD,
    /** Pages from different routers hold each earlier order once. */
    LISTS_COMPLETE,
    /** A stream never goes back, even when it is resumed on another router. */
    STREAM_GOES_FORWARD,
    /** A stream delivers every order's last state, corrections included. */
    STREAM_COMPLETE,
    /** The drop copy never goes back, and delivers the last state of every trader's order, with the venues' fills and busts. */
    DROP_COPY,
    /** A search gives each earlier order that matches once, and no other, whichever routers serve its pages. */
    SEARCH_EXACT,
    /** Small updates add up to the whole order, with each trade once on a connection, until a correction follows the order's end. */
    SMALL_UPDATES,
    /** A level's {@code own} is no more than the desk had there, and not 0 where it has long rested. Books near an outage are not judged. */
    OWN_SIZE,
    /** A trader is shown only orders that they sent. */
    OWN_ORDERS_ONLY,
    /** Each FIX order is entered or refused, and each cancel is carried out or refused, across disconnections. */
    FIX_ANSWERS,
    /** The engine hears every fill, bust and ending, with no recovery code of its own. */
    FIX_COMPLETE,
    /** A repeated ExecID has PossResend or PossDupFlag. */
    FIX_REPEATS_MARKED,
    /** An ExecID has the same fields each time, on every router. */
    FIX_ONE_STORY,
    /** Within a session, an order's reports never go back. */
    FIX_GOES_FORWARD,
    /** LeavesQty is OrderQty less CumQty, or 0 once cancelled or expired. A restatement gives its reason. */
    FIX_SUMS,
    /** Neither side rejects a message, with the stock dictionary and full validation. */
    FIX_VALID,
    /** No router enters an order above its trader's limit. */
    SIZE_LIMIT,
    /** A killed trader's orders end, and no router enters a new one. */
    KILL_SWITCH,
    /** A revoked key works on no router, and its stream hears of no new order. */
    REVOKED_KEY;

    public Tally judge(History history) {
        return judge(history, new Tally(true));
    }

    /** Leaves out every limit on how long something may take. */
    public Tally judgeUntimed(History history) {
        return judge(history, new Tally(false));
    }

    private Tally judge(History history, Tally tally) {
        check().accept(history, tally);
        return tally;
    }

    private BiConsumer<History, Tally> check() {
        return switch (this) {
            case ORDER_KEPT -> LifecycleChecks::kept;
            case TERMS_SHOWN -> ReadChecks::termsShown;
            case ORDER_ENDS -> LifecycleChecks::ends;
            case NO_OVERFILL -> ChildChecks::noOverfill;
            case AMOUNT_KEPT -> BrokerChecks::amountKept;
            case CLOSES_STOP_AT_FLAT -> BrokerChecks::closesStopAtFlat;
            case NO_SELF_TRADE -> BrokerChecks::noSelfTrade;
            case DISPLAY_KEPT -> ChildChecks::displayKept;
            case CHILD_SENT_ONCE -> ChildChecks::sentOnce;
            case LIMIT_KEPT -> ChildChecks::limitKept;
            case TERMS_KEPT -> ChildChecks::termsKept;
            case CHILDREN_LISTED -> ChildChecks::childrenListed;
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
            case VENUE_EXPIRY -> TimeChecks::venueExpiry;
            case CANCEL_HOLDS -> LifecycleChecks::cancelHolds;
            case CANCEL_ALL -> BotChecks::cancelAll;
            case LEASE -> BotChecks::lease;
            case AMENDMENT_HOLDS -> AmendmentChecks::holds;
            case SIZE_IN_FORCE -> AmendmentChecks::sizeInForce;
            case READS_GO_FORWARD -> ReadChecks::readsGoForward;
            case LISTS_COMPLETE -> ReadChecks::listsComplete;
            case STREAM_GOES_FORWARD -> ReadChecks::streamGoesForward;
            case STREAM_COMPLETE -> ReadChecks::streamComplete;
            case DROP_COPY -> AuditorChecks::dropCopy;
            case SEARCH_EXACT -> AuditorChecks::searchExact;
            case SMALL_UPDATES -> SmallUpdateChecks::addUp;
            case OWN_SIZE -> BookChecks::ownSize;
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
