package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.archive.OrderPage;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One page of a search. It goes down the orders' numbers in short steps, each through memory and then through the archive, so that
 * it holds up neither the shard's thread nor other reads.
 */
final class FilteredList {
    private static final int HELD_PER_STEP = 1_000;

    /** After so much work the page is sent as it is, and its cursor goes on from there. */
    private static final int WORK_MAX = 640;

    /** A step that the archive had to cut short counts as so many. */
    private static final int ARCHIVE_WORK = 10;

    private final CommittedLedger committed;
    private final OrderLists.Stored archive;
    private final int shards;
    private final Caller caller;
    private final Call.Find call;
    private final List<Order> found = new ArrayList<>();
    private int work;

    FilteredList(CommittedLedger committed, OrderLists.Stored archive, int shards, Caller caller, Call.Find call) {
        this.committed = committed;
        this.archive = archive;
        this.shards = shards;
        this.caller = caller;
        this.call = call;
    }

    /** Memory comes first, since an order that leaves it is in the archive by then. */
    void searchBelow(long before) {
        OrderPage page = OrderPage.of(found, call.limit());
        if (page.full() || before == 0 || work >= WORK_MAX) {
            List<Order> orders = page.orders();
            caller.tell(new Notice.Matches(
                    caller.id(),
                    orders,
                    orders.size() < found.size() ? orders.get(orders.size() - 1).number() : before));
            return;
        }
        OrderFilter filter = call.filter();
        List<Order> held = committed
                .heldBelow(filter.trader(), before)
                .limit(HELD_PER_STEP)
                .toList();
        long lowest =
                held.size() < HELD_PER_STEP ? 0 : held.get(held.size() - 1).number();
        int wanted = call.limit() - found.size();
        archive.read(
                caller,
                orders -> filter.wantsFinished()
                        ? orders.find(filter, before, lowest, wanted, shards)
                        : Optional.of(new FinishedOrders.Found(List.of(), lowest)),
                stored -> goOn(
                        held,
                        lowest,
                        stored.orElseThrow(
                                () -> new Refusal(
                                        RefusalCode.UNAVAILABLE,
                                        "the orders that an earlier release stored are still being indexed; search again in a few minutes"))));
    }

    /** The copy in memory counts, since a follower's archive can be ahead of its ledger. */
    private void goOn(List<Order> held, long lowest, FinishedOrders.Found stored) {
        NavigableMap<Long, Order> step = new TreeMap<>();
        Stream.concat(stored.orders().stream(), held.stream()).forEachOrdered(order -> step.put(order.number(), order));
        step.tailMap(stored.restBelow(), true).descendingMap().values().stream()
                .filter(call.filter()::matches)
                .forEachOrdered(found::add);
        work += stored.restBelow() > lowest ? ARCHIVE_WORK : 1;
        searchBelow(stored.restBelow());
    }
}
