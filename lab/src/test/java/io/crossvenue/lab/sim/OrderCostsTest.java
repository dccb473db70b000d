package io.crossvenue.lab.sim;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the work that an order causes to a budget. It times nothing, so every machine gets the same result.
 *
 * <p>Lower a budget when a gain lands, to about 6% above the count, or 15% for plans. That covers other draws of the simulated
 * network and disks. Another scenario seed makes another market, and needs budgets of its own. See journal/counted-costs.md.
 */
@Tag("slow")
class OrderCostsTest {
    private static final List<Budget> BUDGETS = List.of(
            // For each order: what is counted, the most in desk-peak, and the most in hot-shard's rush.
            new Budget("plans", OrderCosts::plans, 3.50, 2.45),
            new Budget("children", OrderCosts::children, 2.17, 1.90),
            new Budget("venue messages", OrderCosts::venueMessages, 2.80, 2.35),
            new Budget("commands", OrderCosts::commands, 8.45, 6.20),
            new Budget("KB allocated", OrderCosts::kilobytes, 400, 235));

    /** Each run's last event slows the feeds, which would otherwise cost most of the time while resting orders run out. */
    private static final List<String> DESK_PEAK = List.of("seed=1", "warmupSec=0", "durationSec=15", """
            events=[{atSec: 7, do: burst, contract: C0, orders: 500, withinMs: 1000, side: buy},
                    {atSec: 14.9, do: rate, updatesPerSec: 1000}]""");

    private static final List<String> RUSH =
            List.of("seed=1", "warmupSec=0", "orders.rampSec=null", "durationSec=6", """
            events=[{atSec: 1, do: jump, contracts: 1, by: "0.06"},
                    {atSec: 1, do: burst, contract: C0, orders: 10000, withinMs: 5000, side: buy, iocShare: 1},
                    {atSec: 5.9, do: rate, updatesPerSec: 1000}]""");

    private record Budget(String name, ToDoubleFunction<OrderCosts> count, double atPeak, double inRush) {}

    @Test
    void anOrderCostsNoMoreThanItsBudget(@TempDir Path folder) throws IOException, InterruptedException {
        try (OrderCosts.Run peakRun = new OrderCosts.Run("desk-peak", DESK_PEAK, folder);
                OrderCosts.Run rushRun = new OrderCosts.Run("hot-shard", RUSH, folder)) {
            OrderCosts peak = peakRun.await();
            OrderCosts rush = rushRun.await();

            SoftAssertions.assertSoftly(softly -> BUDGETS.forEach(budget -> {
                check(softly, "desk-peak", budget.name, budget.count.applyAsDouble(peak), budget.atPeak);
                check(softly, "hot-shard", budget.name, budget.count.applyAsDouble(rush), budget.inRush);
            }));
        }
    }

    private static void check(SoftAssertions softly, String scenario, String name, double count, double most) {
        System.out.printf(Locale.ROOT, "%-10s %-15s %8.3f for each order, of %6.2f%n", scenario, name, count, most);
        softly.assertThat(count)
                .as("%s for each order in %s", name, scenario)
                .isPositive()
                .isLessThanOrEqualTo(most);
    }
}
