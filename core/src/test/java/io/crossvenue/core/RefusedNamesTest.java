package io.crossvenue.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.session.RefusedNames;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedNamesTest {
    private static final OrderRef ORDER = new OrderRef.ById("K1");

    private final RefusedNames names = new RefusedNames(List.of());

    @Test
    void aTraderPushesOutOnlyItsOwnOldestNames() {
        refuse("ann", 1);
        refuse("bob", RefusedNames.PER_TRADER_MAX + 1);

        assertThat(names.get(key("ann", 0)).order()).isEqualTo(ORDER);
        assertThat(names.get(key("bob", 0))).isNull();
        assertThat(names.get(key("bob", 1)).order()).isEqualTo(ORDER);
    }

    @Test
    void allTradersTogetherHaveABoundAndASnapshotKeepsTheOrder() {
        IntStream.range(0, 25).forEach(trader -> refuse("t" + trader, RefusedNames.PER_TRADER_MAX));

        assertThat(names.all()).hasSize(20_000).startsWith(new RefusedNames.Name(key("t5", 0), ORDER));
        assertThat(new RefusedNames(names.all()).all()).isEqualTo(names.all());
    }

    private void refuse(String trader, int count) {
        IntStream.range(0, count).forEach(n -> names.add(new RefusedNames.Name(key(trader, n), ORDER)));
    }

    private static OrderKey key(String trader, int n) {
        return new OrderKey(trader, "RAIN", "g" + n);
    }
}
