package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The desk changes its password at a venue, as it does when it retires a router. */
class ChangedPasswordTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void routersThatLackItRaiseAnAlertWithTheVenuesReason() {
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofPassword("new"), null));
        Routers.Node leader = routers.leader();
        leader.host.kill();
        leader.start();
        routers.runFor(40_000);

        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anySatisfy(alert -> assertThat(alert.text()).contains("alder takes no logon", "wrong password"))
                .hasSizeLessThanOrEqualTo(routers.nodes.size());
    }

    @Test
    void routersThatAreGivenItOneAtATimeGoOnTrading() {
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofPassword("new"), null));
        Routers.Node leader = routers.leader();

        for (Routers.Node node :
                List.of(routers.others(leader).get(0), routers.others(leader).get(1), leader)) {
            node.host.kill();
            node.file.password = "new";
            node.start();
            routers.awaitReady();

            assertThat(routers.trade("after " + node.id, 7).filled()).isEqualTo(7_00);
        }
    }

    @Test
    void backupsWithTheOldOneTakeNoOrderAndSendNoChild() {
        routers.rest("resting");
        routers.runFor(1_000);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofPassword("new"), null));

        for (Routers.Node node : routers.nodes) {
            node.machine.disk().restore(backups.get(node.id));
            node.file.password = "old";
            node.start();
        }
        routers.runFor(30_000);

        assertThatThrownBy(() -> routers.trade("new", 7)).hasMessageContainingAll("takes no order", "alder");
        assertThat(routers.childrenAtVenue()).isOne();
    }
}
