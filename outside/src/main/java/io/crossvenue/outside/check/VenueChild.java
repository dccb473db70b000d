package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One arrival of a child, as its venue recorded it. */
final class VenueChild {
    static final long NEVER = Long.MAX_VALUE;

    /** A line of a venue's record. Which fields it has depends on its event. */
    record Line(
            long t,
            String event,
            String id,
            long arrival,
            String contract,
            String side,
            BigDecimal price,
            long size,
            String execId,
            BigDecimal fee,
            String liquidity,
            long expireTime,
            @Nullable String account,
            @Nullable String against,
            boolean accountsApart) {
        Execution inTermsOf(Terms terms) {
            return new Execution(event, id, execId, size, terms.ownPrice(price), fee);
        }
    }

    final String venue;
    final Line order;
    final List<Line> fills = new ArrayList<>();
    final List<Line> busts = new ArrayList<>();
    final List<Line> reductions = new ArrayList<>();
    /** Whether its venue lets different customers trade with each other. */
    boolean accountsApart;

    long restedAt = NEVER;
    long endedAt = NEVER;

    VenueChild(String venue, Line order) {
        this.venue = venue;
        this.order = order;
    }

    void add(Line line) {
        switch (line.event()) {
            case Execution.FILL -> fills.add(line);
            case Execution.BUST -> busts.add(line);
            case "reduce" -> reductions.add(line);
            case "rest" -> restedAt = line.t();
            case "done" -> endedAt = line.t();
            default -> {}
        }
    }

    /** Whether the two are different customers', at venues that tell them apart. */
    boolean strangerTo(VenueChild other) {
        return accountsApart
                && other.accountsApart
                && order.account() != null
                && other.order.account() != null
                && !order.account().equals(other.order.account());
    }

    boolean listedIn(OrderView view) {
        return view.children().contains(new OrderView.ChildView(order.id()));
    }

    /** What it had filled by then, and could still fill. */
    long heldAt(long time) {
        if (restedAt > time || endedAt <= time) {
            return fills.stream()
                    .filter(fill -> fill.t() <= time)
                    .mapToLong(Line::size)
                    .sum();
        }
        return reductions.stream()
                .filter(line -> line.t() <= time)
                .mapToLong(Line::size)
                .reduce(order.size(), Math::min);
    }

    String orderId() {
        return order.id().substring(0, order.id().lastIndexOf('-'));
    }

    @Override
    public String toString() {
        return "%s at %s, %s %s %s, read at %d"
                .formatted(order.id(), venue, order.side(), order.contract(), order.price(), order.t());
    }
}
