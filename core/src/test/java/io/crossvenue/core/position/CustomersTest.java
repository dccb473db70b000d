package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.Closable;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CustomersTest {
    private static final int CROWD = 3 * Sweeps.SLICE;

    private final BrokerBooks books = new BrokerBooks();

    @Test
    void aBrokersOrderMustNameItsCustomer() {
        assertThatThrownBy(() -> books.submit("B", "C", 1, false)).hasMessageContaining("must name its customer");
    }

    @Test
    @ExpectedToFail(
            value = "a page of one contract's positions visits each of the broker's customers",
            withExceptions = MultipleFailuresError.class)
    void aContractsHoldersAreListedWithoutVisitingTheOtherCustomers() {
        IntStream.range(0, 1_000).forEach(n -> books.trade("B/" + n, "C", "alder", 1, 5_000));
        books.trade("B/only", "D", "alder", 1, 5_000);
        CustomerPage page = new CustomerPage(books.ledger.positions().view("B"), "B", "D", "", 100);

        long steps = Stream.generate(page::step).takeWhile(goesOn -> goesOn).count();

        assertThat(page.rows(books.ledger.desk(), Map.of())).hasSize(1);
        assertSoftly(promise -> promise.assertThat(steps).isLessThan(100));
    }

    @Test
    void aCustomerClosesOnlyWhatItHoldsWhateverTheOthersDo() {
        books.trade("B/a", "C", "alder", 100, 5_000);
        books.trade("B/b", "C", "alder", -60, 5_000);
        books.route(books.submit("B/c", "C", -500, false), "alder", 500);

        assertThatThrownBy(() -> books.submit("B/c", "C", -40, true))
                .hasMessageContaining("account c of B is not long");
        Order close = books.submit("B/a", "C", -150, true);
        assertThatThrownBy(() -> books.route(close, "alder", 101))
                .hasMessageContaining("could close more than is held");
        books.route(close, "alder", 100);
        books.route(books.submit("B/d", "C", -500, false), "alder", 500);
        assertThatThrownBy(() -> books.route(books.submit("B/a", "C", -1, false), "alder", 1))
                .hasMessageContaining("pass flat");
    }

    @Test
    void aCopyOfTheLedgerCountsOnlyThatCustomersOpenChildrenAgainstItsClose() {
        books.trade("B/a", "C", "alder", 100, 5_000);
        books.route(books.submit("B/a", "C", -30, false), "alder", 30);
        books.route(books.submit("B/b", "C", -500, false), "alder", 500);
        PositionKey position = new PositionKey("B/a", "C");
        Ledger copy = books.ledger.copy(order -> {});

        assertThat(Closable.onEveryVenue(books.ledger, position, Side.SELL, 0).byVenue())
                .containsEntry("alder", 70_00L);
        books.route(books.submit("B/a", "C", -20, false), "alder", 20);

        assertThat(Closable.onEveryVenue(books.ledger, position, Side.SELL, 0).byVenue())
                .containsEntry("alder", 50_00L);
        assertThat(Closable.onEveryVenue(copy, position, Side.SELL, 0).byVenue())
                .containsEntry("alder", 70_00L);
    }

    @Test
    void thePositionLimitIsEachCustomersAndTheDesksIsOfThemAll() {
        books.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 100, 0, 0, 0, 250)));
        books.trade("B/a", "C", "alder", 100, 5_000);
        books.trade("B/b", "C", "alder", 100, 5_000);

        assertThatThrownBy(() -> books.submit("B/a", "C", 1, false)).hasMessageContaining("could reach 101");
        assertThatThrownBy(() -> books.submit("B/c", "C", 51, false))
                .hasMessageContaining("the desk's position in C could reach 251");
    }

    @Test
    void aBrokerHasTenTimesTheDesksMessageRateUnlessItHasItsOwn() {
        assertThat(books.ledger.desk().limitsOf("ann").messagesPerSec()).isPositive();
        assertThat(books.ledger.desk().limitsOf("B").messagesPerSec())
                .isEqualTo(10 * books.ledger.desk().limits().messagesPerSec());

        books.change(new DeskChange.SetLimits("B", new Limits(0, 0, 0, 0, 5_000, 0)));
        assertThat(books.ledger.desk().limitsOf("B").messagesPerSec()).isEqualTo(5_000);
    }

    @Test
    void anotherTradersAccountStaysALabel() {
        books.trade("ann/fund", "C", "alder", 100, 5_000);

        assertThat(books.ledger.positions().of("ann", "C").size()).isEqualTo(100_00);
        assertThat(books.ledger.positions().view("ann").hasCustomers("ann")).isFalse();
    }

    @Test
    void aCrowdIsPaidRetiredAndForgottenInSlicesAndThenCostsNothing() {

        IntStream.range(0, CROWD).forEach(n -> books.trade("B/" + n, "C", "alder", 2, 5_000));
        assertThat(unpaid()).hasValue("a broker's customer holds a position on alder");

        books.resolve("C", "", 10_000);
        assertThat(unpaid()).isEmpty();
        assertThat(books.settlements()).hasSize(Sweeps.SLICE);
        books.sweepAll();
        assertThat(books.settlements()).hasSize(CROWD).allMatch(row -> row.cashMicros() == 2_000_000);

        books.retire("C");
        assertThat(books.sweepAll()).isGreaterThan(10);
        assertThat(brokersRetiredCash()).isEqualTo(CROWD * 1_000_000L);
        assertThat(books.ledger
                        .positions()
                        .view("B/7")
                        .retired(books.ledger.desk())
                        .cashMicros())
                .isEqualTo(1_000_000);

        books.change(new DeskChange.FreeNames(List.of("C")));
        assertThat(books.ledger.positions().view("B/999").stakesOf("B/999", books.ledger.desk()))
                .isEmpty();
        assertThat(books.sweepAll()).isGreaterThan(5);
        assertThat(books.ledger.frozenState().get().positions().customers()).isEmpty();
        assertThat(books.settlementsAfter(SettlementMark.START)).hasSize(CROWD);
    }

    @Test
    void aShardThatHearsOfAContractsWholeEndAtOncePaysEveryCustomer() {
        IntStream.range(0, CROWD).forEach(n -> books.trade("B/" + n, "C", "alder", 2, 5_000));
        Ledger behind = books.ledger.copy(order -> {});
        endAndFree();
        Desk newest = books.ledger.desk();

        books.ledger = behind;
        books.meet(newest);
        books.sweepAll();

        assertThat(books.settlementsAfter(SettlementMark.START))
                .hasSize(CROWD)
                .allMatch(row -> row.cashMicros() == 2_000_000);
        assertThat(brokersRetiredCash()).isEqualTo(CROWD * 1_000_000L);
        assertThat(books.ledger.frozenState().get().positions().customers()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3000, 0", "5001, 0", "5001, 3", "5001, 1000"})
    void aPickThatDropsAContractsEndGivesCustomersTheirPositionsBackAndTakesBackWhatWasPaid(int customers, int slices) {
        forkAndPick(customers, slices);

        books.ledger.positions().afterPicks().requireNoDoubt();
        assertThat(books.ledger.positions().in("C").size()).isEqualTo(customers * 2_00L);
        assertThat(brokersRetiredCash()).isZero();
        List<Settlement> rows = books.settlements();
        assertThat(rows.stream().mapToLong(Settlement::size).sum()).isEqualTo(customers * 2_00L);
        assertThat(rows.stream().mapToLong(Settlement::cashMicros).sum()).isEqualTo(customers * 500_000L);
    }

    @Test
    void ifTheyWereTooManyToKeepThePickSaysSo() {
        forkAndPick((int) (FreedPositions.BYTES_MAX / 128), 0);

        assertThatThrownBy(() -> books.ledger.positions().afterPicks().requireNoDoubt())
                .hasMessageContaining("no longer has those positions");
    }

    @Test
    void customersKeepASymbolFromGoingToAnotherMarket() {
        Order bought = books.trade("B/a", "C", "alder", 5, 5_000);
        assertThat(otherSymbol(Long.MAX_VALUE)).hasValue("a broker's customer holds a position on alder");

        books.trade("B/a", "C", "alder", -5, 5_000);
        assertThat(otherSymbol(bought.createdAtMicros()))
                .hasValue("a broker's customer has a fill on alder that may yet be busted");
        assertThat(otherSymbol(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void pagesGiveEveryPositionOnceWhateverTheAccountsAreCalled() {
        List<String> accounts =
                Stream.of("a", "a b", "a/", "a/b", "a!", "é", "~", " ").sorted().toList();
        accounts.forEach(account ->
                Stream.of("C", "D").forEach(contract -> books.trade("B/" + account, contract, "alder", 1, 5_000)));

        for (int limit : List.of(1, 3)) {
            assertThat(listed("", limit))
                    .isEqualTo(accounts.stream()
                            .flatMap(account -> Stream.of(account + ":C", account + ":D"))
                            .toList());
            assertThat(listed("D", limit))
                    .isEqualTo(accounts.stream().map(account -> account + ":D").toList());
        }
        assertThat(books.ledger.positions().view("B/a").hasCustomers("B/a")).isFalse();
    }

    /** The referee is a trader for each customer, whose position is settled and retired at once. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void customersEndAsTradersWouldWhateverHappensDuringASweep(int seed) {
        Random random = new Random(seed);
        BrokerBooks both = new BrokerBooks(IntStream.range(0, CROWD).mapToObj(n -> "t" + n), LedgerRules.CURRENT);
        List<List<Order>> trades = new ArrayList<>();
        IntConsumer trade = n -> {
            String venue = BrokerBooks.VENUES.get(random.nextInt(2));
            long size = random.nextInt(1, 9) * (random.nextBoolean() ? 1L : -1L);
            int price = 100 * random.nextInt(1, 99);
            trades.add(List.of(
                    both.trade("B/t" + n, "C", venue, size, price), both.trade("t" + n, "C", venue, size, price)));
        };
        IntStream.range(0, CROWD).forEach(trade);
        long fromMicros = both.nowMicros + 1;
        random.ints(CROWD, 0, CROWD).forEach(trade);
        Collections.shuffle(trades, random);

        for (int step = 0; step < 300; step++) {
            int draw = random.nextInt(100);
            if (step == 200) {
                both.resolve("C", "", 7_000);
                both.retire("C");
            } else if (draw < 8 && step < 200) {
                both.resolve("C", List.of("", "alder", "birch").get(random.nextInt(3)), 5_000 * random.nextInt(3));
            } else if (draw < 10 && step < 200) {
                both.change(new DeskChange.WithdrawResults("C"));
            } else if (draw < 13) {
                both.restore();
            } else if (draw < 16) {
                both.takeOver();
            } else if (draw < 25) {
                both.apply(new PositionCommand.SweepCustomers());
            } else if (draw < 30) {
                String name = "t" + random.nextInt(CROWD);
                Stream.of("B/" + name, name).forEach(holder -> both.adjust(holder, "C", "birch", 3));
            } else {
                trades.remove(0).forEach(both::bust);
            }
        }
        both.sweepAll();

        Map<String, List<Long>> paid = new HashMap<>();
        both.settlements()
                .forEach(row -> paid.merge(
                        row.holder(),
                        List.of(row.size(), row.cashMicros()),
                        (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1))));
        Positions positions = both.ledger.positions();
        RetiredTotal total = RetiredTotal.NONE;
        Map<String, List<Order>> byHolder = both.orders.values().stream().collect(Collectors.groupingBy(Order::holder));
        CustomerStatements statements = new CustomerStatements(fromMicros, both.nowMicros);
        for (int n = 0; n < CROWD; n++) {
            String trader = "t" + n;
            String customer = "B/" + trader;
            long held = positions.table.lastOf(trader, "C").size();
            for (String holder : List.of(trader, customer)) {
                assertThat(paid.getOrDefault(holder, List.of(0L, 0L)))
                        .as(holder)
                        .containsExactly(held, Sizes.valueMicros(7_000, held));
            }
            RetiredTotal made = positions.view(trader).retired(both.ledger.desk());
            assertThat(positions.view(customer).retired(both.ledger.desk())).isEqualTo(made);
            total = total.plus(made);

            Statement referee = new Statement(
                    fromMicros,
                    both.nowMicros,
                    List.of(new Stakes(
                            positions.view(trader).stakesOf(trader, both.ledger.desk()),
                            both.ledger.version(),
                            positions.start(),
                            false)),
                    order -> 0);
            byHolder.get(trader).forEach(referee::add);
            statements.read(
                    statements.note(positions.view("B").stakesOf(customer, both.ledger.desk()), both.ledger.version()));
            for (Order order : byHolder.get(customer)) {
                statements.read(statements.noteFills(order));
                statements.read(statements.noteCorrections(order));
                statements.read(statements.noteCorrections(order));
            }
            assertThat(statements.takeRows()).as(customer).isEqualTo(referee.rows());
        }
        assertThat(positions.view("B").retired(both.ledger.desk())).isEqualTo(total);
        assertThat(positions.in("C").anyTraded()).isFalse();
    }

    private void endAndFree() {
        books.resolve("C", "", 10_000);
        books.retire("C");
        books.change(new DeskChange.FreeNames(List.of("C")));
    }

    /** The copy that pays 0.25 is picked, after the shard has followed one that paid 1 and freed the name, and has swept so many slices. */
    private void forkAndPick(int customers, int slices) {
        IntStream.range(0, customers).forEach(n -> books.trade("B/" + n, "C", "alder", 2, 5_000));
        Ledger atFork = books.ledger.copy(order -> {});
        books.resolve("C", "", 2_500);
        Desk picked = books.ledger.desk();
        books.ledger = atFork;
        endAndFree();
        IntStream.range(0, slices).forEach(slice -> books.apply(new PositionCommand.SweepCustomers()));
        books.restore();
        books.meet(picked);
        books.meet(DeskCopies.pick(books.ledger.desk(), picked.version().id(), 7, "ops", books.nowMicros));
        books.sweepAll();
    }

    private long brokersRetiredCash() {
        return books.ledger.positions().view("B").retired(books.ledger.desk()).cashMicros();
    }

    private List<String> listed(String contract, int limit) {
        List<String> all = new ArrayList<>();
        for (String after = ""; ; ) {
            CustomerPage page = new CustomerPage(books.ledger.positions().view("B"), "B", contract, after, limit);
            while (page.step()) {}
            List<CustomerPosition> rows = page.rows(books.ledger.desk(), Map.of());
            if (rows.isEmpty()) {
                return all;
            }
            assertThat(rows).hasSizeLessThanOrEqualTo(limit);
            rows.forEach(row -> all.add(row.account() + ":" + row.figures().name()));
            after = rows.get(rows.size() - 1).key();
        }
    }

    private Optional<String> unpaid() {
        return books.ledger.positions().unpaid("C", books.ledger.desk().ends().resolution("C"));
    }

    private Optional<String> otherSymbol(long fillsCountSinceMicros) {
        return books.ledger
                .positions()
                .symbolUse(books.ledger.desk(), books.ledger.desk().contract("C"), fillsCountSinceMicros)
                .otherThan(new Listing("alder", "OTHER", Outcome.YES));
    }
}
