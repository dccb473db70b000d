package io.crossvenue.router.clock;

import static io.crossvenue.router.clock.ClusterClock.READ_EVERY_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouterContactTest {
    private static final List<Integer> OTHERS = List.of(1, 2);

    private long nowNs;
    private final RouterContact contact = new RouterContact(() -> nowNs);

    @ParameterizedTest
    @ValueSource(strings = {"a closed link", "a silent router", "a pause of this process"})
    void theTimeStartsAgainAfterAnyBreak(String trouble) {
        hear(OTHERS, 51);
        assertThat(contact.unbrokenForNs()).isEqualTo(50 * READ_EVERY_NS);

        switch (trouble) {
            case "a closed link" -> contact.lost(2);
            case "a silent router" -> hear(List.of(1), 5);
            default -> nowNs += 5 * READ_EVERY_NS;
        }
        assertThat(contact.unbrokenForNs()).isZero();

        hear(OTHERS, 3);
        assertThat(contact.unbrokenForNs()).isEqualTo(2 * READ_EVERY_NS);
    }

    private void hear(List<Integer> routers, int rounds) {
        for (int round = 0; round < rounds; round++) {
            nowNs += READ_EVERY_NS;
            routers.forEach(router -> contact.answered(router, nowNs));
            contact.check(OTHERS);
        }
    }
}
