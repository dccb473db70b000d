package io.crossvenue.api.fix;

import io.crossvenue.api.fix.Promises.Request;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What answers promise across all of a trader's engines and shards, as long as the engines' clocks run steadily. */
final class TradersPromises {
    /** Requests on different connections that are closer than this count as simultaneous. */
    private static final long TOGETHER_MICROS = 60_000;

    /** A mass cancel may end an order that followed it by this much. */
    private static final long REACH_MICROS = 150_000;

    final List<Request> orders = new ArrayList<>();

    private final TwoShardFront cluster;
    private final List<Request> massCancels = new ArrayList<>();
    private final Map<Request, String> mustStayOut = new LinkedHashMap<>();
    private final List<String> broken = new ArrayList<>();

    TradersPromises(TwoShardFront cluster) {
        this.cluster = cluster;
    }

    void firstSent(Request request) {
        request.sentMicros = cluster.clockMicros();
        if (request.type.equals("q")) {
            massCancels.add(request);
        } else if (request.type.equals("D") && request.id.equals(request.order)) {
            orders.add(request);
        }
    }

    void heard(Request request, Map<Integer, String> answer) {
        if ("7".equals(answer.get(531))) {
            orders.stream().filter(order -> precedes(order, request)).forEach(order -> requireDead(order, request));
        } else if (request.type.equals("H") && Promises.rulesOut(answer)) {
            orders.stream()
                    .filter(order -> order.id.equals(request.name) && !order.engine.equals(request.engine))
                    .forEach(order -> mustStayOut.put(order, "another engine was told that it had none"));
        }
    }

    /** The lease lapses on the shard of SNOW, which must stop all that its engine has sent under it. */
    void lapse(String lease) {
        LedgerFront shard = cluster.of("SNOW");
        shard.apply(new CancelCommand.LapseLease(new Lease.Id("alice", lease)));
        for (Request order : orders) {
            entered(order)
                    .filter(found -> order.leases.equals(Set.of(lease))
                            && found.stop() == null
                            && shard.ledger.kills().stopOf(found) == null)
                    .ifPresent(found -> broken.add(order + " outlived its lease"));
        }
    }

    private static boolean precedes(Request order, Request cancel) {
        boolean bySequence = order.engine.equals(cancel.engine) && !order.copied && !cancel.copied;
        return bySequence
                ? order.firstPlace < cancel.firstPlace
                : order.sentMicros + TOGETHER_MICROS < cancel.sentMicros;
    }

    private void requireDead(Request order, Request cancel) {
        Optional<Order> entered = entered(order);
        if (entered.isEmpty()) {
            mustStayOut.put(order, cancel + " was confirmed");
        } else if (entered.get().stop() == null) {
            broken.add(order + " outlived " + cancel);
        }
    }

    /** Call it once nothing is under way any more. */
    List<String> broken() {
        mustStayOut.forEach(
                (order, why) -> entered(order).ifPresent(found -> broken.add(order + " entered after " + why)));
        orders.forEach(order -> entered(order)
                .filter(found -> !order.leases.contains(found.terms().options().lease()))
                .ifPresent(found -> broken.add(order + " has not got its Logon's lease")));
        broken.addAll(endedByEarlierCancels());
        return broken;
    }

    private List<String> endedByEarlierCancels() {
        List<String> ended = new ArrayList<>();
        for (Request order : orders) {
            entered(order)
                    .filter(found -> found.stop() == Stop.TRADER
                            && found.timeline().cancelId().isEmpty())
                    .filter(found -> massCancels.stream()
                            .noneMatch(cancel -> cancel.sentMicros <= found.updatedAtMicros()
                                    && cancel.sentMicros + REACH_MICROS >= order.sentMicros))
                    .ifPresent(found -> ended.add("an earlier mass cancel ended " + order));
        }
        return ended;
    }

    private Optional<Order> entered(Request order) {
        return cluster.shards.stream()
                .flatMap(shard -> shard.all().stream())
                .filter(each -> each.key().clientOrderId().equals(order.id))
                .findAny();
    }
}
