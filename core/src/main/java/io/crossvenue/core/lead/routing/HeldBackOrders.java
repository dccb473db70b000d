package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.PacedJobs;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.CustomerOrders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Orders that rest short of their limits behind the desk's other side. Each sleeps until that side has moved away. */
public final class HeldBackOrders {
    /** How often one side of a contract is checked. A price that leaves only for a moment then wakes few orders. */
    static final long LOOK_NS = 250 * Time.MILLIS;

    private final Liquidity liquidity;
    private final Time time;
    private final PacedJobs jobs;
    private final Map<Queue, NavigableSet<Sleeper>> queues = new HashMap<>();
    private final Map<Long, Sleeper> byOrder = new HashMap<>();

    private record Queue(String contract, Side side, String party) {}

    /** @param reach how far its side could rest when the order was last looked at, as a cost */
    private record Sleeper(Queue queue, long reach, long order) {}

    public HeldBackOrders(Liquidity liquidity, Time time, PacedJobs jobs) {
        this.liquidity = liquidity;
        this.time = time;
        this.jobs = jobs;
    }

    /** @param venue where it rests */
    void add(Order order, String venue) {
        remove(order);
        Side side = order.terms().yesSide();
        String party = liquidity.strangers.partyAt(liquidity.strangers.party(order), venue);
        CustomerOrders customers = liquidity.own(order.key().contract()).customers();
        Queue queue = new Queue(
                order.key().contract(), side, customers == null ? party : customers.partyLike(party, side.opposite()));
        Sleeper sleeper = new Sleeper(queue, reach(queue), order.number());
        byOrder.put(order.number(), sleeper);
        queues.computeIfAbsent(queue, this::open).add(sleeper);
    }

    void remove(Order order) {
        Sleeper sleeper = byOrder.isEmpty() ? null : byOrder.remove(order.number());
        NavigableSet<Sleeper> sleepers = sleeper == null ? null : queues.get(sleeper.queue);
        if (sleepers != null) {
            sleepers.remove(sleeper);
        }
    }

    private NavigableSet<Sleeper> open(Queue queue) {
        NavigableSet<Sleeper> sleepers =
                new TreeSet<>(Comparator.comparingLong(Sleeper::reach).thenComparingLong(Sleeper::order));
        lookLater(queue, sleepers);
        return sleepers;
    }

    private void lookLater(Queue queue, NavigableSet<Sleeper> sleepers) {
        time.after(LOOK_NS, () -> jobs.run(() -> wakeNext(queue, sleepers)));
    }

    private boolean wakeNext(Queue queue, NavigableSet<Sleeper> sleepers) {
        if (sleepers.isEmpty()) {
            queues.remove(queue);
            return false;
        }
        Sleeper first = sleepers.first();
        if (first.reach >= reach(queue)) {
            lookLater(queue, sleepers);
            return false;
        }
        sleepers.remove(first);
        byOrder.remove(first.order);
        jobs.attend(first.order);
        return true;
    }

    private long reach(Queue queue) {
        return queue.side.cost(liquidity.own(queue.contract).uncrossedReach(queue.side, queue.party));
    }
}
