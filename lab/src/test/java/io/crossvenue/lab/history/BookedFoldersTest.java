package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the folders in {@code booked-folders}, which hold positions, busts, adjustments, results, retired contracts, leases,
 * cancel-alls and barred ids. Each has them twice: in a snapshot, and in the log alone. A failure means that an upgrade would
 * change a desk's books: fix the code, not the folder. {@code -Dfolder=VERSION} adds one for a new release.
 */
class BookedFoldersTest extends ReleasedFolders {
    private static final Path RELEASES = Path.of("src/test/resources/booked-folders");
    private static final String CONFIG = """
            routers: [{peer: r0:1, http: r0:2, fix: r0:3, dataDir: data}]
            venues: {alder: {orders: alder:1, feed: alder:2, finality: ordered, fee: {}}}
            contracts: [C0, C1, C2, C3, C4, C5, C6]
            traders: [{name: ann}]
            tls: false
            """;

    /** In each folder: its books, as the release that wrote it showed them. */
    private static final String SHOWN = "books.txt";

    private static final Half SNAPSHOT = new Half("snapshot", "C1", "C2", "C3");
    private static final Half LOG = new Half("log", "C4", "C5", "C6");

    private record Half(String name, String held, String resolved, String retired) {}

    @TempDir
    Path folder;

