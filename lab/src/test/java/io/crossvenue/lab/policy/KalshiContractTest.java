package io.crossvenue.lab.policy;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.testkit.AdapterContract;
import io.crossvenue.testkit.TestVenue;
import io.crossvenue.venuekalshi.KalshiAdapter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** The Kalshi adapter keeps the contract against a simulated venue that speaks its protocol. */
@Tag("slow")
class KalshiContractTest extends AdapterContract {
    @TempDir
    Path folder;

    @Override
    protected VenueAdapter newAdapter() {
        return new KalshiAdapter();
    }

    @Override
    protected TestVenue startVenue() {
        return new ContractVenue(folder.resolve("alder.jsonl"), Map.of("protocol", "kalshi"));
    }

    /** The adapter gives up on an answer after 5 s. */
    @Override
    protected Duration retryWatch() {
        return Duration.ofSeconds(6);
    }
}
