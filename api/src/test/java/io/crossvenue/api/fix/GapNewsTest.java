package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GapNewsTest {
    @Test
    void aTraderIsToldThatReportsAreMissing() {
        Bench bench = new Bench();
        RawTrader alice = bench.logOn("alice");

        bench.cluster.tellOfGap();
        bench.settle();

        assertThat(alice.take()).anyMatch(message -> "B".equals(message.get(35)) && "gap".equals(message.get(148)));
    }
}
