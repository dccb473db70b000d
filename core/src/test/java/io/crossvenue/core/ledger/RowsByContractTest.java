package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowsByContractTest {
    @Test
    void itKeepsTheRowsAndTheOrderOfALinkedMap() {
        Random random = new Random(1);
        Map<String, Integer> plain = new LinkedHashMap<>();
        RowsByContract<Integer> rows = new RowsByContract<>();
        for (int step = 0; step < 3_000; step++) {
            String contract = "C" + random.nextInt(30);
            if (random.nextBoolean()) {
                plain.put(contract, step);
                rows.put(contract, step);
            } else {
                plain.remove(contract);
                rows.remove(contract);
            }
            RowsByContract<Integer> copy = new RowsByContract<>();
            copy.copyFrom(rows);
            boolean keepsTheCopy = random.nextBoolean();
            RowsByContract<Integer> other = keepsTheCopy ? rows : copy;
            rows = keepsTheCopy ? copy : rows;
            other.put("C" + random.nextInt(30), -1);
            other.remove("C" + random.nextInt(30));

            assertThat(rows.all()).isEqualTo(List.copyOf(plain.values()));
            assertThat(rows.get(contract)).isEqualTo(plain.get(contract));
        }
    }
}
