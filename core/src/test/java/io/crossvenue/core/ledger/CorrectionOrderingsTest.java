package io.crossvenue.core.ledger;

import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.PENDING;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever an operator gave a child, and in whatever order its venue is heard, the venue's size and money stand. */
@Tag("slow")
class CorrectionOrderingsTest {
    private static final String CHILD = "X001-1";
    private static final Execution FIRST = venues(1, 4_000, 30, 510_001);
    private static final Execution SECOND = venues(2, 5_000, 20, 350_000);

    private enum Fate {
        STANDS,
        BUSTED,
        REPRICED
    }

    private record Totals(long size, long value, long feesMicros) {
        static final Totals NONE = new Totals(0, 0, 0);

        static Totals of(Order order) {
            Totals totals = NONE;
            for (Fill fill : order.netFills()) {
                totals = totals.plus(fill.price(), fill.size(), fill.feeMicros());
            }
            return totals;
        }

        Totals plus(int price, long more, long feeMicros) {
            return new Totals(size + more, value + Sizes.valueMicros(price, more), feesMicros + feeMicros);
        }
    }

    /** All that a venue says of a child, and what then stands by its record. */
    private record Story(List<Command.Report> reports, Totals truth) {
        static Story of(List<Execution> fills, List<Fate> fates) {
            long filled = fills.stream().mapToLong(Execution::size).sum();
            List<Command.Report> reports = new ArrayList<>(List.of(says(CANCELLED, Sizes.whole(filled))));
            reports.add(says(CANCELLED, Sizes.whole(filled), fills.toArray(Execution[]::new)));
            Totals truth = Totals.NONE;
            long cumulative = 0;
            for (int i = 0; i < fills.size(); i++) {
                Execution fill = fills.get(i);
                cumulative += fill.size();
                reports.add(says(WORKING, Sizes.whole(cumulative), fill));
                Execution last = fates.get(i) == Fate.STANDS ? fill : restated(fill, fates.get(i));
                if (fates.get(i) != Fate.STANDS) {
                    reports.add(says(PENDING, Sizes.whole(filled), last));
                }
                truth = fates.get(i) == Fate.BUSTED ? truth : truth.plus(last.price(), last.size(), last.feeMicros());
            }
            return new Story(reports, truth);
        }
    }

    static Stream<List<Execution>> operators() {
        return Stream.of(
                List.of(),
                List.of(given("e1", FIRST)),
                List.of(given("e2", SECOND)),
                List.of(given("mine", FIRST)),
                List.of(given("b", SECOND), given("a", FIRST)),
                List.of(given("e2", FIRST), given("e1", SECOND)),
                List.of(new Execution("average", 4_400, 50_00, 860_001)),
                List.of(new Execution("few", 4_500, 10_00, 180_000)),
                List.of(new Execution("many", 4_000, 70_00, 1_200_000)),
                List.of(new Execution("e1", 4_100, 45_00, 770_000), new Execution("more", 5_000, 7_00, 130_000)));
    }

    @Test
    void aBustOfTheFillThatTheOperatorLeftOutLeavesTheirs() {
        Ledger ledger = settled(List.of(given("e1", FIRST)));

        hear(ledger, List.of(says(CANCELLED, 50, restated(SECOND, Fate.BUSTED))));

        assertThat(Totals.of(order(ledger))).isEqualTo(new Totals(30_00, 12_000_000, 510_001));
    }

    @ParameterizedTest
    @MethodSource("operators")
    void everyOrderingEndsWithTheVenuesSizeAndMoney(List<Execution> given) {
        Ledger settled = settled(given);
        for (Story story : stories()) {
            eachOrdering(story.reports(), 0, reports -> check(settled, reports, story.truth()));
        }
    }

    @Test
    void soDoLongerStoriesWithRepeatsAndAFillThatWasHeardInTime() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            List<Execution> fills = new ArrayList<>();
            List<Execution> given = new ArrayList<>();
            List<Fate> fates = new ArrayList<>();
            for (int n = 1; n <= 5; n++) {
                fills.add(venues(n, 4_000 + 100 * random.nextInt(3), 1 + random.nextInt(9), random.nextInt(50_000)));
                fates.add(Fate.values()[random.nextInt(3)]);
                if (n > 1 && random.nextBoolean()) {
                    String id = (random.nextBoolean() ? "e" : "mine") + n;
                    given.add(new Execution(
                            id, 4_000 + 100 * random.nextInt(3), Sizes.of(1 + random.nextInt(15)), 60_000));
                }
            }
            Story story = Story.of(fills, fates);
            List<Command.Report> reports = new ArrayList<>(story.reports());
            reports.addAll(story.reports().subList(0, random.nextInt(reports.size())));
            Collections.shuffle(reports, random);
            Execution inTime = fills.get(0);

