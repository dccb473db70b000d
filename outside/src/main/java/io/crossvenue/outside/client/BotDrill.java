package io.crossvenue.outside.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Plays a bot that cancels all its orders, or one that dies under a lease. A trader is used for one of these, once. */
record BotDrill(OrderDraw draw, Caller bot) {
    private static final String LEASE = "bot";
    private static final int BIDS = 4;
    private static final int RENEW_EVERY_MS = Terms.LEASE_MS / 8;

    /** Longer than the checker allows for a lapse and a failover together. */
    private static final int SETTLE_MS = 6_500;

    void cancelAll() throws InterruptedException {
        List<OrderView> orders = rest(this::bid);
        Request heldUp = intend(bid()).decidedAt(clusterTime());
        Chance.pause(200, 500);
        Request cancel =
                new Request(Action.CANCEL_ALL, bot.trader(), "DELETE", "/v1/orders", null).decidedAt(clusterTime());

        bot.require(cancel);
        bot.once(heldUp);
        orders.addAll(rest(this::bid));
        bot.require(cancel);

        Thread.sleep(SETTLE_MS);
        read(orders);
    }

    void dieUnderALease() throws InterruptedException {
        Request renewal =
                new Request(Action.RENEW, bot.trader(), "PUT", "/v1/leases/" + LEASE, Map.of("ttlMs", Terms.LEASE_MS));
        AtomicBoolean alive = new AtomicBoolean(true);
        Tasks heart = new Tasks();
        heart.start(() -> keepRenewing(renewal, alive));
        List<OrderView> orders;
        try {
            bot.require(renewal);
            orders = rest(() -> bid().under(LEASE));
            Chance.pause(Terms.LEASE_MS, 4 * Terms.LEASE_MS);
            read(orders);
        } finally {
            alive.set(false);
            heart.finish(Duration.ofMinutes(1));
        }

        Thread.sleep(Terms.LEASE_MS + SETTLE_MS);
        read(orders);
    }

    /** Each renewal goes to the next router, and waits for no earlier one. */
    private void keepRenewing(Request renewal, AtomicBoolean alive) throws InterruptedException {
        Tasks calls = new Tasks();
        for (int count = 0; alive.get(); count++) {
            int router = count % bot.routers().urls().size();
            calls.start(() -> bot.at(router, renewal));
            Thread.sleep(RENEW_EVERY_MS);
        }
        calls.finish(Routers.TIMEOUT.multipliedBy(3));
    }

    private List<OrderView> rest(Supplier<Terms> terms) throws InterruptedException {
        List<OrderView> orders = new ArrayList<>();
        for (int count = 0; count < BIDS; count++) {
            OrderView order = bot.persist(intend(terms.get())).call().order();
            if (order != null) {
                orders.add(order);
            }
        }
        return orders;
    }

    private void read(List<OrderView> orders) throws InterruptedException {
        for (OrderView order : orders) {
            bot.persist(Request.read(order));
        }
    }

    /** A router knows the cluster's time only while it has a leader in reach. */
    private String clusterTime() throws InterruptedException {
        while (true) {
            JsonNode status = bot.require(Request.browse("/v1/status")).json();
            if (status.path("leaderInReach").asBoolean()) {
                return status.path("time").asText();
            }
            Chance.pause(100, 600);
        }
    }

    private Terms bid() {
        return draw.lowBid(bot.trader(), 10, "gtc");
    }

    private Request intend(Terms terms) {
        bot.record(new Intent(Micros.now(), bot.trader(), terms));
        return Request.submit(Action.SUBMIT, terms);
    }
}