    @Test
    void theBookedFolderOfEachReleaseHasTheSameBooksLeasesAndBars() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            write(folder.resolve("new"), RELEASES.resolve(adding + ".zip"));
        }
        assertThat(filesIn(RELEASES)).isNotEmpty();
        for (Path zip : filesIn(RELEASES)) {
            Routers routers = open(zip, folder.resolve(zip.getFileName()), CONFIG);

            assertThat(shown(routers))
                    .isEqualTo(Files.readString(config.dataDir(0).resolve(SHOWN)));
            check(routers, SNAPSHOT);
            check(routers, LOG);
        }
    }

    private static void check(Routers routers, Half half) {
        assertThat(routers.order(half.name + "-swept").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.order(half.name + "-lapsed").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.order(half.name + "-leased").isFinal()).isFalse();
        assertThat(restUnder(routers, half.name + "-later", half.name + "-long").changed())
                .isTrue();
        assertThatThrownBy(() -> restUnder(routers, half.name + "-too-late", half.name + "-short"))
                .hasMessageContaining("lease");
        assertThatThrownBy(() -> routers.rest(half.name + "-barred")).hasMessageContaining("cancel");
        assertThat(routers.ask(Front::confirmDesk).ends().retired(half.retired)).isNotNull();
    }

    private void write(Path home, Path zip) throws IOException {
        config = config(home, CONFIG + "snapshotEntries: 20\n");
        ClusterInit.inPlace(config);
        Routers routers = start();
        work(routers, SNAPSHOT);
        for (int n = 0; n < 15; n++) {
            routers.trade("filler-" + n, 1); // Enough entries for a snapshot to cover the work.
        }
        routers.runFor(3_000);
        Routers.Node router = restartWithNoSnapshots(routers, home, CONFIG);
        work(routers, LOG);
        Files.writeString(config.dataDir(0).resolve(SHOWN), shown(routers));
        router.host.kill();
        closeStores();
        pack(router.machine, zip);
    }

    private static void work(Routers routers, Half half) {
        List.of(half.held, half.resolved, half.retired).forEach(contract -> book(routers, contract));
        resolve(routers, half.resolved, 10_000);
        change(routers, new DeskChange.WithdrawResults(half.resolved));
        resolve(routers, half.resolved, 2_500);
        resolve(routers, half.retired, 10_000);
        change(routers, new DeskChange.Retire(List.of(new Retired(half.retired, 0))));

        Terms swept = Routers.RESTING.with(OrderOptions.NONE.withAccount(half.name));
        routers.ask(front -> front.submit(key(half.name + "-swept"), swept));
        routers.runFor(200);
        routers.ask(front -> front.cancelAll(new OrderSelection("ann", "", null, half.name, ""), front.now()));
        routers.ask(front -> front.cancelOrBar(key(half.name + "-barred")));
        routers.runFor(1_000);
        lease(routers, half.name + "-long", Lease.TTL_MILLIS_MAX);
        restUnder(routers, half.name + "-leased", half.name + "-long");
        lease(routers, half.name + "-short", Lease.TTL_MILLIS_MIN);
        restUnder(routers, half.name + "-lapsed", half.name + "-short");
        routers.runFor(4_000);
    }

    /** Purchases and sales at moving prices, of which the venue later busts or reprices some. */
    private static void book(Routers routers, String contract) {
        adjust(routers, contract, "opening", 100, 4_000);
        routers.play(
                new VenueEvent.SetFaults(Faults.NONE.with(Fault.BUST, 0.3).with(Fault.PRICE_CORRECTION, 0.3), 1_000.0));
        for (int n = 1; n <= 8; n++) {
            OtherOrders book = new OtherOrders(
                    List.of(new OtherOrders.Order(BigDecimal.valueOf(20 + 5 * n, 2), 1_000)),
                    List.of(new OtherOrders.Order(BigDecimal.valueOf(22 + 5 * n, 2), 1_000)));
            routers.venue.loop().execute(() -> routers.venue.setBook(contract, book));
            routers.runFor(50);
            Terms terms = n % 2 == 0
                    ? new Terms(Side.BUY, Outcome.YES, Sizes.of(10L * n), 9_000, TimeInForce.IOC, 0)
                    : new Terms(Side.SELL, Outcome.YES, Sizes.of(15L * n), 1_000, TimeInForce.IOC, 0);
            OrderKey key = new OrderKey("ann", contract, contract + "-" + n);
            routers.ask(front -> front.submit(key, terms));
            routers.runFor(50);
        }
        routers.play(new VenueEvent.SetFaults(Faults.NONE, 1_000.0));
        Adjustment wrong = adjust(routers, contract, "wrong", -30, 500);
        adjust(routers, contract, "right", 7, 9_000);
        change(routers, new DeskChange.Adjust(List.of(wrong.undo("ops"))));
        routers.runFor(10_000);
    }

    private static Adjustment adjust(Routers routers, String contract, String id, long size, int price) {
        Adjustment adjustment =
                new Adjustment(contract + "-" + id, "ann", contract, "alder", 100 * size, price, 0, "", "ops", 0);
        change(routers, new DeskChange.Adjust(List.of(adjustment)));
        return adjustment;
    }

    private static void resolve(Routers routers, String contract, int price) {
        change(routers, new DeskChange.Resolve(List.of(new Payout(contract, "", price, false, 0))));
    }

    private static void change(Routers routers, DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private static void lease(Routers routers, String name, int ttlMillis) {
        routers.ask(front -> front.renewLease(new Lease(new Lease.Id("ann", name), ttlMillis), front.now()));
    }

    private static Front.Accepted restUnder(Routers routers, String id, String lease) {
        return routers.ask(front -> front.submit(key(id), Routers.RESTING.with(OrderOptions.NONE.withLease(lease))));
    }

    private static String shown(Routers routers) {
        Front.PositionPage page = routers.ask(front -> front.positions("ann", "", "", 100));
        Stream<String> positions = page.rows().stream()
                .map(row -> "position %s: %s %s, cash %d, basis %d, realized %d"
                        .formatted(
                                row.name(),
                                Sizes.text(row.size()),
                                row.byVenue(),
                                row.cashMicros(),
                                row.basisMicros(),
                                row.realizedMicros()));
        Stream<String> adjustments = routers.ask(Front::confirmDesk).adjustments().all().stream()
                .map(each -> "adjustment %s: %d at %d, booked at %d"
                        .formatted(each.id(), each.size(), each.price(), each.atMicros()));
        String retired = "retired: cash %d, realized %d%n"
                .formatted(page.retired().cashMicros(), page.retired().realizedMicros());
        return Stream.concat(positions, adjustments).sorted().collect(Collectors.joining("\n", retired, "\n"));
    }
}
