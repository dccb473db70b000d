package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.OrderPage;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The streams that have caught up with this replica, and hear of each change as it is applied. */
final class StreamFollowers {
    private final Map<String, Followed> byTrader = new LinkedHashMap<>();
    private final List<Followed> touched = new ArrayList<>();

    private static final class Followed {
        final Map<Caller, Call.Follow> callers = new LinkedHashMap<>(2);
        final List<Order> changed = new ArrayList<>(1);
    }

    /** Tells a page of a catch-up. If it was the last, the caller goes on to hear every change. */
    void caughtUp(Caller caller, Call.Follow call, OrderPage page, long version, boolean afterGap) {
        if (tell(caller, page, version, afterGap)) {
            Map<Caller, Call.Follow> callers = byTrader.computeIfAbsent(call.trader(), name -> new Followed()).callers;
            callers.put(caller, call);
            caller.whenGone(() -> callers.remove(caller));
        }
    }

    void publish(Collection<Order> changed, long version) {
        Followed ofDesk = byTrader.get("");
        if (ofDesk != null && !ofDesk.callers.isEmpty() && !changed.isEmpty()) {
            ofDesk.changed.addAll(changed);
            touched.add(ofDesk);
        }
        for (Order order : changed) {
            Followed followed = byTrader.get(order.key().trader());
            if (followed != null && !followed.callers.isEmpty()) {
                if (followed.changed.isEmpty()) {
                    touched.add(followed);
                }
                followed.changed.add(order);
            }
        }
        for (Followed followed : touched) {
            OrderPage page = OrderPage.of(followed.changed, Integer.MAX_VALUE);
            followed.changed.clear();
            followed.callers.keySet().removeIf(caller -> !tell(caller, page, version, false));
        }
        touched.clear();
    }

    /** History may have been lost, and these followers may know of an order that is gone. */
    void tellOfGap(long version, Predicate<Call.Follow> concerned) {
        OrderPage none = OrderPage.of(List.of(), 1);
        for (Followed followed : byTrader.values()) {
            new LinkedHashMap<>(followed.callers).forEach((caller, call) -> {
                if (concerned.test(call)) {
                    tell(caller, none, version, true);
                }
            });
        }
    }

    /** Each follows again from its cursor. */
    void dismissAll() {
        Refusal replaced = new Refusal(Refusal.Kind.UNAVAILABLE, "the replica has taken a snapshot from another");
        byTrader.values().forEach(followed -> followed.callers.keySet().forEach(caller -> caller.refuse(replaced)));
        byTrader.clear();
    }

    /** Returns whether the caller has now heard everything. If not, it follows again from the end of the page. */
    private static boolean tell(Caller caller, OrderPage page, long version, boolean afterGap) {
        List<Order> orders = page.orders();
        if (page.full()) {
            caller.tell(new Notice.Changes(
                    caller.id(), orders, orders.get(orders.size() - 1).version(), true, afterGap));
            return false;
        }
        caller.tellAndGoOn(new Notice.Changes(caller.id(), orders, version, false, afterGap));
        return true;
    }
}
