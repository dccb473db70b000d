package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class WaiverAcrossShardsTest {
    private final Routers routers = Routers.spread(1, 2, 5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsSaidOfOneShardsPowerCutDoesNotCoverAnothersRestore(boolean afterAPlainWaiver) {
        routers.runFor(1_000);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        routers.trade("forgotten", 7);
        routers.play(new VenueEvent.Cut(600.0));
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        reboot(routers.nodes);
        waive(false);
        reboot(routers.majorityOnlyOf(1 - OrderIds.shardOfContract("C0", 2)));
        if (afterAPlainWaiver) {
            waive(false);
        }

        waive(true);

        assertThatThrownBy(() -> routers.ask(front -> front.submit(Routers.key("forgotten"), Routers.buy(7))))
                .hasMessageContaining("may repeat one");
    }

    private void reboot(List<Routers.Node> nodes) {
        nodes.forEach(node -> node.machine.powerOff());
        nodes.forEach(Routers.Node::start);
        routers.awaitReady();
    }

    private void waive(boolean nothingRestored) {
        routers.ask(front ->
                front.waive("ops", "alder", nothingRestored ? IntactStarts.LAST : IntactStarts.NONE, front.now()));
        routers.runFor(3_000);
    }
}
