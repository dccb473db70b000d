package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapNewsTest {
    @Test
    void aTraderIsToldThatReportsAreMissing() {
        Bench bench = new Bench();
        RawTrader alice = bench.logOn("alice");

        bench.cluster.tellOfGap();
        bench.settle();

        assertThat(alice.take()).anyMatch(message -> "B".equals(message.get(35)) && "gap".equals(message.get(148)));
    }

    @ParameterizedTest
    @CsvSource({"9,'',1", "9,789=7|,1", "9,789=1|,0", "1,'',0", "1,141=Y|,0"})
    void soIsAnEngineThatGoesOnWithASessionThatHasNoCheckpoint(long sequence, String fields, int gaps) {
        Bench bench = new Bench();
        RawTrader first = logOn(bench, sequence, fields);
        assertThat(first.heard(148)).filteredOn("148=gap"::equals).hasSize(gaps);
        first.hangUp();

        assertThat(logOn(bench, first.nextOut, "").heard(148)).doesNotContain("148=gap");
    }

    @Test
    void afterARestoreSoIsOneThatResetsUntilItHasReadThat() {
        Bench bench = new Bench();
        bench.cluster.restored = true;
        RawTrader hasty = bench.logOn("alice");
        assertThat(hasty.heard(148)).contains("148=gap");
        hasty.hangUp();

        RawTrader patient = logOn(bench, 1, "141=Y|");
        assertThat(patient.heard(148)).contains("148=gap");
        patient.hangUp();

        assertThat(logOn(bench, 1, "141=Y|").heard(148)).doesNotContain("148=gap");
    }

    private static RawTrader logOn(Bench bench, long sequence, String fields) {
        RawTrader engine = bench.connect("alice");
        engine.nextOut = sequence;
        engine.send("A", "98=0|108=30|" + fields + "554=alice-key-for-tests");
        bench.pass(3);
        assertThat(engine.cursor).isNotEmpty();
        return engine;
    }
}
