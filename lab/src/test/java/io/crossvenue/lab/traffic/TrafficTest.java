package io.crossvenue.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.venue.market.FairPrices;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final long SECOND = 1_000_000;

    private static List<PlannedOrder> orders(String text) {
        Traffic traffic = new Traffic(scenario(text), 0, "");
        return Stream.generate(traffic::next).takeWhile(Objects::nonNull).toList();
    }

    private static Scenario scenario(String text) {
        return ScenarioFile.parse(text, "test", List.of("warmupSec=5", "durationSec=25"));
    }

    private static double share(List<PlannedOrder> orders, Predicate<PlannedOrder> test) {
        return (double) orders.stream().filter(test).count() / orders.size();
    }

    @Test
    void thePeakHasTheRatesAndSharesThatItsFileGives() {
        List<PlannedOrder> orders = orders("");

        assertThat(orders).isSortedAccordingTo(Comparator.comparingLong(PlannedOrder::dueMicros));
        assertThat(orders.size()).isCloseTo(30 * 667, withinPercentage(3));
        assertThat(orders).allMatch(order -> order.timed() == (order.dueMicros() >= 5 * SECOND));
        assertThat(share(orders, order -> order.terms().immediate())).isCloseTo(0.7, within(0.02));
        assertThat(share(orders, order -> order.terms().size() <= 300_00)).isCloseTo(0.5, within(0.02));
        assertThat(share(orders, order -> order.terms().size() > 12_000_00)).isCloseTo(0.01, within(0.004));
        assertThat(share(orders, order -> order.cancelAtMicros() != 0)).isCloseTo(0.3 * 0.3, within(0.01));
        assertThat(share(orders, PlannedOrder::repeated)).isCloseTo(0.01, within(0.004));
        assertThat(share(orders, order -> order.contract().equals("C0"))).isCloseTo(0.1165, within(0.01));
    }

    @Test
    void aRampClimbsEvenlyFromNothingToTheFullRate() {
        List<PlannedOrder> orders = orders("orders: {perSec: 4000, rampSec: 4}");

        for (int second = 0; second < 6; second++) {
            long from = second * SECOND;
            assertThat(orders.stream()
                            .filter(order -> order.dueMicros() >= from && order.dueMicros() < from + SECOND)
                            .count())
                    .isCloseTo(Math.min(4000, 500 + 1000L * second), within(200L));
        }
    }

    @Test
    void onlyImmediateOrdersAreGivenATimeToWork() {
        assertThat(orders("orders: {workForMs: 300}"))
                .isNotEmpty()
                .allSatisfy(order -> assertThat(order.terms().options().workForMillis())
                        .isEqualTo(order.terms().immediate() ? 300 : -1));
    }

    @Test
    void aSeedGivesTheSameOrdersWhateverTheFaults() {
        assertThat(orders("faults: {lostAck: 1}")).isEqualTo(orders("")).isNotEqualTo(orders("seed: 2"));
    }

    @Test
    void aBurstThatNamesATraderIsAllTheirs() {
        List<PlannedOrder> orders = orders(
                "events: [{atSec: 1, do: burst, trader: T5, contract: C7, orders: 50, withinMs: 100, side: sell}]");

        assertThat(orders).filteredOn(PlannedOrder::burst).hasSize(50).allMatch(order -> order.trader() == 5);
    }

    @Test
    void aBurstAddsOrdersFromDifferentTradersAndChangesNoOther() {
        List<PlannedOrder> orders = orders(
                "events: [{atSec: 1, do: burst, contract: C7, orders: 500, withinMs: 100, side: sell, iocShare: 1}]");
        List<PlannedOrder> burst = orders.stream().filter(PlannedOrder::burst).toList();

        assertThat(burst).hasSize(500).allSatisfy(order -> {
            assertThat(order.dueMicros()).isBetween(6 * SECOND, 6 * SECOND + 100_000);
            assertThat(order.contract()).isEqualTo("C7");
            assertThat(order.terms().side()).isEqualTo(Side.SELL);
            assertThat(order.terms().immediate()).isTrue();
        });
        assertThat(burst.stream().map(PlannedOrder::trader)).doesNotHaveDuplicates();
        assertThat(orders.stream().filter(order -> !order.burst()).map(PlannedOrder::terms))
                .isEqualTo(orders("").stream().map(PlannedOrder::terms).toList());
    }

    @Test
    void theRateCanStartFromNothingAndStop() {
        List<PlannedOrder> orders = orders("""
                orders: {perSec: 0}
                events: [{atSec: 5, do: rate, perSec: 1000}, {atSec: 10, do: rate, perSec: 0}]
                """);

        assertThat(orders.size()).isCloseTo(5000, withinPercentage(5));
        assertThat(orders).allMatch(order -> order.dueMicros() >= 10 * SECOND && order.dueMicros() < 15 * SECOND);
    }

    @Test
    void aLimitIsTheFairPricePlusHalfTheSpreadACentAndItsReachAndFollowsAJump() {
        String text = """
                contracts: 1
                market: {movesPerSec: 0, spread: "0.02"}
                orders: {perSec: 10, iocShare: 1, iocReach: ["0.01", "0.01"]}
                events: [{atSec: 10, do: jump, contracts: 1, by: "-0.02"}]
                """;
        int fair = new FairPrices(1, 1, 6, scenario(text).market()).price(0);

        assertThat(orders(text)).isNotEmpty().allSatisfy(order -> {
            Terms terms = order.terms();
            int jump = order.dueMicros() >= 15 * SECOND ? -200 : 0;
            assertThat(terms.limit()).isEqualTo(fair + jump + terms.side().cost(300));
        });
    }
}
