package io.crossvenue.api.fix.report;

import io.crossvenue.core.history.OutageState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderStep;
import io.crossvenue.core.order.Status;
import org.jspecify.annotations.Nullable;

/** Why an order is paused or stopped, as a report's Text. */
final class Causes {
    private Causes() {}

    static String of(OrderStep.Pause pause) {
        if (pause.hold() != null) {
            return "held: " + words(pause.hold());
        }
        return pause.unanswered()
                ? "paused: a venue has not said what became of a child order"
                : "paused until an operator resumes it";
    }

    static @Nullable String of(Order order) {
        OrderStep.Pause pause = OrderStep.Pause.of(order);
        if (pause != null) {
            return of(pause);
        } else if (order.hold() != null) {
            return "held: " + words(order.hold());
        } else if (order.stop() == null || order.status() == Status.FILLED) {
            return null;
        }
        return switch (order.stop()) {
            case TRADER -> "cancelled on request";
            case OPERATOR -> "cancelled by an operator";
            case NO_LIQUIDITY -> "no more size within the limit";
            case OWN_ORDER_AHEAD -> "the size within the limit is the desk's own, or behind it";
            case VENUES_LEFT_OUT -> "the size within the limit is on venues that the order leaves out";
            case VENUES_HALTED -> "the venues that it needed have halted trading";
            case VENUE_UNAVAILABLE -> "the size within the limit is on a venue that cannot be used";
            case LISTING_TERMS -> "a fee, tick or minimum size rules out the size within the limit";
            case NO_VENUE -> "no venue could be reached";
            case CHILD_CAP -> "reached the cap on child orders";
            case TIME_UP -> "worked for as long as it may";
            case SETTLED -> "a child order was settled by hand";
            case FILL_CAP -> "reached the cap on fills";
            case NO_FUNDS -> "the size within the limit is on a venue where the desk has too little cash";
            case NOTHING_TO_CLOSE -> "nothing is left to close";
            case ROUTER_ERROR -> "the router failed on this order";
            case DISTANCE_LIMIT -> "its limit was too far from the market when its stop triggered";
            case LOSS_LIMIT -> "its trader broke the limit on daily loss";
            case AMOUNT_TOO_SMALL -> "CashOrderQty cannot buy the least size on offer";
            case SIZE_LIMIT -> "bought all that a limit on size or position allows";
            case LEASE -> "its lease has lapsed";
            case KILL_SWITCH -> "kill switch";
            case EXPIRY -> "reached its ExpireTime";
            case RELISTED -> "the contract's symbols have changed";
            case CONTRACT_CLOSED -> "the contract has closed";
        };
    }

    private static String words(Hold hold) {
        return switch (hold) {
            case NOT_LISTED -> "no venue knows the contract's symbol";
            case NO_VENUE -> "its venues are out of reach, or switched off";
            case VENUES_HALTED -> "its venues have halted trading";
            case VENUES_REJECTING -> "its venues keep rejecting its child orders";
            case BELOW_MIN_SIZE -> "what is left is below its venues' minimum size";
            case NO_FUNDS -> "the desk has too little cash on its venues";
            case NO_PRICE -> "no price is both within its limit and short of the other side";
            case VENUES_BUSY -> "its venues are logging on, or at their message limits";
            case CHILD_CAP -> "it is at its cap on child orders, until an operator resumes it";
            case ON_HALTED_VENUE -> "a child order rests on a venue that has halted trading";
            case AWAITS_RENEWAL -> "its lease must be renewed first";
            case AWAITS_REOPEN -> OutageState.WAITING;
            case CLOCKS_DISAGREE -> "withdrawn while the routers' clocks disagree on whether its ExpireTime has passed";
            case EXPIRING -> "withdrawn ahead of its ExpireTime, when too many orders expire to cancel at once";
            case CANCEL_AWAITS_HALTED_VENUE -> "its cancel waits for a venue that has halted trading";
        };
    }
}
