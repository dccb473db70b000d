package io.crossvenue.lab.policy;

import io.crossvenue.platform.Loop;
import io.crossvenue.wire.orders.Reply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Can tell the router that a child has ended without the venue's word, and then keeps the truth from it. */
abstract class Presumer extends Interposer {
    private final Map<String, Known> children = new HashMap<>();
    private final Set<String> presumed = new HashSet<>();
    private long venueMicros;

    private static final class Known {
        final Map<String, Long> trades = new HashMap<>();
        long filled;
    }

    Presumer(Loop loop, Listener router) {
        super(loop, router);
    }

    /** The venue has said that it has this child. */
    void found(String id) {}

    @Override
    public final void received(Reply reply) {
        venueMicros = Math.max(venueMicros, reply.atMicros());
        if (presumed.contains(reply.id())) {
            return;
        }
        if (reply instanceof Reply.Execution report && report.reason() != Reply.Reason.UNAVAILABLE) {
            note(reply.id(), report.filled(), report.trade() == null ? List.of() : List.of(report.trade()));
        } else if (reply instanceof Reply.Status status && status.state() != Reply.State.NOT_FOUND) {
            note(reply.id(), status.filled(), status.trades());
        }
        router.received(reply);
    }

    /** Ends the child with what is known to have filled, unless some of those fills have yet to be itemised. */
    final void presumeEnded(String id) {
        loop.execute(() -> {
            Known known = children.computeIfAbsent(id, unused -> new Known());
            long itemised =
                    known.trades.values().stream().mapToLong(Long::longValue).sum();
            if (open() && itemised == known.filled && presumed.add(id)) {
                router.received(new Reply.Execution(
                        id, venueMicros, Reply.State.CANCELLED, known.filled, null, Reply.Reason.NONE));
            }
        });
    }

    private void note(String id, long filled, List<Reply.Trade> trades) {
        Known known = children.computeIfAbsent(id, unused -> new Known());
        known.filled = Math.max(known.filled, filled);
        trades.forEach(trade -> known.trades.put(trade.execId(), trade.size()));
        found(id);
    }
}
