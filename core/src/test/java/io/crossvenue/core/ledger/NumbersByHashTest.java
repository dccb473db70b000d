package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class NumbersByHashTest {
    private static final int HASHES = 20;

    @Test
    void itAgreesWithAPlainSet() {
        Random random = new Random(1);
        NumbersByHash index = new NumbersByHash();
        Set<Long> plain = new TreeSet<>();
        for (int step = 0; step < 5_000; step++) {
            long number = random.nextLong(1, 101);
            long hash = number % HASHES;
            if (plain.add(number)) {
                index.add(hash, number);
            } else {
                plain.remove(number);
                index.remove(hash, number);
            }
            index = step % 100 == 0 ? new NumbersByHash(index) : index;

            List<Long> found = new ArrayList<>();
            index.forEach(hash, found::add);
            assertThat(found.stream().sorted().toList())
                    .isEqualTo(
                            plain.stream().filter(each -> each % HASHES == hash).toList());
        }
    }
}
