package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionsTest {
    @Test
    void tradersCannotUseUpTheOpenFiles() {
        assertThat(Connections.within(20_000, 1)).isEqualTo(new Connections(14_000, 3_500));
        assertThat(Connections.within(262_144, 16)).isEqualTo(Connections.FULL);
        assertThat(Connections.within(Long.MAX_VALUE, 1)).isEqualTo(Connections.FULL);
    }

    @Test
    void underALowLimitTheShardsComeFirst() {
        assertThat(Connections.within(1_024, 1)).isEqualTo(new Connections(563, 140));
        assertThat(Connections.within(1_024, 4)).isEqualTo(new Connections(332, 83));
    }
}
