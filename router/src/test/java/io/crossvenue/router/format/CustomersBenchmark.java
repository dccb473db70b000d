package io.crossvenue.router.format;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.Codec;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Times what a shard's thread does with a broker's customers, with no router around them. Its arguments are how many customers
 * there are, and how many of them hold the one contract that then ends. The times are of this thread's CPU, so other work does not count.
 */
public final class CustomersBenchmark {
    private static final int CONTRACTS = 1_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Ledger ledger = new Ledger(new OrderIds("X", 0), order -> {});
    private long nowMicros = 1_800_000_000_000_000L;

    private CustomersBenchmark() {}

    public static void main(String[] args) {
        new CustomersBenchmark().run(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    }

    private void run(int customers, int holders) {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), nowMicros);
        ledger.apply(new PositionCommand.BeginPositions(1), nowMicros);
        change(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(List.of(new VenueTerms(
                        "alder",
                        Finality.ORDERED,
                        100,
                        100,
                        0,
                        new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP)))),
                new DeskChange.PutTraders(List.of(new Trader("broker", Role.BROKER, List.of(), Limits.UNSET))),
                new DeskChange.PutContracts(IntStream.range(0, CONTRACTS)
                        .mapToObj(n -> new Contract("C" + n, "", List.of()))
                        .toList()))));
        long emptyBytes = PositionsBenchmark.heapBytes();
        for (int n = 0; n < customers; n++) {
            buy("u" + n * 7_919L % 100_000_007, "C" + (n < holders ? 0 : 1 + n % (CONTRACTS - 1)));
        }
        System.out.printf(
                "heap %d MB, counted as %d MB%n",
                (PositionsBenchmark.heapBytes() - emptyBytes) >> 20,
                ledger.positions().bytes() >> 20);

        time("copy the ledger for a takeover", () -> ledger.copy(order -> {}));
        time("freeze a snapshot", ledger::frozenState);
        time(
                "encode it, on another thread",
                () -> System.out.println((Codec.encode(ledger.frozenState().get()).length >> 20) + " MB"));
        sweep("resolve", new DeskChange.Resolve(List.of(new Payout("C0", "", 10_000, false, 0))));
        sweep("retire", new DeskChange.Retire(List.of(new Retired("C0", 0))));
        sweep("free the name", new DeskChange.FreeNames(List.of("C0")));
    }

    private void buy(String account, String contract) {
        long number = ledger.lastNumber() + 1;
        Terms terms = new Terms(
                Side.BUY, Outcome.YES, 20_00, 5_000, TimeInForce.GTC, 0, OrderOptions.NONE.withAccount(account));
        nowMicros += 300;
        ledger.apply(
                new Command.Submit(
                        new OrderKey("broker", contract, account),
                        terms,
                        new Command.Checked(ledger.version(), Holding.NONE),
                        Arrival.UNSEEN),
                nowMicros);
        ledger.apply(
                new Command.Route(
                        number, new Intent(new Listing("alder", contract, Outcome.YES), 5_000, 20_00, true, 0)),
                nowMicros);
        String child = OrderIds.child(ledger.orders().byNumber(number).id(), 1);
        ledger.apply(
                new Command.Report(
                        number, child, ChildState.FILLED, 20_00, List.of(new Execution("x", 5_000, 20_00, 0)), 0, ""),
                nowMicros);
        ledger.apply(new ShardCommand.Evict(ledger.version()), nowMicros);
    }

    private void sweep(String name, DeskChange change) {
        LongSummaryStatistics turns = new LongSummaryStatistics();
        turns.accept(cpuNs(() -> change(change)));
        while (ledger.positions().ends.needsSweep()) {
            turns.accept(cpuNs(() -> ledger.apply(new PositionCommand.SweepCustomers(), nowMicros)));
        }
        System.out.printf(
                "%s: %d turns of %.1f ms, and the longest %.1f ms%n",
                name, turns.getCount(), turns.getAverage() / 1e6, turns.getMax() / 1e6);
    }

    private void change(DeskChange change) {
        ledger.apply(
                new DeskCommand.Revise(new Revision(ledger.desk().revision() + 1, 0, "ops", ++nowMicros, change)),
                nowMicros);
    }

    private static void time(String name, Runnable work) {
        System.out.printf("%s: %.1f ms%n", name, cpuNs(work) / 1e6);
    }

    private static long cpuNs(Runnable work) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        work.run();
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }
}
