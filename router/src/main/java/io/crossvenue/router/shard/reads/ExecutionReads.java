package io.crossvenue.router.shard.reads;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.ledger.OrderImage;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up one slice of the execution report. The archive's reading thread does the work, even for the orders in memory. */
record ExecutionReads(CommittedLedger committed, OrderLists.Stored archive) {
    void tally(Caller caller, Call.TallyExecution call) {
        long evicted = committed.evictedThrough();
        OrderImage held = call.last() ? committed.image() : OrderImage.EMPTY;
        archive.read(caller, stored -> tally(caller.id(), call, stored, evicted, held.orders()), caller::tell);
    }

    /** Versions through {@code evicted} count from the archive, and later ones from memory, so no order counts twice. */
    private static Notice.Tallied tally(
            long id, Call.TallyExecution call, FinishedOrders stored, long evicted, List<Order> held) {
        ExecutionQuery query = call.query();
        ExecutionTally tally = new ExecutionTally(query);
        long through = call.afterVersion();
        List<byte[]> parts = new ArrayList<>();
        do {
            FinishedOrders.Tallied slice = stored.tally(query, through, evicted);
            parts.addAll(slice.parts());
            through = slice.through();
        } while (through < evicted && call.last());

        Map<Long, Order> finished = new HashMap<>();
        for (Order order : held) {
            if (!order.isFinal() || order.version() > through) {
                tally.add(
                        order,
                        version -> finished.containsKey(version) ? finished.get(version) : stored.inVersion(version));
            }
            if (order.isFinal()) {
                finished.put(order.version(), order);
            }
        }
        parts.add(tally.packed());
        return new Notice.Tallied(id, parts, through, through < evicted);
    }
}
