package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real ledger with the broker B, and as many traders as are asked for. A holder is named as in {@link Holders}. */
final class BrokerBooks {
    static final List<String> VENUES = List.of("alder", "birch");

    /** As an archive would give them back. */
    final Map<Long, Order> orders = new LinkedHashMap<>();

    Ledger ledger = new Ledger(new OrderIds("X", 0), this::store);
    long nowMicros;

    BrokerBooks(Stream<String> traders, LedgerRules rules) {
        change(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(VENUES.stream()
                        .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, Fees.FREE))
                        .toList()),
                new DeskChange.PutTraders(Stream.concat(Stream.of("B"), traders)
                        .map(name ->
                                new Trader(name, name.equals("B") ? Role.BROKER : Role.TRADER, List.of(), Limits.UNSET))
                        .toList()))));
        list("C");
        list("D");
        apply(new ShardCommand.AdoptRules(rules));
        apply(new PositionCommand.BeginPositions(1));
    }

    BrokerBooks() {
        this(Stream.of("ann"), LedgerRules.CURRENT);
    }

    void list(String contract) {
        change(new DeskChange.PutContracts(List.of(new Contract(contract, "", List.of()))));
    }

    /** A negative size is a sale. */
    Order submit(String holder, String contract, long contracts, boolean closes) {
        String account = Holders.account(holder);
        OrderOptions options =
                (account.isEmpty() ? OrderOptions.NONE : OrderOptions.NONE.withAccount(account)).withReduceOnly(closes);
        long number = ledger.lastNumber() + 1;
        apply(new Command.Submit(
                new OrderKey(Holders.trader(holder), contract, "o" + number),
                new Terms(
                        contracts > 0 ? Side.BUY : Side.SELL,
                        Outcome.YES,
                        Sizes.of(Math.abs(contracts)),
                        contracts > 0 ? 9_900 : 100,
                        TimeInForce.GTC,
                        0,
                        options),
                new Command.Checked(ledger.version(), Holding.NONE),
                Arrival.UNSEEN));
        return orders.get(number);
    }

    void route(Order order, String venue, long contracts) {
        apply(new Command.Route(
                order.number(),
                new Intent(
                        new Listing(venue, order.key().contract(), Outcome.YES),
                        order.terms().limit(),
                        Sizes.of(contracts),
                        true,
                        0)));
    }

    Order trade(String holder, String contract, String venue, long contracts, int price) {
        Order order = submit(holder, contract, contracts, false);
        long size = order.terms().size();
        route(order, venue, Math.abs(contracts));
        apply(new Command.Report(
                order.number(),
                OrderIds.child(order.id(), 1),
                ChildState.FILLED,
                size,
                List.of(new Execution("x", price, size, 0)),
                0,
                ""));
        return orders.get(order.number());
    }

    void bust(Order order) {
        Fill fill = order.fills().get(0);
        Execution word = new Execution(
                fill.execId(),
                fill.price(),
                fill.size(),
                0,
                0,
                LiquidityFlag.UNKNOWN,
                new Restatement("r", true, nowMicros));
        apply(new CorrectionCommand.Correct(
                new Command.Report(
                        order.number(), fill.childId(), ChildState.FILLED, order.filled(), List.of(word), 0, ""),
                orders.get(order.number()),
                ledger.version()));
    }

    void adjust(String holder, String contract, String venue, long contracts) {
        change(new DeskChange.Adjust(List.of(new Adjustment(
                "a" + nowMicros,
                Holders.trader(holder),
                contract,
                venue,
                Sizes.of(contracts),
                4_000,
                0,
                "",
                "ops",
                0,
                false,
                Holders.account(holder)))));
    }

    void resolve(String contract, String venue, int price) {
        change(new DeskChange.Resolve(List.of(new Payout(contract, venue, price, false, 0))));
    }

    void retire(String contract) {
        change(new DeskChange.Retire(List.of(new Retired(contract, 0))));
    }

    /** As a leader does with its router's desk. */
    void meet(Desk routers) {
        Desk next = DeskCopies.ofShard(ledger.desk(), routers);
        List<DeskChange> slices = DeskChanges.slices(next.whole());
        long token = next.version().hash();
        IntStream.range(0, slices.size())
                .forEach(index -> apply(new DeskCommand.StageDesk(token, index, slices.get(index))));
        apply(new DeskCommand.AdoptDesk(token, slices.size()));
    }

    /** Returns how many slices that took. */
    int sweepAll() {
        int slices = 0;
        while (apply(new PositionCommand.SweepCustomers())) {
            slices++;
        }
        return slices;
    }

    /** Goes on from a snapshot. */
    void restore() {
        LedgerState state = ledger.frozenState().get();
        long bytes = ledger.positions().bytes();
        ledger = new Ledger(ledger.ids(), state, this::store);
        assertThat(ledger.frozenState().get().positions()).isEqualTo(state.positions());
        assertThat(ledger.positions().bytes()).isEqualTo(bytes);
    }

    /** Goes on as a new leader would. */
    void takeOver() {
        ledger = ledger.copy(this::store);
    }

    /** A read from the start. */
    List<Settlement> settlements() {
        return settlements(() -> {});
    }

    /** @param meanwhile runs after each of the read's calls */
    List<Settlement> settlements(Runnable meanwhile) {
        Settlements.Run start = ledger.positions().settlements.fromStart().read(holder -> true, 0);
        return read(start.through(), place -> {
            meanwhile.run();
            return ledger.positions().settlements.fromStart(place, start.freed());
        });
    }

    List<Settlement> settlementsAfter(SettlementMark cursor) {
        return read(cursor, ledger.positions().settlements::after);
    }

    SettlementMark cursor() {
        return ledger.positions().settlements.end();
    }

    private List<Settlement> read(SettlementMark from, Function<SettlementMark, Settlements.Part> next) {
        List<Settlement> rows = new ArrayList<>();
        long last = cursor().number();
        SettlementMark place = from;
        do {
            Settlements.Run run = next.apply(place).read(holder -> true, last);
            rows.addAll(run.rows());
            place = run.through();
        } while (place.number() < last);
        return rows;
    }

    void change(DeskChange change) {
        apply(new DeskCommand.Revise(
                Revision.following(ledger.desk().version(), nowMicros + 1, "ops", nowMicros + 1_000, change)));
    }

    boolean apply(Command command) {
        nowMicros += 1_000;
        return ledger.apply(command, nowMicros);
    }

    private void store(Order order) {
        orders.put(order.number(), order);
    }
}
