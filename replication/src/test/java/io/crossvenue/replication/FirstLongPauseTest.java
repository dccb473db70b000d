package io.crossvenue.replication;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@Tag("slow")
class FirstLongPauseTest {
    @Test
    @ExpectedToFail(
            value = "followers cannot tell a collection from a stopped process",
            withExceptions = MultipleFailuresError.class)
    void aCalmLeadersFirstLongCollectionCausesNoElection() {
        Cluster cluster = Cluster.running(3).settled();
        int leader = cluster.leader();

        cluster.host(leader).pauseFor(Duration.ofMillis(120));
        cluster.world.runFor(Duration.ofSeconds(1));

        int after = cluster.leader();
        assertSoftly(promise -> promise.assertThat(after).isEqualTo(leader));
    }
}
