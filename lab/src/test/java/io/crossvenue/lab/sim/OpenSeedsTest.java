package io.crossvenue.lab.sim;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.lab.policy.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Campaign seeds that have shown a bug. A change of timing can make one pass by another course, so each needs a scripted test too. */
@Tag("slow")
class OpenSeedsTest {
    @TempDir
    private Path folder;

    @Test
    void correctionsAreBookedInTimeBesideManySettlements() throws InterruptedException {
        assertPasses(11_009_365);
    }

    @Test
    void sizeInFrontOfAColleagueIsNotKeptFromLaterOrders() throws InterruptedException {
        assertPasses(11_008_460);
    }

    private void assertPasses(long seed) throws InterruptedException {
        List<Object> violations = new ArrayList<>();
        new Campaign(
                        Runs.campaign(),
                        Policy.STANDARD,
                        (unused, verdict) -> violations.addAll(verdict.report().violations()))
                .run(seed, seed, 1, folder);

        assertSoftly(softly -> softly.assertThat(violations).isEmpty());
    }
}
