package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.ClusterFolders.NO_SNAPSHOTS;
import static io.crossvenue.lab.history.ReleasedFolders.filesIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.position.Settlement;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Opens the clusters in {@code grown-folders}, which have an added shard, a broker's customers and their settlements, worked
 * orders, and traders within and past a limit on daily loss: one in snapshots, and one in the log alone. A failure means that an
 * upgrade would not read a desk's data: fix the code, not the folder. {@code -Dfolder=VERSION} adds a release's pair.
 */
@Tag("slow")
class GrownFoldersTest {
    private static final Path RELEASES = Path.of("src/test/resources/grown-folders");
    private static final int FIRST_SHARDS = 2;
    private static final String ADDED = "C99";
    private static final String PAID = "C98";
    private static final Limits LIMIT = new Limits(0, 0, 0, 0, 0, 0, 0, 0, 500_000_000, TradingDay.MIDNIGHT_UTC);
    private static final Trader BEA = new Trader("bea", Role.BROKER, List.of(), Limits.UNSET);
    private static final OrderKey WAITING_STOP = new OrderKey("bea", ADDED, "waiting-stop");

    /** Each cluster lost its power this long after the world began. */
    private static final long CUT_MILLIS = 100_000;

    private Routers routers;

    @Test
    void theGrownClusterOfEachReleaseShowsTheSameAndGoesOnWorking() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            write(20, RELEASES.resolve(adding + "-snapshot.zip"));
            write(NO_SNAPSHOTS, RELEASES.resolve(adding + "-log.zip"));
        }
        assertThat(filesIn(RELEASES)).isNotEmpty();
        for (Path zip : filesIn(RELEASES)) {
            prepare(2, NO_SNAPSHOTS);
            routers.nodes.forEach(node -> node.file.maxShards = FIRST_SHARDS + 1);
            runUntil(CUT_MILLIS + 1_000);
            String then = ClusterFolders.open(zip, routers);
            routers.runFor(15_000);

            assertThat(shown()).as(zip.toString()).isEqualTo(then);
            aBreachStillHolds();
            theDaysLossStillCounts();
            aWaitingStopStillTriggers();
        }
    }

    private void aBreachStillHolds() {
        OrderKey key = new OrderKey("cy", ADDED, "later");
        assertThat(routers.refused(routers.send(front -> front.submit(key, Routers.buy(1))))
                        .code())
                .isEqualTo(RefusalCode.LOSS_LIMIT);
    }

    private void theDaysLossStillCounts() {
        lose("ann", "C0", 199);
        assertThat(desk().trader("ann").breachedAtMicros()).isZero();
        lose("ann", "C0", 2);
        assertThat(desk().trader("ann").breachedAtMicros()).isPositive();
    }

    private void aWaitingStopStillTriggers() {
        quote(ADDED, "0.30", "0.32");
        routers.await(() -> order(WAITING_STOP).isFinal());
        assertThat(order(WAITING_STOP).status()).isEqualTo(Status.FILLED);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    private void prepare(long seed, int snapshotEntries) {
        routers = ClusterFolders.routers(seed, FIRST_SHARDS, snapshotEntries);
        routers.venueContracts = 100;
        routers.startVenue();
        List.of("C0", ADDED, PAID).forEach(contract -> quote(contract, "0.49", "0.51"));
    }

    private void write(int snapshotEntries, Path zip) throws IOException {
        prepare(1, snapshotEntries);
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
        routers.addShard(false);
        change(new DeskChange.PutContracts(List.of(
                new Contract(ADDED, "", List.of()).onShard(FIRST_SHARDS),
                new Contract(PAID, "", List.of()).onShard(FIRST_SHARDS))));
        change(new DeskChange.PutTraders(
                List.of(BEA, Routers.ANN.with(LIMIT), new Trader("cy", Role.TRADER, List.of(), LIMIT))));
        routers.runFor(3_000);

        lose("ann", ADDED, 300);
        lose("cy", "C0", 600);
        tradeForCustomers();
        change(new DeskChange.Resolve(List.of(new Payout(PAID, "", 10_000, false, 0))));
        routers.runFor(2_000);
        change(new DeskChange.Resolve(List.of(new Payout(PAID, "", 0, false, 0))));
        // Enough entries for a snapshot of each shard to cover the rest.
        IntStream.range(0, 60).forEach(n -> change(new DeskChange.AddKey("ann", "filler-" + n)));
        runUntil(CUT_MILLIS - 1_000);
        String shown = shown();
        runUntil(CUT_MILLIS);
        ClusterFolders.pack(routers, shown, zip);
    }

    private void tradeForCustomers() {
        ExtraTerms none = ExtraTerms.NONE;
        for (String account : List.of("x", "y")) {
            enter(PAID, "paid-" + account, Routers.buy(30), of(account));
            enter(ADDED, "held-" + account, Routers.buy(100), of(account));
        }
        enter("C0", "dollars", Routers.buy(100), of("x").with(none.withAmount(10_000_000)));
        enter("C0", "sliced", gtd(Side.BUY, 6_000), of("x").with(none.withSliceMillis(3_600_000)));
        // Below any tick, it has no child that the next venue would lack.
        enter("C0", "iceberg", gtd(Side.BUY, 10), of("y").with(none.withDisplaySize(10_00)));
        OrderOptions stop = of("x").withReduceOnly(true).with(none.withStopPrice(3_500));
        enter(ADDED, WAITING_STOP.clientOrderId(), gtd(Side.SELL, 2_500), stop);
        enter(ADDED, "triggered-stop", gtd(Side.SELL, 4_000), of("y").with(none.withStopPrice(4_500)));
        quote(ADDED, "0.44", "0.46");
        quote(ADDED, "0.49", "0.51");
    }

    private Terms gtd(Side side, int limit) {
        return new Terms(side, Outcome.YES, 100_00, limit, TimeInForce.GTD, World.EPOCH_MICROS + 36_000_000_000L);
    }

    private static OrderOptions of(String account) {
        return OrderOptions.NONE.withAccount(account);
    }

    private void enter(String contract, String id, Terms terms, OrderOptions options) {
        routers.ask(front -> front.submit(new OrderKey("bea", contract, id), terms.with(options)));
        routers.runFor(1_500);
    }

    private Order order(OrderKey key) {
        return routers.ask(front -> front.order(BEA, new OrderRef.ByKey(key)));
    }

    /** Books a round trip that loses ten cents on each contract. */
    private void lose(String trader, String contract, long dollars) {
        long size = Sizes.of(10 * dollars);
        change(new DeskChange.Adjust(List.of(
                new Adjustment("in" + dollars, trader, contract, "alder", size, 5_000, 0, "", "ops", 0)
                        .tradedAt(routers.world.wallMicros()),
                new Adjustment("out" + dollars, trader, contract, "alder", -size, 4_000, 0, "", "ops", 0)
                        .tradedAt(routers.world.wallMicros()))));
        routers.runFor(3_000);
    }

    private void quote(String contract, String bid, String ask) {
        OtherOrders book = new OtherOrders(
                List.of(new OtherOrders.Order(new BigDecimal(bid), 1_000_000)),
                List.of(new OtherOrders.Order(new BigDecimal(ask), 1_000_000)));
        routers.venue.loop().execute(() -> routers.venue.setBook(contract, book));
        routers.runFor(1_500);
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private Desk desk() {
        return routers.ask(Front::confirmDesk);
    }

    private void runUntil(long millis) {
        long left = millis - (routers.world.wallMicros() - World.EPOCH_MICROS) / 1_000;
        assertThat(left).isNotNegative();
        routers.runFor(left);
    }

    private String shown() {
        StringBuilder text =
                new StringBuilder("%d shards%n".formatted(routers.shards().count()));
        for (String name : List.of("ann", "bea", "cy")) {
            Trader trader = desk().trader(name);
            text.append("%s is a %s, breached at %d%n".formatted(name, trader.role(), trader.breachedAtMicros()));
        }
        routers.allPages((front, from) -> front.orders("bea", false, from, 100)).stream()
                .map(GrownFoldersTest::shown)
                .sorted()
                .forEach(text::append);
        for (String holder : List.of("ann", "bea/x", "bea/y", "cy")) {
            routers.ask(front -> front.positions(holder, "", "", 100))
                    .rows()
                    .forEach(row -> text.append(
                            "%s holds %d %s, cash %d%n".formatted(holder, row.size(), row.name(), row.cashMicros())));
        }
        for (Settlement row : settlements()) {
            text.append("settlement %d: %s, %d %s at %d%n"
                    .formatted(row.number(), row.holder(), row.size(), row.contract(), row.payout()));
        }
        return text.toString();
    }

    private List<Settlement> settlements() {
        Settlements.Run run = routers.ask(front -> front.settlements(
                FIRST_SHARDS, "bea", "", SettlementMark.START, Long.MAX_VALUE, Settlements.BY_CURSOR));
        assertThat(run.through()).isEqualTo(run.end());
        return run.rows();
    }

    private static String shown(Order order) {
        ExtraTerms extra = order.terms().options().extra();
        return "%s %s of %s: filled %d, %s; amount %d, display %d, slices %d, stop %d, released %d%n"
                .formatted(
                        order.id(),
                        order.key().clientOrderId(),
                        order.holder(),
                        order.filled(),
                        order.isFinal() ? order.status() : "open",
                        extra.amountMicros(),
                        extra.displaySize(),
                        extra.sliceMillis(),
                        extra.stopPrice(),
                        order.released() == null ? 0 : order.released().size());
    }
}