            check(settled(given, says(WORKING, Sizes.whole(inTime.size()), inTime)), reports, story.truth());
        }
    }

    @Test
    void anOperatorWhoWasRightCausesNoCorrection() {
        for (List<Execution> given : List.of(
                List.of(given("b", SECOND), given("a", FIRST)), List.of(given("e1", FIRST), given("e2", SECOND)))) {
            Story story = Story.of(List.of(FIRST, SECOND), List.of(Fate.STANDS, Fate.STANDS));
            eachOrdering(story.reports(), 0, reports -> {
                Ledger ledger = settled(given);
                hear(ledger, reports);
                assertThat(order(ledger).corrections()).isEmpty();
            });
        }
    }

    @Test
    void theVenueIsAskedUntilItHasPricedAllThatTheOperatorGave() {
        Ledger ledger = settled(List.of(new Execution("mine", 4_500, 50_00, 0)));

        hear(ledger, List.of(says(CANCELLED, 50)));
        assertThat(ledger.followUps().strays()).containsKey(CHILD);
        hear(ledger, List.of(says(CANCELLED, 50, FIRST, SECOND)));
        assertThat(ledger.followUps().strays()).isEmpty();
    }

    /** The checksum was taken with release 0.2.0. */
    @Test
    void theEntriesOfAnEarlierReleaseReplayAsTheyDid() {
        CRC32 checksum = new CRC32();
        operators().map(CorrectionOrderingsTest::settled).forEach(settled -> {
            for (Story story : stories()) {
                eachOrdering(story.reports(), 0, reports -> {
                    Ledger ledger = settled.copy(order -> {});
                    reports.forEach(report -> ledger.apply(new CorrectionCommand.Correct(report, null, 0, false), 30));
                    String result = order(ledger).corrections().stream()
                                    .map(each -> each.id()
                                            + each.describe()
                                            + each.trade().venueAtMicros())
                                    .toList()
                            + " " + order(ledger).version() + " "
                            + order(ledger).stop() + ledger.followUps().strays().keySet();
                    checksum.update(result.getBytes(StandardCharsets.UTF_8));
                });
            }
        });
        assertThat(checksum.getValue()).isEqualTo(612820813L);
    }

    @Test
    void aBustThatAnEarlierReleaseBookedStaysBooked() {
        Ledger ledger = settled(List.of(given("mine", FIRST)));
        ledger.apply(
                new CorrectionCommand.Correct(says(PENDING, 30, restated(FIRST, Fate.BUSTED)), null, 0, false), 30);

        hear(ledger, List.of(says(CANCELLED, 30, FIRST)));

        assertThat(Totals.of(order(ledger))).isEqualTo(Totals.NONE);
    }

    private static void check(Ledger settled, List<Command.Report> reports, Totals truth) {
        Ledger ledger = settled.copy(order -> {});
        hear(ledger, reports);
        Order order = order(ledger);
        assertThat(Totals.of(order)).as("%s after %s", order.fills(), reports).isEqualTo(truth);
        assertThat(order.netFilled()).isEqualTo(truth.size());
        assertThat(order.fills()).isEqualTo(order(settled).fills());
        assertThat(ledger.quarantine("A")).isEmpty();
        hear(ledger, reports);
        assertThat(order(ledger)).isSameAs(order);
    }

    private static List<Story> stories() {
        List<Story> stories = new ArrayList<>();
        for (Fate first : Fate.values()) {
            for (Fate second : Fate.values()) {
                stories.add(Story.of(List.of(FIRST, SECOND), List.of(first, second)));
            }
        }
        return stories;
    }

    private static <T> void eachOrdering(List<T> items, int from, Consumer<List<T>> visit) {
        if (from == items.size()) {
            visit.accept(items);
        }
        for (int i = from; i < items.size(); i++) {
            Collections.swap(items, from, i);
            eachOrdering(items, from + 1, visit);
            Collections.swap(items, from, i);
        }
    }

    private static Ledger settled(List<Execution> given, Command.Report... before) {
        Ledger ledger = LedgerTest.withOneOrder();
        ledger.apply(LedgerTest.route(5_000, 100), 0);
        Stream.of(before).forEach(report -> ledger.apply(report, 10));
        ledger.apply(
                new CorrectionCommand.SettleByHand(new OrderEdit.Settle(1, CHILD, given, "ops", "by phone"), false),
                20);
        return ledger;
    }

    private static void hear(Ledger ledger, List<Command.Report> reports) {
        reports.forEach(report -> ledger.apply(new CorrectionCommand.Correct(report, null, 0), 30));
    }

    private static Order order(Ledger ledger) {
        return ledger.orders().byNumber(1);
    }

    private static Command.Report says(ChildState state, long filled, Execution... executions) {
        return new Command.Report(1, CHILD, state, Sizes.of(filled), List.of(executions), 0, "");
    }

    private static Execution venues(int number, int price, long size, long feeMicros) {
        return new Execution("e" + number, price, Sizes.of(size), feeMicros, number, LiquidityFlag.MAKER, null);
    }

    private static Execution given(String execId, Execution fill) {
        return new Execution(execId, fill.price(), fill.size(), fill.feeMicros());
    }

    private static Execution restated(Execution fill, Fate fate) {
        int cheaper = fate == Fate.BUSTED ? 0 : 100;
        return new Execution(
                fill.execId(),
                fill.price() - cheaper,
                fill.size(),
                fill.feeMicros() - cheaper,
                fill.venueAtMicros(),
                fill.liquidity(),
                new Restatement("c" + fill.execId(), fate == Fate.BUSTED, 9));
    }
}
