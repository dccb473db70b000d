package io.crossvenue.core.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TradeListTest {
    @Test
    void listsThatShareAPastNeverSeeEachOthersItems() {
        Random random = new Random(1);
        List<List<Fill>> quick = new ArrayList<>(List.of(List.of()));
        List<List<Fill>> plain = new ArrayList<>(List.of(List.of()));
        for (int n = 0; n < 2_000; n++) {
            int from = Math.max(0, n - (random.nextInt(10) == 0 ? random.nextInt(4) : 0));
            Fill fill = new Fill("A-1", "e" + n, "A", 5_000, 1_00, 0, 0, 0);
            quick.add(TradeList.plus(quick.get(from), fill));
            plain.add(new ArrayList<>(plain.get(from)));
            plain.get(n + 1).add(fill);

            int any = random.nextInt(n + 2);
            String id = "e" + Math.max(0, any + random.nextInt(-5, 5));
            assertThat(quick.get(any)).isEqualTo(plain.get(any));
            assertThat(TradeList.sizeChange(quick.get(any)))
                    .isEqualTo(Sizes.of(plain.get(any).size()));
            assertThat(TradeList.find(quick.get(any), "A-1", id)).isEqualTo(TradeList.find(plain.get(any), "A-1", id));
        }
    }
}
