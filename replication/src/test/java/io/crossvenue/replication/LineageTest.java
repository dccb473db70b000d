package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineageTest {
    @ParameterizedTest
    @CsvSource({
        "0 1 2, 0 1 2, false, false",
        "0 1, 0 1 2 3, false, false",
        "0 1 2, 0 3, true, false",
        "0 1 2, 0 3 4, true, false",
        "2, 0 3 4, true, false",
        "0 1 2 4, 0 3, true, true",
        "0 1 2 4, 0 3 5, true, true",
        "2 4, 0 3, true, true"
    })
    void aLineIsPassedOverByOneThatWentOnWithoutIt(String one, String other, boolean first, boolean second) {
        assertThat(parse(one).isPassedOverBy(parse(other))).isEqualTo(first);
        assertThat(parse(other).isPassedOverBy(parse(one))).isEqualTo(second);
    }

    @Test
    void noLinePartsFromItsOwnPastHoweverMuchItHasForgotten() {
        List<Lineage> past = new ArrayList<>();
        Lineage line = Lineage.of(0);
        for (long version = 1; version < 3 * Lineage.VERSIONS_MAX; version++) {
            past.add(line);
            line = line.then(version);
        }

        assertThat(line.versions()).hasSize(Lineage.VERSIONS_MAX);
        Lineage now = line;
        assertThat(past).noneMatch(earlier -> earlier.isPassedOverBy(now) || now.isPassedOverBy(earlier));
    }

    private static Lineage parse(String versions) {
        return new Lineage(Arrays.stream(versions.split(" ")).map(Long::valueOf).toList());
    }
}
