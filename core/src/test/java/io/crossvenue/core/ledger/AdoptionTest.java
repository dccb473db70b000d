package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One ledger runs ahead. A second adopts its results later, and must be just like a third that applies the commands. */
class AdoptionTest {
    private static final List<String> VENUES = List.of("alder", "birch", "cedar");
    private static final List<String> TRADERS = List.of("ann", "bob");
    private static final List<String> CONTRACTS = List.of("A", "B");
    private static final int PRICE = 5_000;

    private final OrderIds ids = new OrderIds("X", 0);
    private final EntryEffects ofAdopting = new EntryEffects(() -> this.adopting, alert -> {});
    private final EntryEffects ofApplying = new EntryEffects(() -> this.applying, alert -> {});
    private final List<Proposal> inFlight = new ArrayList<>();
    private Ledger adopting = new Ledger(ids, ofAdopting);
    private Ledger applying = new Ledger(ids, ofApplying);
    private Ledger ahead = new Ledger(ids, order -> {});
    private SplittableRandom random = new SplittableRandom(0);
    private long nowMicros;
    private int adopted;

    private record Proposal(Command command, long atMicros, CommandResult result) {}

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @BeforeEach
    void openTheDesk() {
        propose(revise(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(VENUES.stream()
                        .map(name -> new VenueTerms(name, Finality.ORDERED, 100, 100, 0, Fees.FREE))
                        .toList()),
                new DeskChange.PutContracts(CONTRACTS.stream()
                        .map(name -> new Contract(name, "", List.of()))
                        .toList())))));
        propose(new ShardCommand.AdoptRules(LedgerRules.CURRENT));
        propose(new PositionCommand.BeginPositions(1));
        commit(inFlight.size());
        List.of(ahead, adopting, applying)
                .forEach(ledger -> ledger.positions().bookings.endCarrying());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void adoptingResultsIsTheSameAsApplyingCommands(int seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < 2_000; step++) {
            try {
                propose(draw());
            } catch (Refusal refused) {
                // It changed nothing, and is not logged.
            }
            if (random.nextInt(12) == 0) {
                commit(random.nextInt(inFlight.size() + 1)); // An entry can be cut anywhere.
            }
            if (random.nextInt(300) == 0) {
                inFlight.clear(); // A new term, after a restart.
                adopting = new Ledger(ids, adopting.frozenState().get(), ofAdopting);
                applying = new Ledger(ids, applying.frozenState().get(), ofApplying);
                ahead = adopting.copy(order -> {});
            }
        }
        assertThat(adopted).isGreaterThan(500);
    }

    @Test
    void aResultIsNotAdoptedByALedgerThatHasGoneAnotherWay() {
        propose(submit());
        CommandResult result = inFlight.get(0).result;

        for (Command other : List.of(new ShardCommand.SkipTo(5), new ShardCommand.Evict(5), adjust("ann", "A"))) {
            Ledger drifted = adopting.copy(order -> {});
            drifted.apply(other, nowMicros);
            LedgerState before = drifted.frozenState().get();

            assertThat(drifted.adopt(result, CommandResult.NONE)).isFalse();
            assertThat(drifted.frozenState().get()).isEqualTo(before);
        }
        assertThat(adopting.adopt(result, CommandResult.NONE)).isTrue();
    }

    private Command draw() {
        List<Order> open = ahead.orders().open().toList();
        int draw = random.nextInt(100);
        if (open.isEmpty() || (draw < 15 && open.size() < 5)) {
            return submit();
        }
        Order order = pick(open);
        if (draw < 40 || (draw < 88 && order.unsettledChildren().isEmpty())) {
            Listing listing = new Listing(pick(VENUES), order.key().contract(), Outcome.YES);
            long size = Sizes.of(random.nextInt(1, 12));
            return new Command.Route(order.number(), new Intent(listing, PRICE, size, random.nextBoolean(), 0));
        } else if (draw < 88) {
            return report(order, pick(order.unsettledChildren()));
        } else if (draw < 93) {
            return new OrderEdit.StopOrder(order.number(), Stop.EXPIRY, "", random.nextBoolean() ? "c" + draw : null);
        } else if (draw < 96) {
            Amendment amendment = new Amendment("a" + nowMicros, Sizes.of(random.nextInt(1, 30)), PRICE);
            return new Command.Amend(
                    order.number(), amendment, fresh(), order.key().trader());
        } else if (draw < 98) {
            return new ShardCommand.Evict(random.nextLong(ahead.version() + 1));
        }
        String venue = pick(VENUES);
        return ahead.mayRouteTo(venue)
                ? adjust(order.key().trader(), order.key().contract())
                : revise(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, venue), false));
    }

    /** Most are one trader's in one contract, so that its trades fill pages. */
    private Command submit() {
        boolean usual = random.nextInt(3) > 0;
        return new Command.Submit(
                new OrderKey(usual ? "ann" : pick(TRADERS), usual ? "A" : pick(CONTRACTS), "o" + nowMicros),
                new Terms(
                        pick(List.of(Side.values())),
                        Outcome.YES,
                        Sizes.of(random.nextInt(1, 30)),
                        PRICE,
                        TimeInForce.GTC,
                        0),
                fresh(),
                Arrival.UNSEEN);
    }

    /** A few fills break the limit, which quarantines their venue. */
    private Command report(Order order, Child child) {
        long left = child.intent().size() - child.filled();
        int count = (int) Math.min(random.nextInt(5), left / Sizes.of(1));
        int price = random.nextInt(150) > 0 ? PRICE : order.terms().side() == Side.BUY ? PRICE + 100 : PRICE - 100;
        List<Execution> fills = IntStream.range(0, count)
                .mapToObj(n -> new Execution("x" + nowMicros + "." + n, price, Sizes.of(1), 0))
                .toList();
        ChildState state = Sizes.of(count) == left
                ? ChildState.FILLED
                : random.nextInt(4) == 0 ? ChildState.CANCELLED : ChildState.WORKING;
        return new Command.Report(order.number(), child.id(), state, child.filled() + Sizes.of(count), fills, 0, "");
    }

    private Command adjust(String trader, String contract) {
        return revise(new DeskChange.Adjust(List.of(
                new Adjustment("j" + nowMicros, trader, contract, pick(VENUES), Sizes.of(3), PRICE, 0, "", "ops", 0))));
    }

    private Command revise(DeskChange change) {
        return new DeskCommand.Revise(new Revision(ahead.desk().revision() + 1, 0, "ops", nowMicros, change));
    }

    private Command.Checked fresh() {
        return new Command.Checked(ahead.version(), Holding.NONE);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void propose(Command command) {
        nowMicros += 1_000;
        CommandResult result = ahead.applyWithResult(command, nowMicros);
        if (result != null) {
            inFlight.add(new Proposal(command, nowMicros, result));
        }
    }

    private void commit(int commands) {
        List<Proposal> entry = inFlight.subList(0, commands);
        for (int i = 0; i < commands; i++) {
            Proposal each = entry.get(i);
            if (adopting.adopt(each.result, i + 1 < commands ? entry.get(i + 1).result : CommandResult.NONE)) {
                adopted++;
            } else {
                assertThat(each.result).isSameAs(CommandResult.NONE);
                adopting.apply(each.command, each.atMicros);
            }
            applying.apply(each.command, each.atMicros);
        }
        entry.clear();

        assertThat(ofAdopting.take(0)).isEqualTo(ofApplying.take(0));
        assertThat(adopting.frozenState().get())
                .isEqualTo(applying.frozenState().get());
        assertThat(outsideSnapshots(adopting)).isEqualTo(outsideSnapshots(applying));
    }

    /** The sums and indexes. */
    private static List<Object> outsideSnapshots(Ledger ledger) {
        OrderTable orders = ledger.orders();
        return List.of(
                List.of(orders.openCount(), orders.bytes(), ledger.positions().bytes()),
                orders.paused().toList(),
                CONTRACTS.stream().map(ledger.positions()::in).toList(),
                TRADERS.stream()
                        .map(trader -> orders.indexesOf(trader).changedAfter(0).toList())
                        .toList(),
                orders.all().stream()
                        .flatMap(order -> order.keys().stream())
                        .map(orders::byKey)
                        .toList());
    }
}
