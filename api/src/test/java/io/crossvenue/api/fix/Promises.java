package io.crossvenue.api.fix;

import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What each answer has promised one engine, and whether the ledger has kept it. */
final class Promises {
    private final LedgerFront cluster;
    private final String symbol;
    private final List<String> broken = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    /** For each ClOrdID, the place in the engine's sending of the last message that had it as its own. */
    private final Map<String, Integer> lastSent = new HashMap<>();
    /** For each ClOrdID that was refused for good, the place through which no message can give it to an order. */
    private final Map<String, Integer> ruledOut = new HashMap<>();

    private int sent;

    /** One request, however often it is sent. */
    static final class Request {
        final String type;
        final String id;
        /** The ClOrdID by which it names its order. */
        final String name;
        /** The first ClOrdID of the order that the engine means. */
        final String order;

        final String fields;
        /** Of the connections that it was sent on; empty for one that had none. */
        final Set<String> leases = new HashSet<>();

        String engine;
        long sentMicros;
        int firstPlace;
        int lastPlace;
        boolean copied;
        boolean answered;
        boolean accepted;
        boolean reused;
        boolean probes;

        Request(String type, String id, String name, String order, String fields) {
            this.type = type;
            this.id = id;
            this.name = name;
            this.order = order;
            this.fields = fields;
        }

        @Override
        public String toString() {
            return "35=" + type + "|" + fields;
        }
    }

    Promises(LedgerFront cluster, String symbol) {
        this.cluster = cluster;
        this.symbol = symbol;
    }

    /** Whether the answer says that no order has the ClOrdID, and that nothing sent earlier can give it to one. */
    static boolean rulesOut(Map<Integer, String> answer) {
        return "8".equals(answer.get(39)) || "1".equals(answer.get(380));
    }

    void sent(Request request) {
        request.lastPlace = ++sent;
        if (request.firstPlace == 0) {
            request.firstPlace = sent;
            requests.add(request);
        } else {
            request.copied = true;
        }
        lastSent.put(request.id, sent);
    }

    void heard(Request request, Map<Integer, String> answer) {
        request.answered |= !"A".equals(answer.get(150));
        request.accepted |= "4".equals(answer.get(150));
        if (rulesOut(answer)) {
            ruledOut.merge(request.name, request.lastPlace, Math::max);
        }
        if ("8".equals(answer.get(39))) {
            requireNoLiveOrder(request, answer);
        }
        boolean savedNothing = "4".equals(answer.get(380)) && !request.copied && !request.type.equals("F");
        if (savedNothing || "2".equals(answer.get(434))) {
            ruledOut.merge(request.id, request.lastPlace, Math::max);
        }
        require(request.copied || !"8".equals(answer.get(103)), "a new order was called stale", request, answer);
        String orderId = answer.getOrDefault(37, "NONE");
        Order meant = named(request.order);
        require(
                orderId.equals("NONE") || (meant != null && meant.id().equals(orderId)),
                "the answer is about another order",
                request,
                answer);
    }

    /** An engine takes OrdStatus 8 to mean that the order which it meant is dead. */
    private void requireNoLiveOrder(Request request, Map<Integer, String> answer) {
        Order meant = named(request.order);
        if (meant == null) {
            ruledOut.merge(request.order, request.lastPlace, Math::max);
        } else {
            boolean sentLater = lastSent.get(request.order) > request.lastPlace;
            require(meant.isFinal() || sentLater, "a live order got OrdStatus 8", request, answer);
        }
    }

    /** Call it once nothing is under way any more. */
    List<String> broken() {
        ruledOut.forEach((name, through) -> require(
                named(name) == null || lastSent.getOrDefault(name, 0) > through,
                "a name that was ruled out came to an order",
                name));
        for (Request request : requests) {
            Order order = named(request.order);
            if (request.type.equals("D") && order != null) {
                requireChangesInTheOrderSent(order);
            }
            require(!request.reused || named(request.id) == null, "a cancel's name went to a new order", request);
        }
        return broken;
    }

    private void requireChangesInTheOrderSent(Order order) {
        int place = first(order.key().clientOrderId()).firstPlace;
        String cancelId = order.timeline().cancelId();
        require(cancelId.isEmpty() || first(cancelId).lastPlace > place, "a cancel ended a later order", cancelId);
        for (Amendment amendment : order.amendments()) {
            Request replacement = first(amendment.id());
            require(replacement.lastPlace > place, "a replacement undid a later one", replacement);
            place = replacement.firstPlace;
        }
    }

    private Request first(String id) {
        return requests.stream().filter(each -> each.id.equals(id)).findFirst().orElseThrow();
    }

    private Order named(String name) {
        return cluster.ledger.orders().byKey(new OrderKey("alice", symbol, name));
    }

    private void require(boolean holds, String otherwise, Object... evidence) {
        if (!holds) {
            broken.add(otherwise + ": " + List.of(evidence));
        }
    }
}
