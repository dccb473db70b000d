package io.crossvenue.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Lineage;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.placement.PlacementFormat.Revision;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementFormatTest {
    private static final List<Placement.Member> ROUTERS =
            List.of(new Placement.Member(new Address("n0", 7000), "", false));
    private static final List<ShardPlacement> SHARDS = List.of(ShardPlacement.atRest(List.of(0)));
    private static final String WRITTEN_BY_0_3 =
            "Q1ZQTGum6JMAAAABAAAARQAAAAAAAAAHAAAAAAAAAAcAAAABAAAAAm4wG1gAAAAAAAAAAAEAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAEAAAAAAAAAAA==";

    @Test
    void aPlacementThatWasStoredWithNoLineageStartsOne() {
        assertThat(PlacementFormat.next(ByteBuffer.wrap(Base64.getDecoder().decode(WRITTEN_BY_0_3))))
                .isEqualTo(new Revision(7, new Placement(Lineage.of(7), ROUTERS, SHARDS)));
    }

    @Test
    void anyZonesAndAddedShardsComeBack() {
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            List<ShardPlacement> shards = Stream.generate(() -> random.nextBoolean()
                            ? null
                            : new ShardPlacement.Added(
                                    random.nextLong(1L << 48), random.nextBoolean(), random.nextBoolean()))
                    .limit(1 + random.nextInt(4))
                    .map(SHARDS.get(0)::with)
                    .toList();
            Placement placement =
                    new Placement(7, List.of(ROUTERS.get(0).in(random.nextBoolean() ? "" : "east")), shards);

            assertThat(PlacementFormat.next(ByteBuffer.wrap(PlacementFormat.encode(placement))))
                    .isEqualTo(new Revision(7, placement));
        }
    }

    @Test
    void theLongestLineageIsStoredWhole() {
        Lineage longest =
                new Lineage(LongStream.range(0, Lineage.VERSIONS_MAX).boxed().toList());
        Placement placement = new Placement(longest, ROUTERS, SHARDS);

        assertThat(PlacementFormat.next(ByteBuffer.wrap(PlacementFormat.encode(placement))))
                .isEqualTo(new Revision(longest.last(), placement));
    }
}
