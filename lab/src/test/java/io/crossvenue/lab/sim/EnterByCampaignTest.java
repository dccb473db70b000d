package io.crossvenue.lab.sim;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class EnterByCampaignTest {
    @TempDir
    private Path folder;

    /**
     * This is not one of a seed's draws, because it turns away the orders that would otherwise wait out an outage. Each time
     * gets 30 seeds, and those that speak Kalshi's protocol or draw a special case come on top.
     */
    @ParameterizedTest
    @CsvSource({"5, 1", "50, 31", "500, 61", "10000, 91"})
    void everyPromiseHoldsWhenOrdersHaveATimeToEnterBy(int withinMs, long firstSeed) throws InterruptedException {
        Campaigns.passes(
                folder,
                firstSeed,
                Campaigns.lastSeed(
                        firstSeed, 30, seed -> !Hardships.speaksKalshi(seed) && !Campaigns.drawsASpecialCase(seed)),
                "orders.enterWithinMs=" + withinMs);
    }
}
