package io.crossvenue.core.format;

import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.LeftUnder;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;

/**
 * Every stored enum's codes. A new constant goes at the end of its list here, wherever it stands in its enum.
 *
 * <p>A stored record starts with its version:
 *
 * <ul>
 *   <li>Version 1 is for whatever is rare, and is all that releases up to 0.2.0 stored. It is CBOR, with a Java record
 *       as an array of its components. Add components only at the end. A new command needs nothing more.
 *   <li>Version 2 is for log entries, snapshots and orders. It is written out by hand in {@code core.format} and
 *       {@code router.format}, and holds rare commands as version 1. It may gain an enum's constant, a command's code,
 *       or a part behind a new flag, so that what was stored keeps its bytes. The data folder's version must rise with
 *       those, to keep earlier releases out. Any other change needs a new version here.
 * </ul>
 *
 * <p>In both, a size is stored as a number of contracts: mark its component {@link io.crossvenue.core.Hundredths}, and write it
 * with {@link ByteWriter#size}.
 *
 * <p>{@code BinaryFormatsTest} fails if a format leaves out a component, and {@code StoredFormatsTest} and the {@code *FoldersTest} classes open each
 * release's data folders. Messages between routers work the same way, but may change with each release.
 */
public final class StoredCodes {
    public static final EnumCodes<Side> SIDE = new EnumCodes<>(Side.class, "BUY SELL");
    public static final EnumCodes<Outcome> OUTCOME = new EnumCodes<>(Outcome.class, "YES NO");
    public static final EnumCodes<TimeInForce> TIME_IN_FORCE = new EnumCodes<>(TimeInForce.class, "IOC GTD GTC");
    public static final EnumCodes<LiquidityFlag> LIQUIDITY =
            new EnumCodes<>(LiquidityFlag.class, "UNKNOWN MAKER TAKER");
    public static final EnumCodes<Correction.Kind> CORRECTION =
            new EnumCodes<>(Correction.Kind.class, "BUST LATE_FILL PRICE");
    public static final EnumCodes<Status> STATUS =
            new EnumCodes<>(Status.class, "WORKING PAUSED CANCELLING FILLED CANCELLED EXPIRED");
    public static final EnumCodes<ChildState> CHILD_STATE =
            new EnumCodes<>(ChildState.class, "PENDING WORKING FILLED CANCELLED REJECTED LOST ABANDONED");
    public static final EnumCodes<Stop> STOP = new EnumCodes<>(
            Stop.class,
            "TRADER NO_LIQUIDITY NO_VENUE CHILD_CAP TIME_UP SETTLED FILL_CAP KILL_SWITCH RELISTED EXPIRY"
                    + " CONTRACT_CLOSED OPERATOR OWN_ORDER_AHEAD VENUES_LEFT_OUT VENUES_HALTED VENUE_UNAVAILABLE"
                    + " LISTING_TERMS LEASE NO_FUNDS NOTHING_TO_CLOSE ROUTER_ERROR DISTANCE_LIMIT LOSS_LIMIT"
                    + " AMOUNT_TOO_SMALL SIZE_LIMIT");
    public static final EnumCodes<Hold> HOLD = new EnumCodes<>(
            Hold.class,
            "NOT_LISTED NO_VENUE VENUES_HALTED VENUES_REJECTING BELOW_MIN_SIZE NO_PRICE VENUES_BUSY CHILD_CAP"
                    + " ON_HALTED_VENUE CANCEL_AWAITS_HALTED_VENUE EXPIRING CLOCKS_DISAGREE NO_FUNDS AWAITS_REOPEN AWAITS_RENEWAL");
    public static final EnumCodes<PassedOver.Why> PASSED_OVER = new EnumCodes<>(
            PassedOver.Why.class,
            "NOT_CHOSEN POST_ONLY SWITCHED_OFF HALTED NO_CONTACT OWN_ORDER_AHEAD CLAIMED TERMS OWN_ORDER"
                    + " TOO_SLOW VENUE_BUSY STEPPING_ASIDE IN_DOUBT NO_FUNDS NOT_HELD");
    public static final EnumCodes<LeftUnder> FINALITY = new EnumCodes<>(LeftUnder.class, "ORDERED DEADLINE NONE");

    private StoredCodes() {}
}
