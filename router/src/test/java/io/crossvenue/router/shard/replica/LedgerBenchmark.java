package io.crossvenue.router.shard.replica;

import com.sun.management.ThreadMXBean;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.Codec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times a replica's work on one thread: decoding, applying, packing and hashing. The argument is how many orders rest.
 *
 * <pre>{@code
 * mvn -q -DskipTests package
 * java @jvm/router.options -cp 'server/target/lib/*:router/target/test-classes' io.crossvenue.router.shard.replica.LedgerBenchmark 100000
 * }</pre>
 */
public final class LedgerBenchmark {
    private static final List<String> VENUES = List.of("alder", "birch", "cedar", "dogwood", "elm", "fir");
    private static final int TRADERS = 1_800;
    private static final int CONTRACTS = 3_000;
    private static final int PARENTS_PER_ENTRY = 10;
    private static final int PARENTS_PER_SECOND = 7_000;
    private static final Command.Checked FRESH = new Command.Checked(Long.MAX_VALUE / 2, Holding.NONE);

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Random random = new Random(1);
    private final OrderIds ids = new OrderIds("K7QX2M", 0);
    private final Ledger ledger = new Ledger(ids, order -> {});
    private final StateHash hash = new StateHash();
    private long nowMicros = 1_800_000_000_000_000L;
    private long number = 1_000_000_000;

