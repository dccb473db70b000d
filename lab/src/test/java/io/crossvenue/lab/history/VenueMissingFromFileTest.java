package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order has traded at birch since the backup, and the routers are restored with a file that has only alder. */
@Tag("slow")
class VenueMissingFromFileTest {
    private Routers routers;

    @ParameterizedTest(name = "{0} shards")
    @ValueSource(ints = {1, 2})
    void aRestoreWaitsForEveryVenueOfTheDesk(int shards) {
        routers = Routers.withBirch(1, shards);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        tradeAtBirchAndStop();

        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);

        assertNothingTradesUntilBirchIsWaived(shards);
    }

    @ParameterizedTest(name = "{0} shards")
    @ValueSource(ints = {1, 2})
    void theFoldersThatInitMadeWaitForEveryVenueOfTheFirstDesk(int shards) {
        routers = Routers.withBirch(1, shards);
        List<VenueTerms> venues = routers.ask(front ->
                CompletableFuture.completedFuture(List.copyOf(front.desk().venues())));
        DeskChange first = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(venues),
                new DeskChange.PutContracts(List.of(new Contract("C0", "", List.of()))),
                new DeskChange.PutTraders(List.of(Routers.ANN))));
        tradeAtBirchAndStop();

        routers.nodes.forEach(node -> node.file.firstDesk = first);
        routers.nodes.forEach(Routers.Node::startAsCreated);

        assertNothingTradesUntilBirchIsWaived(shards);
    }

    private void tradeAtBirchAndStop() {
        routers.offerAt("0.59");
        routers.runFor(500);
        assertThat(routers.trade("forgotten", 7).children().get(0).venue()).isEqualTo("birch");
        routers.nodes.forEach(routers::dropBirchFrom);
        routers.nodes.forEach(node -> node.machine.powerOff());
    }

    private void assertNothingTradesUntilBirchIsWaived(int shards) {
        routers.awaitReady();
        routers.runFor(10_000);
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("forgotten"), buy(7))))
                .hasMessageContaining("it waits for birch");
        assertThat(routers.childrenAtVenue()).isZero();
        IntStream.range(0, shards)
                .forEach(shard -> assertThat(
                                routers.ask(front -> front.health(shard)).uncheckedVenues())
                        .containsExactly("birch"));

        routers.ask(front -> front.waive("ops", "birch", IntactStarts.LAST, front.now()));
        routers.runFor(500);
        assertThat(routers.trade("new", 7).filled()).isEqualTo(7_00);
    }
}
