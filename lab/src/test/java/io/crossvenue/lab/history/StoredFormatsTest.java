package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data folders that each release left in {@code data-folders} and {@code corrected-folders}. A failure means that an upgrade would not read
 * a desk's data: fix the code, not the folder. {@code -Dfolder=VERSION} adds one for a new release.
 */
class StoredFormatsTest extends ReleasedFolders {
    private static final Path RELEASES = Path.of("src/test/resources/data-folders");
    private static final String CONFIG = """
            routers: [{peer: r0:1, http: r0:2, fix: r0:3, dataDir: data}]
            venues: {alder: {orders: alder:1, feed: alder:2, finality: ordered, fee: {}}}
            contracts: [C0]
            traders: [{name: ann}]
            tls: false
            """;
    private static final Path CORRECTED = Path.of("src/test/resources/corrected-folders");
    private static final List<String> CONTRACTS = List.of("C0", Routers.onAnotherShard(3));
    private static final String SHARDED = CONFIG.replace("[C0]", CONTRACTS.toString()) + "shards: 3\n";

    /** In each of the {@link #CORRECTED}: its orders, as the release that wrote it showed them. */
    private static final String SHOWN = "orders.txt";

    private static final int FINISHED = 25;
    private static final Terms RESTING = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0);
    private static final FeeSchedule FEE =
            new FeeSchedule(new FeeRates(70_000, 1, 2), new FeeRates(-3, 4, 5), 10_000, Rounding.HALF_EVEN);
    private static final Contract SNOW = new Contract("SNOW", "Snö", List.of(new Listing("alder", "DRY", Outcome.NO)));
    private static final List<DeskChange> CHANGES = List.of(
            new DeskChange.PutContracts(List.of(SNOW)),
            new DeskChange.PutTraders(List.of(new Trader("bob", Role.OPERATOR, List.of("a".repeat(64)), Limits.UNSET))),
            new DeskChange.AddKey("ann", "b".repeat(64)),
            new DeskChange.RevokeKey("bob", ""),
            new DeskChange.SetFee("alder", FEE, World.EPOCH_MICROS * 2),
            new DeskChange.SetKill(new Kill(Kill.Scope.CONTRACT, "SNOW"), true),
            new DeskChange.SetLimits("ann", new Limits(1_000, 900_000_000, 5_000, 1_000, 50, 60)));

    @TempDir
    Path folder;

    @Test
    void theFolderOfEachReleaseOpensWhole() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            write(folder.resolve("new"), RELEASES.resolve(adding + ".zip"));
        }
        assertThat(filesIn(RELEASES)).isNotEmpty();
        for (Path zip : filesIn(RELEASES)) {
            check(zip, folder.resolve(zip.getFileName()));
        }
    }

    @Test
    void theShardedFolderOfEachReleaseShowsTheSameOrdersAndCorrections() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            writeCorrected(folder.resolve("new"), CORRECTED.resolve(adding + ".zip"));
        }
        assertThat(filesIn(CORRECTED)).isNotEmpty();
        for (Path zip : filesIn(CORRECTED)) {
            Routers routers = open(zip, folder.resolve(zip.getFileName()), SHARDED);

            assertThat(shown(routers))
                    .isEqualTo(Files.readString(config.dataDir(0).resolve(SHOWN)));
            List<Order> orders = orders(routers);
            assertThat(orders).anyMatch(order -> !order.isFinal()).anyMatch(order -> order.netFilled() == 0);
            for (Order order : orders) {
                Front.Accepted repeat = routers.ask(front -> front.submit(order.key(), order.submitted()));
                assertThat(repeat.changed()).isFalse();
                assertThat(repeat.order().id()).isEqualTo(order.id());
            }
            assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isPositive();
        }
    }

    private void writeCorrected(Path home, Path zip) throws IOException {
        config = config(home, SHARDED + "snapshotEntries: 20\n");
        ClusterInit.inPlace(config);
        Routers routers = start();
        CONTRACTS.forEach(contract -> routers.offerAt(contract, "0.50"));
        routers.play(
                new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 0.3).with(Fault.PRICE_CORRECTION, 0.5), 1_000.0));
        for (String contract : CONTRACTS) {
            routers.ask(front -> front.submit(new OrderKey("ann", contract, "open"), RESTING.with(100_00, 3_000)));
            for (int n = 1; n <= 8; n++) {
                OrderKey key = new OrderKey("ann", contract, "o" + n);
                routers.ask(front -> front.submit(key, buy(10)));
                routers.runFor(500);
            }
        }
        routers.runFor(5_000);
        Routers.Node router = restartWithNoSnapshots(routers, home, SHARDED);

        // The last entries correct an operator's fill, and have not reached the archive.
        routers.play(new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 1), 1_000.0));
        String child = routers.rest("settled").children().get(0).id();
        routers.play(new VenueEvent.Cut(6.0));
        routers.ask(front ->
                front.settleByHand("ops", child, List.of(new Execution("mine", 3_900, 60_00, 0)), "by phone", false));
        routers.offerAt("0.40");
        routers.await(() -> routers.order("settled").netFilled() == 0);
        Files.writeString(config.dataDir(0).resolve(SHOWN), shown(routers));
        router.host.kill();
        closeStores();
        pack(router.machine, zip);
    }

    private static List<Order> orders(Routers routers) {
        return routers.allPages((front, from) -> front.orders("ann", false, from, 100)).stream()
                .sorted(Comparator.comparing(Order::id))
                .toList();
    }

    private static String shown(Routers routers) {
        StringBuilder text = new StringBuilder();
        for (Order order : orders(routers)) {
            String end = order.isFinal() ? order.status() + " in version " + order.version() : "open";
            text.append("%s %s filled %s at %d%n"
                    .formatted(order.id(), end, Sizes.text(order.filled()), order.averageNetMicros()));
            order.corrections().forEach(each -> text.append("  %s: %s%n".formatted(each.id(), each.describe())));
        }
        return text.toString();
    }

    private void write(Path home, Path zip) throws IOException {
        config = config(home, CONFIG + "snapshotEntries: 20\n");
        ClusterInit.inPlace(config);
        Routers routers = start();
        CHANGES.subList(0, 6).forEach(change -> routers.ask(front -> front.change("operator", change)));
        routers.ask(front -> front.submit(key("open"), RESTING));
        routers.ask(front -> front.amend(Routers.ANN, ref("open"), new Amendment("larger", 150_00, 0)));
        trade(routers, 1, 15, 500);

        Routers.Node router = restartWithNoSnapshots(routers, home, CONFIG);
        routers.ask(front -> front.change("operator", CHANGES.get(6)));
        routers.ask(front -> front.submit(key("cancelled"), RESTING));
        routers.ask(front -> front.amend(Routers.ANN, ref("cancelled"), new Amendment("smaller", 60_00, 0)));
        routers.runFor(100);
        routers.ask(front -> front.cancel(Routers.ANN, ref("cancelled")));
        trade(routers, 16, FINISHED - 2, 1_000);
        trade(routers, FINISHED - 1, FINISHED, 0); // These have not reached the archive.
        router.host.kill();
        closeStores();
        pack(router.machine, zip);
    }

    private static void trade(Routers routers, int first, int last, long pauseMillis) {
        for (int n = first; n <= last; n++) {
            routers.trade("o" + n, n);
            routers.runFor(pauseMillis);
        }
    }

    private void check(Path zip, Path home) throws IOException {
        Routers routers = open(zip, home, CONFIG);

        Desk desk = routers.ask(front -> CompletableFuture.completedFuture(front.desk()));
        assertThat(desk.history().stream().skip(1).map(Revision::change)).isEqualTo(CHANGES);
        assertThat(((DeskChange.Together) desk.history().get(0).change()).changes())
                .contains(config.settings(0).firstDesk().get());
        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 10)))
                .hasSize(FINISHED + 1);
        for (int n = 1; n <= FINISHED; n++) {
            Order order = routers.trade("o" + n, n);
            assertThat(order.status()).isEqualTo(Status.FILLED);
            assertThat(order.terms()).isEqualTo(buy(n));
            assertThat(order.averageNetMicros()).isEqualTo(500_000);
            assertThat(order.children()).singleElement().matches(Child::settled);
            assertThat(order.arrival().bestVenue()).isEqualTo("alder");
        }
        assertThat(routers.count(RouterEvent.REPEAT_FOUND_IN_ARCHIVE)).isPositive();
        assertThat(routers.order("smaller"))
                .extracting(Order::key, Order::submitted, Order::terms, Order::stop, Order::status)
                .containsExactly(key("cancelled"), RESTING, RESTING.with(60_00, 4_000), Stop.TRADER, Status.CANCELLED);
        assertThat(routers.order("larger"))
                .extracting(Order::key, Order::terms, Order::isFinal)
                .containsExactly(key("open"), RESTING.with(150_00, 4_000), false);
        long room = 1_000 - 150 - FINISHED * (FINISHED + 1) / 2;
        assertThatThrownBy(() -> routers.trade("too much", room + 1)).hasMessageContaining("position");
        Order next = routers.trade("just enough", room);
        assertThat(orders(routers))
                .hasSize(FINISHED + 3)
                .filteredOn(order -> order.number() >= next.number())
                .containsExactly(next);
    }

    private static OrderRef ref(String clientOrderId) {
        return new OrderRef.ByKey(key(clientOrderId));
    }
}
