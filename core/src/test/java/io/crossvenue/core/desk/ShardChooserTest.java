package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderIds;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardChooserTest {
    private Desk desk = Desk.EMPTY;

    @Test
    void anUploadLevelsTheUnreservedShards() {
        put(named("old", 600));
        change(new DeskChange.OpenShard(new AddedShard(2, true)));
        change(new DeskChange.OpenShard(new AddedShard(3, false)));

        put(ShardChooser.place(shards(), named("new", 30_000)));

        assertThat(desk.contracts().stream()
                        .collect(Collectors.groupingBy(contract -> shards().of(contract), Collectors.counting())))
                .isEqualTo(Map.of(0, 10_200L, 1, 10_200L, 3, 10_200L));
    }

    @Test
    void contractsWithAResultAreNoLoad() {
        put(List.of(
                contract("a").onShard(0),
                contract("b").onShard(1),
                contract("c").onShard(1)));
        change(new DeskChange.Resolve(Stream.of("b", "c")
                .map(name -> new Payout(name, Payout.ALL_VENUES, 0, false, 0))
                .toList()));

        assertThat(ShardChooser.place(shards(), List.of(contract("d"))).get(0).shard())
                .isOne();
    }

    @Test
    void anOlderContractStaysWhereItsNameHashesAndMayBeSaidToBeThere() {
        put(List.of(contract("old")));
        int home = OrderIds.shardOfContract("old", 2);
        change(new DeskChange.OpenShard(new AddedShard(2, false)));

        assertThat(shards().of("old")).isEqualTo(home);
        assertThat(ShardChooser.place(shards(), List.of(contract("old").onShard(home))))
                .containsExactly(contract("old"));
        assertThatThrownBy(() ->
                        ShardChooser.place(shards(), List.of(contract("old").onShard(2))))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.CONFLICT));
    }

    @Test
    void aRetiredNameAndAWholeCopyKeepTheShard() {
        change(new DeskChange.OpenShard(new AddedShard(2, true)));
        change(new DeskChange.OpenShard(new AddedShard(2, true)));
        put(List.of(contract("final").onShard(2)));
        change(new DeskChange.Retire(List.of(new Retired("final", 0))));

        Shards copy = new Shards(2, Desk.of(desk.whole()));

        assertThat(List.of(copy.count(), copy.find("final"), copy.find("other")))
                .containsExactly(3, 2, Shards.UNKNOWN);
        assertThat(copy.isReserved(2)).isTrue();
    }

    private Shards shards() {
        return new Shards(2, desk);
    }

    private void put(List<Contract> contracts) {
        change(new DeskChange.PutContracts(contracts));
    }

    private void change(DeskChange change) {
        desk = desk.after(Revision.following(desk.version(), 0, "ops", 1, change));
    }

    private static List<Contract> named(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> contract(prefix + number))
                .toList();
    }

    private static Contract contract(String name) {
        return new Contract(name, "", List.of());
    }
}
