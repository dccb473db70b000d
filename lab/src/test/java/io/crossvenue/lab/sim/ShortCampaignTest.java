package io.crossvenue.lab.sim;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A few seeds for every run of the tests. {@link CampaignTest} plays hundreds of others. */
class ShortCampaignTest {
    @Test
    void everyPromiseHoldsUnderTenSeedsFaults(@TempDir Path folder) throws InterruptedException {
        Campaigns.passes(folder, 1_001, 1_010);
    }
}
