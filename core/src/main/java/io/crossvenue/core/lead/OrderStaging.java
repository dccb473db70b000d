package io.crossvenue.core.lead;

import io.crossvenue.core.correction.OrderSlices;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Logs a large archived order's slices, each once the last has committed, so that they never crowd the log. */
final class OrderStaging {
    private final Proposals proposals;
    private final Consumer<Runnable> whenCommitted;

    /** By order number. */
    private final Map<Long, List<Runnable>> waiting = new HashMap<>();

    OrderStaging(Proposals proposals, Consumer<Runnable> whenCommitted) {
        this.proposals = proposals;
        this.whenCommitted = whenCommitted;
    }

    boolean staged(Order archived) {
        return !waiting.containsKey(archived.number())
                && OrderSlices.next(proposals.ledger().followUps(), archived) == null;
    }

    /** Runs the task once the order is staged. The task must read the archive again, since that takes time. */
    void stage(Order archived, Runnable then) {
        List<Runnable> tasks = waiting.computeIfAbsent(archived.number(), number -> new ArrayList<>());
        tasks.add(then);
        if (tasks.size() == 1) {
            proposeNext(archived);
        }
    }

    private void proposeNext(Order archived) {
        Order slice = OrderSlices.next(proposals.ledger().followUps(), archived);
        if (slice == null) {
            Objects.requireNonNull(waiting.remove(archived.number())).forEach(Runnable::run);
        } else {
            proposals.propose(new CorrectionCommand.StageOrder(slice));
            whenCommitted.accept(() -> proposeNext(archived));
        }
    }
}
