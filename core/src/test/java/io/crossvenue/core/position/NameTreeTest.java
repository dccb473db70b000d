package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameTreeTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 40, 5_000})
    void itAgreesWithASortedMapAndNoEditChangesAnEarlierVersion(int names) {
        Random random = new Random(names);
        NameTree<Integer> tree = NameTree.empty();
        TreeMap<String, Integer> referee = new TreeMap<>();
        for (int round = 0; round < 12; round++) {
            NameTree<Integer> earlier = tree;
            List<Map.Entry<String, Integer>> was = earlier.after("", "").toList();
            double removedShare = List.of(0.1, 0.5, 1.0).get(round % 3);
            for (int edit = 0; edit < 3 * names; edit++) {
                String name = "n" + random.nextInt(names);
                Integer value = random.nextDouble() < removedShare ? null : edit;
                tree = tree.with(name, value);
                referee.compute(name, (same, old) -> value);
            }
            for (int look = 0; look < 50; look++) {
                String name = "n" + random.nextInt(names);
                assertThat(tree.get(name)).isEqualTo(referee.get(name));
                assertThat(tree.after(name, "").toList())
                        .isEqualTo(List.copyOf(referee.tailMap(name, false).entrySet()));
            }
            assertThat(tree.after("", "n2").toList())
                    .isEqualTo(
                            List.copyOf(referee.subMap("n2", false, "n3", false).entrySet()));
            assertThat(earlier.after("", "").toList()).isEqualTo(was);
            NameTree<Integer> built = NameTree.of(List.copyOf(referee.keySet()), List.copyOf(referee.values()));
            assertThat(built).isEqualTo(tree);
            tree = round % 2 == 0 ? built : tree;
        }
    }
}
