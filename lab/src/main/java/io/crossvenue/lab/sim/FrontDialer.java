package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.lab.client.Dialer;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.Probed;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects the load client's traders to simulated routers, by the calls that the HTTP API makes for them. */
final class FrontDialer implements Dialer {
    /** The default of the HTTP API. */
    private static final int PAGE = 100;

    private final Loop loop;
    private final List<SimRouter> routers;
    private final Habits habits;
    private final FaultRecord faults;

    /** What traders do beyond the scenario, which the audit must not need to know of. */
    interface Habits {
        Terms terms(PlannedOrder order);

        /** Those of its terms. */
        OrderOptions options(PlannedOrder order);

        /** A trader has been told of this state. Returns what the record shows of it. */
        OrderUpdate hear(Order order);
    }

    FrontDialer(Loop loop, List<SimRouter> routers, Habits habits, FaultRecord faults) {
        this.loop = loop;
        this.routers = routers;
        this.habits = habits;
        this.faults = faults;
    }

    @Override
    public TraderLine open(int trader, int router, TraderLine.Resume resume, TraderLine.Listener listener) {
        faults.traderDialled(Scenario.traderName(trader), routers.get(router));
        return new Line(trader, router, resume.cursor(), listener);
    }

    @Override
    public String interfaceOf(int trader) {
        return "sim";
    }

    @Override
    public OrderOptions optionsOf(PlannedOrder order) {
        return habits.options(order);
    }

    @Override
    public void submitAside(int router, PlannedOrder order, ReplyListener answer) {
        SimRouter far = routers.get(router);
        Channel channel = new Channel(loop, far, far.running() == null ? answer::unsent : answer::unknown);
        ask(channel, submitting(order), answer, channel::close);
    }

    @Override
    public void readAside(int router, PlannedOrder order, String orderId, ReplyListener answer) {
        Channel channel = new Channel(loop, routers.get(router), answer::unknown);
        ask(channel, front -> front.order(viewer(order), new OrderRef.ById(orderId)), answer, channel::close);
    }

    @Override
    public void listOpenOrders(int router, int trader, Consumer<Boolean> answer) {
        look(router, front -> front.orders(Scenario.traderName(trader), true, Cursor.START, PAGE), answer);
    }

    @Override
    public void readBook(int router, int trader, String contract, Consumer<Boolean> answer) {
        look(
                router,
                front -> front.book(contract, Outcome.YES).thenApply(book -> {
                    if (!front.desk().knowsContract(contract)) { // As the API does.
                        throw new Refusal(Refusal.Kind.NOT_FOUND, front.desk().whyNoContract(contract));
                    }
                    return book;
                }),
                answer);
    }

    @Override
    public void probe(int router, Consumer<Probed> answer) {
        Channel channel = new Channel(loop, routers.get(router), why -> answer.accept(Probed.DOWN));
        channel.send(front -> {
            boolean ready = front.ready();
            channel.reply(() -> {
                channel.close();
                answer.accept(ready ? Probed.READY : Probed.UNREADY);
            });
        });
    }

    private <T> void look(int router, Function<Front, CompletableFuture<T>> request, Consumer<Boolean> answer) {
        Channel channel = new Channel(loop, routers.get(router), why -> answer.accept(false));
        Consumer<Boolean> closing = served -> {
            channel.close();
            answer.accept(served);
        };
        channel.call(request, result -> closing.accept(true), refusal -> closing.accept(false));
    }

    private Function<Front, CompletableFuture<Order>> submitting(PlannedOrder order) {
        OrderKey key = new OrderKey(Scenario.traderName(order.trader()), order.contract(), order.clientOrderId());
        Terms terms = habits.terms(order);
        return front -> front.submit(key, terms).thenApply(Front.Accepted::order);
    }

    private void ask(
            Channel channel, Function<Front, CompletableFuture<Order>> request, ReplyListener answer, Runnable first) {
        channel.call(
                request,
                order -> {
                    first.run();
                    answer.order(hear(order));
                },
                refusal -> {
                    first.run();
                    switch (refusal.kind()) {
                        case OUTCOME_UNKNOWN, FORGOTTEN, MAY_BE_LOST -> answer.unknown(refusal.detail());
                        case NEVER_ENTERED -> answer.neverEntered(refusal.detail());
                        case UNAVAILABLE -> answer.unavailable(refusal.detail());
                        case TOO_FAST -> answer.tooFast(refusal.detail());
                        case FLOODED -> answer.flooded(refusal.detail());
                        case INVALID, NOT_FOUND, CONFLICT, OVERTAKEN, NOT_ALLOWED -> answer.refused(refusal.detail());
                    }
                });
    }

    private OrderUpdate hear(Order order) {
        faults.traderHeard(order);
        return habits.hear(order);
    }

    private static io.crossvenue.core.desk.Trader viewer(PlannedOrder order) {
        return SimCluster.trader(Scenario.traderName(order.trader()));
    }

    private final class Line implements TraderLine, Front.StreamListener {
        private final Channel channel;
        private final Listener listener;
        private Front.@Nullable Subscription subscription;

        Line(int trader, int router, String cursor, Listener listener) {
            this.listener = listener;
            channel = new Channel(loop, routers.get(router), listener::down);
            channel.send(front -> subscription = front.stream(Scenario.traderName(trader), Cursor.parse(cursor), this));
        }

        @Override
        public void submit(PlannedOrder order, ReplyListener answer) {
            ask(channel, submitting(order), answer, () -> {});
        }

        @Override
        public void cancel(PlannedOrder order, String orderId, ReplyListener answer) {
            ask(
                    channel,
                    front -> front.cancel(viewer(order), new OrderRef.ById(orderId))
                            .thenApply(Front.Accepted::order),
                    answer,
                    () -> {});
        }

        @Override
        public void close() {
            channel.send(front -> Objects.requireNonNull(subscription).close());
            channel.close();
        }

        @Override
        public void changed(Order order, Cursor after) {
            channel.reply(() -> {
                listener.streamed(hear(order));
                listener.reached(after.text());
            });
        }

        @Override
        public void live(Cursor at) {
            channel.reply(() -> {
                listener.reached(at.text());
                listener.up();
            });
        }
    }
}
