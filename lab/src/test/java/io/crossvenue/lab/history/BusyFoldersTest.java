package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the folders in {@code busy-folders}. Each release wrote one day's mixed work twice: once into a snapshot and the
 * archive, and once into the log alone. A failure means that an upgrade would replay a desk's log to another state: fix the
 * code, not the folder. {@code -Dfolder=VERSION} adds one for a new release.
 */
class BusyFoldersTest extends ReleasedFolders {
    private static final Path RELEASES = Path.of("src/test/resources/busy-folders");
    private static final String CONFIG = """
            routers: [{peer: r0:1, http: r0:2, fix: r0:3, dataDir: data}]
            venues: {alder: {orders: alder:1, feed: alder:2, finality: ordered, fee: {}}}
            contracts: [C0, C1]
            traders: [{name: ann, limits: {orderSize: 700, position: 9000}}]
            tls: false
            """;

    /** In each folder: its orders, as the release that wrote it showed them. */
    private static final String SHOWN = "orders.txt";

    private static final List<String> HALVES = List.of("snapshot", "log");
    private static final Limits LIMITS = new Limits(20_000, 0, 0, 20_000, 0, 0);

    @TempDir
    Path folder;

    @Test
    void theBusyFolderOfEachReleaseReplaysToTheSameOrdersSessionsAndHoldings() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            write(folder.resolve("new"), RELEASES.resolve(adding + ".zip"));
        }
        assertThat(filesIn(RELEASES)).isNotEmpty();
        for (Path zip : filesIn(RELEASES)) {
            Routers routers = open(zip, folder.resolve(zip.getFileName()), CONFIG);
            List<Order> orders = orders(routers);

            assertThat(shown(orders))
                    .isEqualTo(Files.readString(config.dataDir(0).resolve(SHOWN)));
            for (Order order : orders) {
                assertThat(routers.ask(front -> front.submit(order.key(), order.submitted()))
                                .changed())
                        .isFalse();
            }
            Desk desk = routers.ask(front -> CompletableFuture.completedFuture(front.desk()));
            assertThat(desk.contract("C1").termsOn("alder").minSize()).isEqualTo(5_00);
            HALVES.forEach(half -> checkFix(routers, half));
            checkStatement(routers, orders);
            checkPositions(routers, orders);
            checkHolding(routers, orders);
        }
    }

    private static void checkFix(Routers routers, String half) {
        assertThat(routers.ask(front -> front.openSession(new FixSession.Id("ann", half), 9, false, front.now()))
                        .was()
                        .nextOut())
                .isEqualTo(42);
    }

    /** It begins before the first trade, so nothing was held, whichever release booked each trade. */
    private static void checkStatement(Routers routers, List<Order> orders) {
        long firstMicros =
                orders.stream().mapToLong(Order::createdAtMicros).min().orElseThrow();

        assertThat(StatementTest.rows(routers, firstMicros, Long.MAX_VALUE))
                .isNotEmpty()
                .allMatch(row -> row.split(",", -1)[2].equals("0"));
    }

    private static void checkPositions(Routers routers, List<Order> orders) {
        List<Valuation> held =
                routers.ask(front -> front.positions("ann", "", "", 10)).rows();

        assertThat(held.stream().collect(Collectors.toMap(Valuation::name, Valuation::size)))
                .isEqualTo(orders.stream()
                        .collect(Collectors.groupingBy(
                                order -> order.key().contract(), Collectors.summingLong(Order::netYes))));
        assertThat(held)
                .allMatch(row -> row.size() == row.carried() + row.byVenue().getOrDefault("alder", 0L));
        for (Valuation row : held.stream().filter(each -> each.carried() != 0).toList()) {
            Adjustment placing = new Adjustment(
                    row.name(), "ann", row.name(), "alder", row.carried(), 5_000, 0, "", "operator", 0, true);
            assertThat(LongStream.of(row.carried(), row.carried() + Long.signum(row.carried()), -row.carried())
                            .mapToObj(size -> mayPlace(routers, row.name(), size)))
                    .containsExactly(true, false, false);
            routers.ask(front -> front.change("operator", new DeskChange.Adjust(List.of(placing))));
            Valuation placed = routers.ask(front -> front.positions("ann", row.name(), "", 1))
                    .rows()
                    .get(0);

            assertThat(row.averageMicros()).isEmpty();
            assertThat(placed.byVenue()).isEqualTo(Map.of("alder", row.size()));
            assertThat(placed.averageMicros()).isPresent();
        }
    }

    private static boolean mayPlace(Routers routers, String contract, long size) {
        Adjustment placing = new Adjustment("try", "ann", contract, "alder", size, 5_000, 0, "", "operator", 0, true);
        return routers.ask(front ->
                front.checkAdjustment(front.desk().version(), placing).handle((fits, refusal) -> refusal == null));
    }

    /** The position limit leaves room for just what the orders' fills and open sizes have not taken. */
    private static void checkHolding(Routers routers, List<Order> orders) {
        long taken = orders.stream()
                .filter(order -> order.key().contract().equals("C0"))
                .mapToLong(order -> order.terms().yesSide() == Side.SELL
                        ? -order.netFilled()
                        : order.netFilled()
                                + (order.isFinal() ? 0 : order.terms().size() - order.filled()))
                .sum();
        long room = 20_000_00 - taken;
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("too much"), buy(Sizes.whole(room) + 1))))
                .hasMessageContaining("position");
        assertThat(routers.ask(front -> front.submit(key("just enough"), buy(Sizes.whole(room))))
                        .changed())
                .isTrue();
    }

    private void write(Path home, Path zip) throws IOException {
        config = config(home, CONFIG + "snapshotEntries: 20\n");
        ClusterInit.inPlace(config);
        Routers routers = start();
        work(routers, HALVES.get(0));
        for (int n = 0; n < 10; n++) {
            routers.trade("filler-" + n, 1); // Enough entries for a snapshot to cover the work.
        }
        routers.runFor(3_000);
        Routers.Node router = restartWithNoSnapshots(routers, home, CONFIG);
        routers.ask(front -> front.change("operator", new DeskChange.SetLimits("ann", LIMITS)));
        work(routers, HALVES.get(1));
        Files.writeString(config.dataDir(0).resolve(SHOWN), shown(orders(routers)));
        router.host.kill();
        closeStores();
        pack(router.machine, zip);
    }

    private static void work(Routers routers, String half) {
        Random random = new Random(half.hashCode());
        Contract lots = new Contract("C1", "", List.of()).withTerms("alder", ListingTerms.of(0, 5_00, FeeParts.NONE));
        routers.ask(front -> front.change("operator", new DeskChange.PutContracts(List.of(lots))));
        Faults faults = Faults.NONE
                .with(Fault.BUST, 0.15)
                .with(Fault.PRICE_CORRECTION, 0.15)
                .with(Fault.PARTIAL_FILL, 0.3)
                .with(Fault.REJECT, 0.05)
                .with(Fault.LOST_REPORT, 0.1);
        routers.play(new VenueEvent.SetFaults(faults, 1_000.0));
        for (int n = 1; n <= 80; n++) {
            String contract = n % 5 == 0 ? "C1" : "C0";
            thinBook(routers, contract, random);
            OrderKey key = new OrderKey("ann", contract, half + "-" + n);
            Terms terms = new Terms(
                    random.nextBoolean() ? Side.BUY : Side.SELL,
                    random.nextInt(4) == 0 ? Outcome.NO : Outcome.YES,
                    Sizes.of(5 + random.nextInt(200)),
                    4_500 + 100 * random.nextInt(11),
                    random.nextBoolean() ? TimeInForce.IOC : TimeInForce.GTC,
                    0);
            attempt(routers, front -> front.submit(key, terms));
            routers.runFor(100);
            OrderRef ref = new OrderRef.ByKey(key);
            Amendment amendment = new Amendment(
                    key.clientOrderId() + "a",
                    Sizes.of(5 + random.nextInt(200)),
                    random.nextBoolean() ? 0 : terms.limit() - 100);
            if (n % 2 == 0) {
                attempt(routers, front -> front.amend(Routers.ANN, ref, amendment));
                routers.runFor(100);
            }
            if (n % 3 == 0) {
                attempt(routers, front -> front.cancel(Routers.ANN, ref));
            }
        }
        routers.play(new VenueEvent.SetFaults(Faults.NONE, 1_000.0));
        routers.runFor(10_000);
        // None of what stays open can trade with the book that the next venue starts with.
        for (Order order : orders(routers)) {
            Terms terms = order.terms();
            if (!order.isFinal() && (terms.yesSide() == Side.SELL || terms.yesLimit() >= 5_000)) {
                routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(order.key())));
            }
        }
        routers.runFor(2_000);
        routers.offerAt("0.50");
        reduceAndSettle(routers, half);
        useFix(routers, half);
    }

    private static void reduceAndSettle(Routers routers, String half) {
        routers.rest(half + "-reduced");
        routers.ask(front -> front.amend(
                Routers.ANN, new OrderRef.ByKey(key(half + "-reduced")), new Amendment(half + "-less", 37_00, 0)));
        routers.runFor(200);
        String child = routers.rest(half + "-settled").children().get(0).id();
        routers.play(new VenueEvent.Cut(6.0));
        routers.ask(front ->
                front.settleByHand("ops", child, List.of(new Execution("mine", 3_900, 60_00, 0)), "by phone", false));
        routers.runFor(15_000);
    }

    private static void useFix(Routers routers, String half) {
        FixSession.Id id = new FixSession.Id("ann", half);
        FixSession opened = routers.ask(front -> front.openSession(id, 7, true, front.now()))
                .was();
        FixSession.Checkpoint read = new FixSession.Checkpoint(30, 40, List.of(5L));
        routers.ask(front -> front.saveSessions(
                List.of(new FixSession(id, 7, 1, opened.origin(), read, null, 42, 3, false, List.of(8L), false, 0))));
        long staleAtMicros = routers.ask(front -> CompletableFuture.completedFuture(front.clockMicros())) + 30_000_000;
        Terms byFix =
                buy(12).with(OrderOptions.NONE.withFix(new FixOrigin(3, staleAtMicros, List.of(), null, 0, null)));
        routers.ask(front -> front.submit(key(half + "-fix"), byFix));
        routers.await(() -> routers.order(half + "-fix").isFinal());
    }

    private static void thinBook(Routers routers, String contract, Random random) {
        Function<String, OtherOrders.Order> at =
                price -> new OtherOrders.Order(new BigDecimal(price), 1 + random.nextInt(60));
        OtherOrders book = new OtherOrders(
                List.of(at.apply("0.48"), at.apply("0.46")), List.of(at.apply("0.51"), at.apply("0.53")));
        routers.venue.loop().execute(() -> routers.venue.setBook(contract, book));
        routers.runFor(50);
    }

    /** A refusal is part of the day's work. */
    private static void attempt(Routers routers, Function<Front, CompletableFuture<Front.Accepted>> call) {
        routers.ask(front -> call.apply(front).handle((accepted, refused) -> true));
    }

    private static List<Order> orders(Routers routers) {
        return routers.allPages((front, from) -> front.orders("ann", false, from, 100)).stream()
                .sorted(Comparator.comparing(Order::id))
                .toList();
    }

    /** An open order's children and status move on after a start, so they are left out. */
    private static String shown(List<Order> orders) {
        StringBuilder text = new StringBuilder();
        for (Order order : orders) {
            text.append("%s %s asked %s, now %s: filled %s, net %s, at %d%n"
                    .formatted(
                            order.id(),
                            order.key().clientOrderId(),
                            size(order.submitted().size()),
                            size(order.terms().size()),
                            size(order.filled()),
                            size(order.netFilled()),
                            order.averageNetMicros()));
            order.arrival()
                    .seen()
                    .forEach(level -> text.append("  saw %s at %d%n".formatted(size(level.size()), level.price())));
            order.arrival()
                    .passedOver()
                    .forEach(level -> text.append("  passed over %s%n".formatted(size(level.size()))));
            text.append("  best %s, saving %d%n"
                    .formatted(size(order.arrival().bestSize()), order.arrival().bestSurplusMicros()));
            order.amendments()
                    .forEach(each -> text.append("  amended to %s by %s%n".formatted(size(each.size()), each.id())));
            order.fills()
                    .forEach(fill -> text.append(
                            "  fill %s: %s at %d%n".formatted(fill.execId(), size(fill.size()), fill.price())));
            order.corrections().forEach(each -> text.append("  %s: %s%n".formatted(each.id(), each.describe())));
            if (order.isFinal()) {
                text.append("  %s in version %d%n".formatted(order.status(), order.version()));
                order.children()
                        .forEach(child -> text.append("  child %s: %s of %s, %s%n"
                                .formatted(
                                        child.id(),
                                        size(child.filled()),
                                        size(child.intent().size()),
                                        child.state())));
                order.timeline()
                        .steps()
                        .forEach(step -> text.append("  step %d: %s%n".formatted(step.version(), size(step.size()))));
                order.notes().forEach(note -> text.append("  note: %s%n".formatted(note.text())));
            }
        }
        return text.toString();
    }

    private static String size(long size) {
        return Sizes.text(size);
    }
}
