package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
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
    void noLinePartsFromItsOwnPastHoweverLongItIs() {
        List<Lineage> past = new ArrayList<>();
        Lineage line = Lineage.of(0);
        for (long version = 1; version < 768; version++) {
            past.add(line);
            line = line.then(version);
        }

        assertThat(line.versions()).hasSize(768);
        Lineage now = line;
        assertThat(past).noneMatch(earlier -> earlier.isPassedOverBy(now) || now.isPassedOverBy(earlier));
    }

    @Test
    void noRouterThatARestoreLeftOutAdoptsItWhileAShardMayHaveGoneOn() {
        Placement live =
                placement("0 1 2", 7, new ShardPlacement(3, List.of(3, 4, 5), List.of(3, 4, 5), List.of(), -1));
        Placement restored =
                placement("0 3", 3, new ShardPlacement(0, List.of(0, 1, 2), List.of(0, 1, 2), List.of(), -1));

        assertThat(IntStream.range(0, 7).filter(router -> live.outlives(restored, router)))
                .containsExactly(3, 4, 5, 6);
    }

    @Test
    void aLaterPlacementWithFewerRoutersPassesOverOneThatHasNoLineage() {
        Placement grown = placement("2", 6, new ShardPlacement(2, List.of(3, 4, 5), List.of(), List.of(3, 4, 5), -1));
        Placement restored =
                placement("3", 3, new ShardPlacement(0, List.of(0, 1, 2), List.of(), List.of(0, 1, 2), -1));

        assertThat(grown.isPassedOverBy(restored)).isTrue();
    }

    private static Placement placement(String versions, int routers, ShardPlacement shard) {
        Placement.Member any = new Placement.Member(new Address("router", 1), "", false);
        return new Placement(parse(versions), Collections.nCopies(routers, any), List.of(shard));
    }

    private static Lineage parse(String versions) {
        return new Lineage(Arrays.stream(versions.split(" ")).map(Long::valueOf).toList());
    }
}
