package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortedRowsTest {
    @Test
    void everyVersionAnswersAsAPlainMapDoesAndKnowsHowItDiffersFromAnyOther() {
        Random random = new Random(1);
        List<SortedRows<Integer>> versions = new ArrayList<>(List.of(new SortedRows<>()));
        List<TreeMap<String, Integer>> plain = new ArrayList<>(List.of(new TreeMap<>()));
        for (int round = 0; round < 300; round++) {
            int from = Math.max(0, versions.size() - 1 - random.nextInt(3));
            Map<String, Integer> edits = edits(random);
            SortedRows<Integer> rows = versions.get(from).with(edits);
            TreeMap<String, Integer> expected = new TreeMap<>(plain.get(from));
            edits.forEach((name, row) -> expected.compute(name, (same, old) -> row));
            int other = random.nextBoolean() ? from : random.nextInt(versions.size());
            Set<String> differing = new TreeSet<>(expected.keySet());
            differing.addAll(plain.get(other).keySet());
            differing.removeIf(
                    name -> Objects.equals(expected.get(name), plain.get(other).get(name)));
            String prefix = "n" + random.nextInt(40);

            assertThat(List.copyOf(rows.values())).isEqualTo(List.copyOf(expected.values()));
            assertThat(rows.size()).isEqualTo(expected.size());
            edits.keySet().forEach(name -> assertThat(rows.get(name)).isEqualTo(expected.get(name)));
            assertThat(rows.differences(versions.get(other))).isEqualTo(List.copyOf(differing));
            assertThat(rows.startingWith(prefix))
                    .isEqualTo(List.copyOf(expected.subMap(prefix, prefix + "~").values()));
            versions.add(rows);
            plain.add(expected);
        }
    }

    /** Runs of neighbours, so that whole blocks come and go. */
    private static Map<String, Integer> edits(Random random) {
        Map<String, Integer> edits = new HashMap<>();
        int first = random.nextInt(3_000);
        int step = 1 + random.nextInt(2) * random.nextInt(50);
        boolean removing = random.nextInt(3) == 0;
        for (int n = random.nextInt(random.nextBoolean() ? 3 : 900); n >= 0; n--) {
            edits.put("n" + (first + n * step) % 3_000, removing ? null : (Integer) random.nextInt(3));
        }
        return edits;
    }
}
