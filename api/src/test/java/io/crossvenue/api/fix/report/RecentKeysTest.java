package io.crossvenue.api.fix.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderKey;
import org.junit.jupiter.api.Test;

class RecentKeysTest {
    @Test
    void itHasTheLatestKeysWholeAndForgetsOlderOnes() {
        RecentKeys keys = new RecentKeys();
        for (int newest = 0; newest < 300; newest++) {
            keys.add(key(newest));
            for (int n = 0; n < 320; n++) {
                int age = newest - n;
                if (age < RecentKeys.KEPT || age >= 2 * RecentKeys.KEPT) {
                    assertThat(keys.contains(key(n))).isEqualTo(age >= 0 && age < RecentKeys.KEPT);
                }
            }
            assertThat(keys.contains(new OrderKey("nn", "C", "é" + newest))).isFalse();
        }
    }

    private static OrderKey key(int n) {
        return new OrderKey("ann", "C", "é" + n);
    }
}