    private LedgerBenchmark() {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(VENUES.stream()
                        .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, free))
                        .toList()),
                new DeskChange.PutContracts(IntStream.range(0, CONTRACTS)
                        .mapToObj(i -> new Contract("C" + i, "", List.of()))
                        .toList()),
                new DeskChange.PutTraders(IntStream.range(0, TRADERS)
                        .mapToObj(i -> new Trader("T" + i, Role.TRADER, List.of(), Limits.DEFAULT))
                        .toList())));
        replay(entry(List.of(
                new DeskCommand.Revise(new Revision(1, 0, "bench", 0, desk)), new ShardCommand.SkipTo(number))));
    }

    /** Takes the number of resting orders. */
    public static void main(String[] args) {
        LedgerBenchmark bench = new LedgerBenchmark();
        bench.rest(args.length == 0 ? 100_000 : Integer.parseInt(args[0]));
        for (int round = 0; round < 4; round++) {
            bench.trade(20 * PARENTS_PER_SECOND);
        }
        for (int round = 0; round < 2; round++) {
            bench.amend();
            bench.fill();
        }
    }

    private void rest(int orders) {
        long before = heapBytes();
        for (int i = 0; i < orders; i++) {
            List<Command> commands = new ArrayList<>();
            submit(commands, TimeInForce.GTC, 100);
            commands.add(route(number, 100, true));
            commands.add(report(number, 1, ChildState.WORKING, 0, 0));
            replay(entry(commands));
        }
        System.out.printf(
                "%d resting orders take %d bytes each%n", orders, (heapBytes() - before) / Math.max(1, orders));
        for (int round = 0; round < 3; round++) {
            time("copy", 1, () -> ledger.copy(order -> {}));
            time("snapshot, on the shard's thread", 1, ledger::frozenState);
        }
        byte[] snapshot = Codec.encode(ledger.frozenState().get());
        time(
                "snapshot of " + snapshot.length + " bytes, on a worker",
                1,
                () -> Codec.encode(ledger.frozenState().get()));
        time("restore", 1, () -> new Ledger(ids, Codec.decode(snapshot, LedgerState.class), order -> {}));
    }

    /** Two parents in five have two children, and each child is acknowledged and then filled. */
    private void trade(int parents) {
        List<byte[]> log = new ArrayList<>();
        List<Command> reports = new ArrayList<>();
        for (int entered = 0; entered < parents; entered += PARENTS_PER_ENTRY) {
            List<Command> commands = new ArrayList<>(reports);
            reports.clear();
            for (int i = 0; i < PARENTS_PER_ENTRY; i++) {
                int children = i % 5 < 2 ? 2 : 1;
                submit(commands, TimeInForce.IOC, 50L * children);
                for (int place = 1; place <= children; place++) {
                    commands.add(route(number, 50, false));
                    reports.add(report(number, place, ChildState.WORKING, 0, 0));
                    reports.add(report(number, place, ChildState.FILLED, 50, 50));
                }
            }
            log.add(entry(commands));
        }
        log.add(entry(reports));
        time(
                "parent of " + log.stream().mapToLong(entry -> entry.length).sum() / parents + " log bytes",
                parents,
                () -> {
                    long secondAgo = ledger.version();
                    for (int i = 0; i < log.size(); i++) {
                        replay(log.get(i));
                        if (i % (PARENTS_PER_SECOND / PARENTS_PER_ENTRY) == 0) {
                            hash.update(ledger.orders().image(), ledger.desk(), ledger.smallParts());
                            ledger.apply(new ShardCommand.Evict(secondAgo), 0);
                            secondAgo = ledger.version();
                        }
                    }
                });
    }

    /** Each amendment replaces the child of one of 200 quotes. */
    private void amend() {
        List<Command> quotes = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            submit(quotes, TimeInForce.GTC, 100);
            quotes.add(route(number, 100, true));
        }
        replay(entry(quotes));
        for (int from = 1; from < 1_000; from += 333) {
            List<byte[]> log = new ArrayList<>();
            for (int place = from; place < from + 333; place++) {
                for (long order = number - 199; order <= number; order++) {
                    log.add(entry(List.of(
                            new Command.Amend(
                                    order, new Amendment("a" + order + "." + place, 0, 5_200 + place % 2), FRESH, "T"),
                            new OrderEdit.RaiseChildCap(order, ""),
                            report(order, place, ChildState.CANCELLED, 0, 0),
                            route(order, 100, true),
                            report(order, place + 1, ChildState.WORKING, 0, 0))));
                }
            }
            time("amendment, from number " + from, log.size(), () -> log.forEach(this::replay));
        }
    }

    private void fill() {
        List<Command> commands = new ArrayList<>();
        submit(commands, TimeInForce.GTC, 100_000);
        commands.add(route(number, 100_000, true));
        replay(entry(commands));
        for (int from = 1; from < 60_000; from += 20_000) {
            List<byte[]> log = IntStream.range(from, from + 20_000)
                    .mapToObj(filled -> entry(List.of(report(number, 1, ChildState.WORKING, filled, 1))))
                    .toList();
            time("fill, from number " + from, log.size(), () -> log.forEach(this::replay));
        }
    }

    private void submit(List<Command> commands, TimeInForce timeInForce, long size) {
        number++;
        OrderKey key = keyOf(number);
        List<Level> seen = VENUES.stream()
                .map(venue -> new Level(venue, 5_000, 501_750, 400_00))
                .toList();
        commands.add(new Command.Submit(
                key,
                new Terms(Side.BUY, Outcome.YES, Sizes.of(size), 5_200, timeInForce, 0),
                FRESH,
                new Arrival(seen, "elm", Sizes.of(size), 18_250 * size, List.of(), 0)));
    }

    private static OrderKey keyOf(long order) {
        return new OrderKey(
                "T" + new SplittableRandom(order).nextInt(TRADERS), "C" + order % CONTRACTS, "order-" + order);
    }

    private Command route(long order, long size, boolean resting) {
        Listing listing = new Listing(VENUES.get(random.nextInt(VENUES.size())), "C" + order % CONTRACTS, Outcome.YES);
        return new Command.Route(order, new Intent(listing, 5_000, Sizes.of(size), resting, 0));
    }

    private Command report(long order, int place, ChildState state, long filled, long last) {
        Execution fill = new Execution(
                "X" + random.nextLong(1L << 40), 5_000, Sizes.of(last), 0, nowMicros, LiquidityFlag.TAKER, null);
        return new Command.Report(
                order,
                OrderIds.child(ids.of(order, keyOf(order)), place),
                state,
                Sizes.of(filled),
                last == 0 ? List.of() : List.of(fill),
                0,
                "");
    }

    private byte[] entry(List<Command> commands) {
        nowMicros += 1_400;
        return Codec.encode(new CommandBatch(nowMicros, commands));
    }

    private void replay(byte[] bytes) {
        CommandBatch entry = Codec.decode(bytes, CommandBatch.class);
        entry.commands().forEach(command -> ledger.apply(command, entry.atMicros()));
    }

    private void time(String what, int count, Runnable work) {
        long bytes = threads.getCurrentThreadAllocatedBytes();
        long cpuNs = threads.getCurrentThreadCpuTime();
        work.run();
        System.out.printf(
                "%-48s %12.1f us %12d bytes%n",
                what,
                (threads.getCurrentThreadCpuTime() - cpuNs) / 1e3 / count,
                (threads.getCurrentThreadAllocatedBytes() - bytes) / count);
    }

    private static long heapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
