package io.crossvenue.core.lead.resting;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.expiry.Expiries;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.Place;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.lead.release.OrderReleases;
import io.crossvenue.core.lead.routing.OrderWork;
import io.crossvenue.core.lead.routing.PatientOrders;
import io.crossvenue.core.lead.routing.Routing;
import io.crossvenue.core.order.Order;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** Keeps an eye on the books for orders that wait for size, and on the clock for their expiry and their release. */
public final class RestingOrders implements PatientOrders {

    private final Liquidity liquidity;
    private final ContractQueue.Context context;
    private final Time time;
    private final Expiries expiries;
    private final OrderReleases releases;
    private final Map<String, ContractQueue> contracts = new LinkedHashMap<>();
    private final Map<Long, Place> places = new HashMap<>();

    private boolean started;

    public RestingOrders(
            Proposals proposals,
            Liquidity liquidity,
            Routing routing,
            Decisions decisions,
            OrderReleases releases,
            Time time,
            IntSupplier shards) {
        this.releases = releases;
        this.liquidity = liquidity;
        this.time = time;
        context = new ContractQueue.Context(proposals, liquidity, routing, decisions, time, shards);
        expiries = new Expiries(proposals, liquidity, time, decisions, routing.recalls::distance);
    }

    /** Follows an order as it is made, amended and finished. */
    public void follow(Order order) {
        if (!OrderWork.patient(order.terms())) {
            return;
        }
        liquidity.resized(order);
        Place place = order.isFinal() ? null : Place.of(order);
        Place old = place == null ? places.remove(order.number()) : places.put(order.number(), place);
        if (old == null && place == null) {
            return;
        }
        expiries.follow(order);
        releases.follow(order);

        String contract = order.key().contract();
        ContractQueue queue = contracts.computeIfAbsent(contract, this::open);
        queue.follow(order, old, place);
        if (queue.isEmpty()) {
            contracts.remove(contract);
            queue.close();
        }
    }

    @Override
    public boolean serveBefore(Order taker, long netCostMicros) {
        ContractQueue queue = contracts.get(taker.key().contract());
        return queue != null && queue.serveBefore(taker, netCostMicros);
    }

    /** Until now no book is watched and no timer is set, so that a new leader's time goes to inheriting orders. */
    public void start() {
        started = true;
        expiries.start();
        releases.start();
        watchBooks();
    }

    /** Call it again when a contract may have other books or fees. A round finds what changed before its turn. */
    public void watchBooks() {
        Iterator<String> names = List.copyOf(contracts.keySet()).iterator();
        time.inSlices(() -> {
            ContractQueue queue = started && names.hasNext() ? contracts.get(names.next()) : null;
            if (queue != null) {
                queue.watch();
            }
            return started && names.hasNext();
        });
    }

    public void close() {
        contracts.values().forEach(ContractQueue::close);
        releases.close();
    }

    private ContractQueue open(String contract) {
        ContractQueue queue = new ContractQueue(contract, context);
        if (started) {
            queue.watch();
        }
        return queue;
    }
}
