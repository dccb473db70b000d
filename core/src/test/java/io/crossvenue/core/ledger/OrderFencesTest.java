package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderFencesTest {
    private static final long MINUTE = 60_000_000;

    private final OrderFences fences = new OrderFences(List.of());

    @Test
    void aFullTableRefusesUntilItsFencesHaveLapsed() {
        for (int i = 0; i < OrderFences.FENCES_MAX; i++) {
            assertThat(fences.set(fence("old" + i, 2 * MINUTE), 0)).isZero();
        }
        OrderFences.Fence next = fence("new", 5 * MINUTE);

        assertThatThrownBy(() -> fences.set(next, 3 * MINUTE - 1)).isInstanceOf(Refusal.class);
        assertThat(fences.all()).hasSize(OrderFences.FENCES_MAX);
        assertThat(fences.set(next, 3 * MINUTE)).isEqualTo(2 * MINUTE + 1);
        assertThat(fences.all()).containsExactly(next);
    }

    @Test
    void aFenceNeverMovesBack() {
        fences.set(fence("a", 3 * MINUTE), 0);
        fences.set(fence("a", 2 * MINUTE), 0);

        assertThat(fences.all()).containsExactly(fence("a", 3 * MINUTE));
    }

    private static OrderFences.Fence fence(String id, long staleAtMicros) {
        return new OrderFences.Fence(new OrderKey("T", "C", id), staleAtMicros);
    }
}
