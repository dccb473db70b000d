package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortsTest {

    @Test
    void noPortIsOneThatAnOutgoingConnectionCouldTakeFirst() throws IOException {
        for (int hint = 0; hint < 400; hint += 25) {
            try (Ports ports = new Ports(hint)) {
                assertThat(ports.take().port()).isLessThan(16_384);
            }
        }
    }
}
