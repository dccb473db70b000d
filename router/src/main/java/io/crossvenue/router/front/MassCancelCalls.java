package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Cancel-alls, and the renewals that keep a lease from becoming one. Each may need every shard. */
final class MassCancelCalls {
    private final Loop loop;
    private final ShardClients clients;
    private final DeskView view;
    private final ShardDispatch dispatch;
    private final ContractRouting routing;

    MassCancelCalls(Loop loop, ShardClients clients, DeskView view, ShardDispatch dispatch, ContractRouting routing) {
        this.loop = loop;
        this.clients = clients;
        this.view = view;
        this.dispatch = dispatch;
        this.routing = routing;
    }

    CompletableFuture<?> cancelAll(OrderSelection orders, RequestName name, TokenRange behind, Timing timing) {
        Call.CancelAll call = new Call.CancelAll(orders, name, behind);
        KeyCheck by = dispatch.keyOf(orders.trader());
        return orders.contract().isEmpty()
                ? cancelOn(dispatch::numbers, by, call, timing)
                : routing.about(orders.contract(), shard -> cancelOn(() -> List.of(shard), by, call, timing));
    }

    private CompletableFuture<Void> cancelOn(
            Supplier<List<Integer>> asked, KeyCheck by, Call.CancelAll call, Timing timing) {
        List<Notice> answers = new ArrayList<>();
        CompletableFuture<?> saved = new ShardTally(
                        asked, shard -> map(dispatch.call(shard, by, call, timing, Notice.class), answers::add))
                .outcome();
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        Futures.when(
                saved,
                all -> {
                    if (answers.stream().anyMatch(Notice.SparedInDoubt.class::isInstance)) {
                        outcome.completeExceptionally(
                                new Refusal(
                                        RefusalCode.HELD_UP,
                                        "the cancel was held up or its session was taken over, so it may have missed orders that came before it."
                                                + " Like any cancel, it may have ended those of the next 150 ms. Send a new one to end the rest"));
                    } else {
                        outcome.complete(null);
                    }
                },
                outcome::completeExceptionally);
        return outcome;
    }

    CompletableFuture<?> renewLease(Lease lease, Timing timing) {
        String trader = lease.id().trader();
        if (!view.knowsKeys()) {
            // The renewal is refused below, but it shows that the bot is alive. See journal/leases.md.
            Call prolong = new Call.ProlongLease(lease.id());
            for (ShardClient shard : clients.open()) {
                CompletableFuture<?> unused = shard.calls.call(trader, prolong, timing, Function.identity());
            }
        }
        ShardTally tally = saveOn(dispatch::numbers, dispatch.keyOf(trader), new Call.RenewLease(lease), timing);
        var patience = loop.schedule(lease.ttlMillis() * Time.MILLIS / 4, tally::stopWaiting);
        Futures.when(tally.outcome(), saved -> patience.cancel(), refusal -> patience.cancel());
        return tally.outcome();
    }

    private ShardTally saveOn(Supplier<List<Integer>> asked, KeyCheck by, Call call, Timing timing) {
        return new ShardTally(asked, shard -> dispatch.call(shard, by, call, timing, Notice.Saved.class));
    }
}
