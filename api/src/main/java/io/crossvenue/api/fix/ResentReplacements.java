package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.api.fix.session.TraderClock;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Places a replacement that is sent again with PossResend among its order's others. It has no number or OrigSendingTime
 * from its first sending, when it may have been refused unseen, and followed by one that was saved. A replayed one needs
 * this only if it names a refused request. Its first connection may have let that name lapse, and let later ones go ahead.
 */
final class ResentReplacements {
    /** Enough for the two ClOrdIDs of each request that a session can have unanswered. */
    private static final int KEPT = 2 * TradingSession.REQUESTS_MAX;

    private final TraderClock clock;
    private final long logonMicros;
    /** The ClOrdIDs that were sent before whatever is resent next, oldest first. */
    private final Set<OrderKey> earlier = new LinkedHashSet<>();

    /** @param logonMicros by the cluster's clock */
    ResentReplacements(TraderClock clock, long logonMicros) {
        this.clock = clock;
        this.logonMicros = logonMicros;
    }

    static String lastIdOf(Order order) {
        return order.amendments().isEmpty()
                ? order.key().clientOrderId()
                : order.amendments().get(order.amendments().size() - 1).id();
    }

    /** Whether it is known to follow the order's last amendment, or else has a date of its own. Ask in the order sent. */
    boolean followsLast(ApplicationRequest.Replace message, Order order) {
        if (!message.origin().resent()) {
            return true;
        }
        note(order, message.target().clOrdId());
        boolean follows = order.amendments().isEmpty()
                || earlier.contains(keyOf(order, lastIdOf(order)))
                || (message.origin().replayed() ? namesOutright(message, order) : wasDecidedAfterLast(message, order));
        note(order, message.origin().id());
        return follows;
    }

    private static boolean namesOutright(ApplicationRequest.Replace message, Order order) {
        return message.target().orderId() != null
                || order.answersTo(keyOf(order, message.target().clOrdId()));
    }

    /** An engine may stamp the copy anew, so only a TransactTime from before this session says anything. */
    private boolean wasDecidedAfterLast(ApplicationRequest.Replace message, Order order) {
        long latestMicros = clock.latestAt(message.transactMicros());
        return message.transactMicros() != 0
                && latestMicros < logonMicros
                && order.amendedAt().latestMicros() != 0
                && clock.earliestAt(message.transactMicros())
                        > order.amendedAt().latestMicros() + ChangeRequest.CLOCKS_MICROS;
    }

    private void note(Order order, String clOrdId) {
        if (earlier.add(keyOf(order, clOrdId)) && earlier.size() > KEPT) {
            earlier.remove(earlier.iterator().next());
        }
    }

    private static OrderKey keyOf(Order order, String clOrdId) {
        return new OrderKey(order.key().trader(), order.key().contract(), clOrdId);
    }
}
