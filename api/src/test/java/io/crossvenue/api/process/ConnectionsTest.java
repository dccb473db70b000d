package io.crossvenue.api.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionsTest {
    @Test
    void tradersCannotUseUpTheOpenFiles() {
        assertThat(Connections.within(20_000)).isEqualTo(new Connections(14_000, 3_500));
        assertThat(Connections.within(262_144)).isEqualTo(Connections.FULL);
        assertThat(Connections.within(Long.MAX_VALUE)).isEqualTo(Connections.FULL);
    }
}
