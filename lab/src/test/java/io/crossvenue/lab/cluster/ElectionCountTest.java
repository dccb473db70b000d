package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ElectionCountTest {
    @Test
    void eachNewLeaderCountsOnceHoweverFarTheTermRose() {
        ElectionCount count = new ElectionCount(Map.of(0, 7L, 1, 7L));

        """
        INFO  [shard-0] Elections: Shard 0: router 0 leads in term 7
        INFO  [shard-0] Leadership: Shard 0: no longer leading in term 8, because it was told to stop
        INFO  [shard-0] Elections: Shard 0: router 1 leads in term 9
        INFO  [shard-0] Elections: Shard 0: router 1 leads in term 9
        INFO  [shard-1] Elections: Shard 1: router 1 leads in term 9
        INFO  [shard-0] Elections: Shard 0: router 2 leads in term 32217000
        """.lines().forEach(count::read);

        assertThat(count.total()).isEqualTo(3);
    }
}
