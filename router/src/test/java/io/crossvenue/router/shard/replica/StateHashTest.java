package io.crossvenue.router.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StateHashTest {
    @Test
    void aListsHashDependsOnItsRowsAndTheirOrderAlone() {
        Random random = new Random(1);
        StateHash.Rows running = new StateHash.Rows();
        Map<Long, List<String>> byHash = new HashMap<>();
        List<String> rows = new ArrayList<>();
        for (int step = 0; step < 2_000; step++) {
            if (!rows.isEmpty() && random.nextBoolean()) {
                rows.remove(random.nextInt(rows.size()));
            }
            if (random.nextBoolean()) {
                rows.add(random.nextInt(rows.size() + 1), "row " + random.nextInt(5));
            }
            List<String> now = List.copyOf(rows);

            long hash = running.update(now);

            assertThat(hash).isEqualTo(new StateHash.Rows().update(now));
            assertThat(byHash.computeIfAbsent(hash, first -> now)).isEqualTo(now);
        }
    }
}
