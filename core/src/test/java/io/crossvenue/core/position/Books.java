package io.crossvenue.core.position;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One trader's books in one contract, in a real ledger. Each command comes a second after the last. */
final class Books {
    static final List<String> VENUES = List.of("alder", "birch");

    private static final String TRADER = "ann";
    private static final String CONTRACT = "C";
    private static final long SECOND = 1_000_000;

    /** As an archive would give them back. */
    private final Map<Long, Order> orders = new LinkedHashMap<>();

    Ledger ledger;
    private long nowMicros;
    private long removedMicros;

    Books() {
        this(LedgerRules.CURRENT);
    }

    Books(LedgerRules rules) {
        this(rules, 0);
    }

    /** The cluster was made with one shard, which has the contract. */
    Books(LedgerRules rules, int shard) {
        ledger = new Ledger(new OrderIds("X", shard), this::store);
        change(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(VENUES.stream()
                        .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, Fees.FREE))
                        .toList()),
                listing())));
        upgrade(rules);
    }

    void upgrade(LedgerRules rules) {
        apply(new ShardCommand.AdoptRules(rules));
        if (rules.atLeast(LedgerRules.FROM_0_5) && !ledger.positions().complete()) {
            apply(new PositionCommand.BeginPositions(1));
            ledger.positions()
                    .bookings
                    .carry(
                            TRADER,
                            CONTRACT,
                            orders.values().stream()
                                    .mapToLong(order -> order.netYesSince(0))
                                    .sum(),
                            ledger.desk());
            ledger.positions().bookings.endCarrying();
        }
    }

    /** An order with a fill of this size at each price, all in one report. A negative size is a sale. */
    Order fill(String venue, long contracts, int... prices) {
        return fill(rest(venue, contracts * prices.length), Math.abs(contracts), prices);
    }

    Order rest(String venue, long contracts) {
        if (!ledger.mayRouteTo(venue)) { // A bust of part of a fill quarantines its venue.
            change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, venue), false));
        }
        long number = ledger.lastNumber() + 1;

        Terms terms = new Terms(
                contracts > 0 ? Side.BUY : Side.SELL,
                Outcome.YES,
                Sizes.of(Math.abs(contracts)),
                contracts > 0 ? 9_900 : 100,
                TimeInForce.GTC,
                0);
        apply(new Command.Submit(
                new OrderKey(TRADER, CONTRACT, "o" + number),
                terms,
                new Command.Checked(ledger.version(), Holding.NONE),
                Arrival.UNSEEN));
        apply(new Command.Route(
                number, new Intent(new Listing(venue, CONTRACT, Outcome.YES), terms.limit(), terms.size(), true, 0)));
        return orders.get(number);
    }

    Order fill(Order resting, long contracts, int... prices) {
        Order order = orders.get(resting.number());
        List<Execution> fills = new ArrayList<>();
        for (int price : prices) {
            fills.add(new Execution("x" + (order.fills().size() + fills.size()), price, Sizes.of(contracts), 0));
        }
        long filled = order.filled() + Sizes.of(contracts * prices.length);
        apply(new Command.Report(
                order.number(),
                order.children().get(0).id(),
                filled == order.terms().size() ? ChildState.FILLED : ChildState.WORKING,
                filled,
                fills,
                0,
                ""));
        return orders.get(order.number());
    }

    void bust(Order order, int place, long contracts) {
        restate(order, place, order.fills().get(place).price(), Sizes.of(contracts), true);
    }

    void reprice(Order order, int place, int price) {
        restate(order, place, price, order.fills().get(place).size(), false);
    }

    Adjustment adjust(String venue, long contracts, int price, long feeMicros) {
        return adjust(venue, contracts, price, feeMicros, 0, false);
    }

    Adjustment adjust(String venue, long contracts, int price, long feeMicros, long atMicros, boolean carried) {
        Adjustment asked = new Adjustment(
                "a" + nowMicros,
                TRADER,
                CONTRACT,
                venue,
                Sizes.of(contracts),
                price,
                feeMicros,
                "",
                "ops",
                atMicros,
                carried);
        change(new DeskChange.Adjust(List.of(asked)));
        return asked;
    }

    /** Books so many trades of nothing, on a venue of their own, that the position's row no longer has the earlier ones. */
    void bury() {
        bury(160);
    }

    void bury(int trades) {
        change(new DeskChange.Adjust(IntStream.range(0, trades)
                .mapToObj(n -> new Adjustment(nowMicros + "-" + n, TRADER, CONTRACT, "cedar", 0, 0, 0, "", "ops", 0))
                .toList()));
    }

    void undo(Adjustment booked) {
        change(new DeskChange.Adjust(List.of(booked.undo("ops"))));
    }

    void resolve(String venue, int price) {
        change(new DeskChange.Resolve(List.of(new Payout(CONTRACT, venue, price, false, 0))));
    }

    void unresolve() {
        change(new DeskChange.WithdrawResults(CONTRACT));
    }

    void retire() {
        change(new DeskChange.Retire(List.of(new Retired(CONTRACT, 0))));
    }

    void freeName() {
        change(new DeskChange.FreeNames(List.of(CONTRACT)));
    }

    void list(Listing... listings) {
        change(new DeskChange.PutContracts(List.of(new Contract(CONTRACT, "", List.of(listings)))));
    }

    /** Lists it in one upload with so many other contracts. */
    void listAmong(int others, Listing... listings) {
        List<Contract> sheet = new ArrayList<>(List.of(new Contract(CONTRACT, "", List.of(listings))));
        IntStream.range(0, others).forEach(n -> sheet.add(new Contract(CONTRACT + n, "", List.of())));
        change(new DeskChange.PutContracts(sheet));
    }

    boolean takes(String symbol, String venue) {
        return takes(symbol, venue, 0);
    }

    /** The order is one that only the archive knows of. */
    boolean takesBeside(Order archived, String symbol, String venue, long fillsCountSinceMicros) {
        return ledger.positions()
                .symbolUse(ledger.desk(), ledger.desk().contract(CONTRACT), fillsCountSinceMicros)
                .knowing(on -> archived.children().stream()
                        .filter(child -> child.venue().equals(on))
                        .findAny()
                        .orElse(null))
                .otherThan(new Listing(venue, symbol, Outcome.YES))
                .isEmpty();
    }

    boolean takesOnceFillsAreOld(String symbol, String venue) {
        return takes(symbol, venue, cut());
    }

    private boolean takes(String symbol, String venue, long fillsCountSinceMicros) {
        return ledger.positions()
                .symbolUse(ledger.desk(), ledger.desk().contract(CONTRACT), fillsCountSinceMicros)
                .otherThan(new Listing(venue, symbol, Outcome.YES))
                .isEmpty();
    }

    void listAgain() {
        change(listing());
    }

    /** Follows a pick of the other copy, which is this desk with these changes. */
    void pick(Desk atFork, DeskChange... changes) {
        Desk other = atFork;
        for (DeskChange change : changes) {
            nowMicros += SECOND;
            other = other.after(Revision.following(other.version(), nowMicros, "ops", nowMicros, change));
        }
        Desk picked = DeskCopies.pick(
                DeskCopies.ofRouter(other, ledger.desk()), other.version().id(), 7, "ops", nowMicros);
        List<DeskChange> slices = DeskChanges.slices(picked.whole());
        IntStream.range(0, slices.size()).forEach(i -> apply(new DeskCommand.StageDesk(7, i, slices.get(i))));
        apply(new DeskCommand.AdoptDesk(7, slices.size()));
    }

    /** Goes on from a snapshot that holds no finished order. */
    void restart() {
        apply(new ShardCommand.Evict(ledger.version()));
        ledger = new Ledger(ledger.ids(), ledger.frozenState().get(), this::store);
    }

    void removeOrders() {
        orders.clear();
        removedMicros = nowMicros;
    }

    /** A time after all that has been done, and before all that follows. */
    long cut() {
        return nowMicros + SECOND / 2;
    }

    boolean hasResult() {
        return !ledger.desk().ends().resolution(CONTRACT).isEmpty();
    }

    TraderPosition position() {
        return ledger.positions().of(TRADER, CONTRACT);
    }

    /** Whether or not it has retired. */
    TraderPosition lastPosition() {
        return position().hasTraded() ? position() : ledger.positions().of(TRADER, PositionTable.RETIRED + CONTRACT);
    }

    Valuation figures() {
        return Valuation.of(CONTRACT, position(), ledger.desk().ends().lastResults(CONTRACT), Valuation.NO_MARK);
    }

    RetiredTotal retired() {
        return ledger.positions().view(TRADER).retired(ledger.desk());
    }

    /** Its rows, from the venue on. It hears no order that retention could have removed. */
    List<String> statement(long fromMicros, long toMicros) {
        Positions positions = ledger.positions();
        Statement statement = new Statement(
                fromMicros,
                toMicros,
                List.of(new Stakes(
                        positions.view(TRADER).stakesOf(TRADER, ledger.desk()),
                        ledger.version(),
                        positions.start(),
                        false)),
                order -> 0);
        orders.values().stream()
                .filter(order -> order.updatedAtMicros() >= fromMicros)
                .forEach(statement::add);
        if (statement.needsOlderOrders()) {
            orders.values().stream()
                    .filter(order -> order.updatedAtMicros() < fromMicros)
                    .forEach(statement::add);
            statement.hasHeardAllAfter(removedMicros);
        }
        return statement.rows().stream()
                .map(cells -> String.join(",", cells.subList(1, cells.size())))
                .toList();
    }

    private static DeskChange listing() {
        return new DeskChange.PutContracts(List.of(new Contract(CONTRACT, "", List.of())));
    }

    private void restate(Order order, int place, int price, long size, boolean bust) {
        Fill fill = order.fills().get(place);
        Execution word = new Execution(
                fill.execId(),
                price,
                size,
                0,
                0,
                LiquidityFlag.UNKNOWN,
                new Restatement("r" + nowMicros, bust, nowMicros));
        apply(new CorrectionCommand.Correct(
                new Command.Report(
                        order.number(), fill.childId(), ChildState.FILLED, order.filled(), List.of(word), 0, ""),
                orders.get(order.number()),
                ledger.version()));
    }

    void change(DeskChange change) {
        apply(new DeskCommand.Revise(new Revision(ledger.desk().revision() + 1, 0, "ops", nowMicros + SECOND, change)));
    }

    void apply(Command command) {
        nowMicros += SECOND;
        ledger.apply(command, nowMicros);
    }

    private void store(Order order) {
        ByteWriter out = new ByteWriter(512);
        OrderFormat.write(out, order);
        orders.put(order.number(), OrderFormat.read(new ByteReader(out.toBytes())));
    }
}
