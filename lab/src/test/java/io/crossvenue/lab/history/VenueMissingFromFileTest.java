package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An order has traded at birch since the backup, and the routers are restored with a file that has only alder. */
class VenueMissingFromFileTest {
    private final Routers routers = Routers.withBirch(1, 1);

    @Test
    void aRestoreWaitsForEveryVenueOfTheDesk() {
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        tradeAtBirchAndStop();

        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);

        assertNothingTradesUntilBirchIsWaived();
    }

    @Test
    void theFoldersThatInitMadeWaitForEveryVenueOfTheFirstDesk() {
        List<VenueTerms> venues = routers.ask(front ->
                CompletableFuture.completedFuture(List.copyOf(front.desk().venues())));
        DeskChange first = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(venues),
                new DeskChange.PutContracts(List.of(new Contract("C0", "", List.of()))),
                new DeskChange.PutTraders(List.of(Routers.ANN))));
        tradeAtBirchAndStop();

        routers.nodes.forEach(node -> node.firstDesk = first);
        routers.nodes.forEach(Routers.Node::startAsCreated);

        assertNothingTradesUntilBirchIsWaived();
    }

    private void tradeAtBirchAndStop() {
        routers.offerAt("0.59");
        routers.runFor(500);
        assertThat(routers.trade("forgotten", 7).children().get(0).venue()).isEqualTo("birch");
        routers.nodes.forEach(routers::dropBirchFrom);
        routers.nodes.forEach(node -> node.machine.powerOff());
    }

    private void assertNothingTradesUntilBirchIsWaived() {
        routers.awaitReady();
        routers.runFor(10_000);
        assertThatThrownBy(() -> routers.ask(front -> front.submit(key("forgotten"), buy(7))))
                .hasMessageContaining("it waits for birch");
        assertThat(routers.childrenAtVenue()).isZero();

        routers.ask(front -> front.waive("ops", "birch", front.now()));
        routers.runFor(500);
        assertThat(routers.trade("new", 7).filled()).isEqualTo(7);
    }
}
