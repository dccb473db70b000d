package io.crossvenue.venuekalshi.orders;

import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuekalshi.link.RestAnswer;
import java.util.Set;

/** Reads Kalshi's errors as what they prove. A reject is final only if its status says that the order was not taken. */
final class OrderRefusals {
    private static final Set<Integer> REFUSING_STATUSES = Set.of(400, 401, 403, 404, 409, 410, 429);

    /** Each means that an order with this client id may be live. */
    private static final Set<String> UNCLEAR_CODES = Set.of("order_in_progress", "order_already_exists");

    static final String FENCED = "fenced";

    private OrderRefusals() {}

    /** An error with no code may be a proxy's, which cannot know what became of the order. But Kalshi's own 429 has been seen with none. */
    static boolean isFinal(RestAnswer answer) {
        return answer.unsent()
                || answer.rateLimited()
                || (REFUSING_STATUSES.contains(answer.status())
                        && !answer.code().isEmpty()
                        && !UNCLEAR_CODES.contains(answer.code()));
    }

    static VenueReport.Trouble trouble(RestAnswer answer) {
        if (answer.rateLimited()) {
            return VenueReport.Trouble.RATE_LIMIT;
        }
        return reason(answer).equals("halted") ? VenueReport.Trouble.HALTED : VenueReport.Trouble.NONE;
    }

    /** In the router's words where it has one, and otherwise Kalshi's code. */
    static String reason(RestAnswer answer) {
        return switch (answer.code()) {
            case "" -> answer.describe();
            case "too_many_requests" -> "rate-limit";
            case "trading_is_paused", "exchange_is_paused" -> "halted";
            case "market_inactive" -> "closed";
            case "EXPIRED_TIMESTAMP" -> "too-late";
            case "invalid_price", "invalid_order_size" -> "invalid";
            case "insufficient_balance", "insufficient_shard_balance" -> VenueReport.Found.NO_FUNDS;
            case "exceeded_order_group_contracts_limit", "order_group_not_found" -> FENCED;
            default -> answer.details().equals("post only cross") ? "would-take" : answer.code();
        };
    }
}
