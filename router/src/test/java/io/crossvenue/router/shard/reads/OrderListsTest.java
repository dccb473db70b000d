package io.crossvenue.router.shard.reads;

import static io.crossvenue.router.archive.Finished.version;
import static io.crossvenue.router.shard.reads.ToldNotices.CALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.platform.Host;
import io.crossvenue.router.archive.Finished;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The archive has nine orders. The ledger has applied only six of them, and evicted three. */
class OrderListsTest implements OrderLists.Stored {
    private final Host host = new World(1).machine("router").start();
    private final OrderStore store = new OrderStore(new DiskTables(host.disk(), Path.of("/archive")));
    private final List<Order> orders = Finished.range(1, 9);
    private final ToldNotices front = new ToldNotices();
    private final OrderLists lists;

    OrderListsTest() {
        store.append(Finished.packed(orders));
        LedgerState state = new LedgerState(
                6,
                version(6),
                version(3),
                orders.subList(3, 6),
                List.of(),
                List.of(),
                List.of(),
                0,
                null,
                null,
                List.of(),
                null,
                null,
                List.of(),
                null,
                LedgerRules.CURRENT,
                List.of(),
                List.of(),
                List.of(),
                null,
                List.of(),
                List.of(),
                List.of(),
                PositionState.NONE,
                List.of());
        Ledger ledger = new Ledger(new OrderIds("K7Q2M9XA", 0), state, order -> {});
        lists = new OrderLists(host, new CommittedLedger(() -> ledger), new StreamFollowers(), this, () -> 0);
    }

    @Test
    void aStreamIsNotToldTheEndOfAnOrderWhoseEarlierStatesItHasYetToHear() {
        Call.Follow call = new Call.Follow("T0", 0, 0, 0);

        lists.follow(front.caller(call), call);

        assertThat(front.told)
                .containsExactly(new Notice.Changes(CALL, List.of(orders.get(2), orders.get(5)), version(6), false));
    }

    @Test
    void aLaterPageOfAnOpeningHasNoStoredOrderThatEndedBeforeIt() {
        Call.Follow call = new Call.Follow("T0", 0, version(3), 0);

        lists.follow(front.caller(call), call);

        assertThat(front.told).containsExactly(new Notice.Changes(CALL, List.of(orders.get(5)), version(6), false));
    }

    @Test
    void theHistoryEndsWhereTheLedgerDoes() {
        Call.Finished call = new Call.Finished("", 0, 100, 0, false);

        lists.finished(front.caller(call), call);

        assertThat(front.told).containsExactly(new Notice.Many(CALL, orders.subList(0, 6), RemovedTrades.NONE));
    }

    @Override
    public <T> void read(Caller caller, Function<FinishedOrders, T> read, Consumer<T> then) {
        then.accept(read.apply(store));
    }
}
