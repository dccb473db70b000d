package io.crossvenue.core.order;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a search for orders asks for. An empty part selects any.
 *
 * @param fromMicros the order entered at this time or later, and before {@code toMicros}
 */
public record OrderFilter(
        String trader,
        String contract,
        String clientOrderId,
        String account,
        List<Status> statuses,
        long fromMicros,
        long toMicros) {
    public static final List<Status> OPEN =
            Stream.of(Status.values()).filter(status -> !status.isFinal()).toList();

    public boolean matches(Order order) {
        return allows(trader, order.key().trader())
                && allows(contract, order.key().contract())
                && allows(clientOrderId, order.key().clientOrderId())
                && allows(account, order.terms().options().account())
                && (statuses.isEmpty() || statuses.contains(order.status()))
                && overlaps(order.createdAtMicros(), order.createdAtMicros());
    }

    /** Whether some time from the first through the last is in its span. */
    public boolean overlaps(long firstMicros, long lastMicros) {
        return lastMicros >= fromMicros && firstMicros < toMicros;
    }

    public boolean wantsFinished() {
        return statuses.isEmpty() || statuses.stream().anyMatch(Status::isFinal);
    }

    /** Whether it selects by nothing but the trader and being open. */
    public boolean plain() {
        return equals(new OrderFilter(trader, "", "", "", statuses.isEmpty() ? List.of() : OPEN, 0, Long.MAX_VALUE));
    }

    private static boolean allows(String wanted, String actual) {
        return wanted.isEmpty() || wanted.equals(actual);
    }
}
