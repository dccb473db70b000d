package io.crossvenue.router.format;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.position.PositionView;
import io.crossvenue.core.position.Positions;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.core.position.Statement;
import io.crossvenue.core.position.Valuation;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times a shard's positions with no router around them. Its argument is how many each of 5,000 traders has, among 30,000 contracts. */
public final class PositionsBenchmark {
    private static final int TRADERS = 5_000;
    private static final int CONTRACTS = 30_000;
    private static final int TRADES_EACH = 3;

    private PositionsBenchmark() {}

    public static void main(String[] args) {
        int each = Integer.parseInt(args[0]);
        List<String> names =
                IntStream.range(0, CONTRACTS).mapToObj(n -> "C" + n).toList();
        Desk desk = Desk.of(new DeskChange.PutContracts(
                names.stream().map(name -> new Contract(name, "", List.of())).toList()));
        long emptyBytes = heapBytes();
        Positions positions = new Positions(PositionState.NONE);
        positions.keepRecords(desk, 0, 1, 0);
        positions.bookings.begin(new PositionState.Start(0, 1, 0, false), desk, List::of);
        SplittableRandom random = new SplittableRandom(1);
        for (int trader = 0; trader < TRADERS; trader++) {
            trade(
                    positions,
                    desk,
                    "T" + trader,
                    random.ints(0, CONTRACTS)
                            .distinct()
                            .limit(each)
                            .mapToObj(names::get)
                            .toList(),
                    random);
        }
        System.out.printf("heap %d MB, counted as %d MB%n", (heapBytes() - emptyBytes) >> 20, positions.bytes() >> 20);
        Map<String, Long> marks =
                positions.contracts().stream().collect(Collectors.toMap(name -> name, name -> 500_000L));
        time("one trader", () -> {
            PositionView view = positions.view("T7");
            return view.contractsOf("T7", "", 1_000).stream()
                    .map(name -> Valuation.of(name, view.of("T7", name), Resolution.NONE, 500_000))
                    .toList();
        });
        time("freeze all", () -> positions.view(""));
        time("copy for a leader", () -> new Positions(positions));
        time("sum of one contract", () -> Grouping.TRADER.sum(positions.view(""), desk, Map.of("C7", 500_000L)));
        for (Grouping by : Grouping.values()) {
            time("sum by " + by, () -> by.sum(positions.view(""), desk, marks));
        }
        time(
                "all statements",
                () -> IntStream.range(0, TRADERS)
                        .mapToObj(trader -> new Stakes(
                                positions.view("T" + trader).stakesOf("T" + trader, desk), 0, positions.start(), false))
                        .mapToInt(stakes -> new Statement(2, 3, List.of(stakes), order -> 0)
                                .rows()
                                .size())
                        .sum());
        byte[] snapshot = time(
                "write a snapshot", () -> Cbor.encode(positions.frozenState().get()));
        time(
                "read its " + (snapshot.length >> 20) + " MB",
                () -> new Positions(Cbor.decode(snapshot, PositionState.class)));
    }

    private static void trade(
            Positions positions, Desk desk, String trader, List<String> contracts, SplittableRandom random) {
        List<Adjustment> trades = new ArrayList<>();
        for (int n = 0; n < TRADES_EACH * contracts.size(); n++) {
            trades.add(new Adjustment(
                    "a" + n,
                    trader,
                    contracts.get(n / TRADES_EACH),
                    "v" + random.nextInt(6),
                    Sizes.of(random.nextInt(-100, 200)),
                    100 * random.nextInt(1, 100),
                    10_000L * random.nextInt(200),
                    "",
                    "",
                    1));
        }
        positions.ends.deskChanged(
                desk,
                desk.after(Revision.following(desk.version(), 1, "", 1, new DeskChange.Adjust(trades))),
                List.of());
    }

    /** Prints the thread's CPU time for the first of five runs, and their median. */
    private static <T> T time(String what, Supplier<T> work) {
        double[] millis = new double[5];
        T result = null;
        for (int run = 0; run < millis.length; run++) {
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            result = work.get();
            millis[run] = (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e6;
        }
        System.out.printf(
                "%-22s first %8.2f ms, median %8.2f ms%n",
                what, millis[0], Arrays.stream(millis).sorted().toArray()[2]);
        return result;
    }

    static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
