package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DataFolderTest {
    private static final List<Address> ROUTERS =
            List.of(new Address("n0", 1), new Address("n1", 1), new Address("n2", 1));
    private static final Membership FIRST = new Membership(0, ROUTERS, 2, 3);

    private final VirtualHost host = new World(1).machine("n0").start();

    @BeforeEach
    void create() {
        Replication.create(host.disk(), Cluster.DATA, Cluster.IDENTITY, FIRST);
    }

    @Test
    void aFolderIsNeverCreatedTwice() {
        assertThatThrownBy(() -> Replication.create(host.disk(), Cluster.DATA, "ANOTHER1", FIRST))
                .hasMessage("/data already holds a router's data");
    }

    @Test
    void aFolderThatWasJustCopiedSurvivesAPowerCutOnceTheRouterHasStarted() {
        List<Path> files = host.machine().disk().files();
        for (int seed = 1; seed <= 10; seed++) {
            Machine machine = new World(seed).machine("n0");
            VirtualHost installed = machine.start();
            files.forEach(file -> installed.disk().open(file).write(WholeFiles.read(host.disk(), file), 0));
            new Replication(
                    installed, installed.network(null), FIRST, Cluster.DATA, Cluster.WITNESSES, Options.DEFAULT);

            machine.powerOff();

            Disk after = machine.start().disk();
            assertThat(files)
                    .allSatisfy(file ->
                            assertThat(WholeFiles.read(after, file)).isEqualTo(WholeFiles.read(host.disk(), file)));
        }
    }

    @Test
    void anotherRoutersFolderIsRefused() {
        assertThatThrownBy(() -> open(new Membership(1, ROUTERS, 2, 3), Cluster.WITNESSES))
                .hasMessageContaining("belongs to router 0");
        assertThatThrownBy(() -> open(new Membership(0, ROUTERS, 4, 3), Cluster.WITNESSES))
                .hasMessageContaining("shards=2")
                .hasMessageContaining("shards=4");
    }

    @Test
    void aFolderOfALaterReleaseIsRefusedWithNoAdviceToDeleteAnything() {
        byte[] later = "crossvenue data folder, version 9\n".getBytes(StandardCharsets.UTF_8);
        WholeFiles.replace(host.disk(), Cluster.DATA, "identity", later);

        assertThatThrownBy(() -> open(FIRST, Cluster.WITNESSES))
                .hasMessage("/data was written by a later release, in version 9 of the format."
                        + " Start this router with that release.");
    }

    @Test
    void aWitnessThatWouldBeRestoredWithTheDiskIsRefused() {
        assertThatThrownBy(() -> open(FIRST, Cluster.DATA.resolve("witness"))).hasMessageContaining("must be outside");
    }

    @Test
    void anEvenNumberOfReplicasIsRefused() {
        assertThatThrownBy(() -> new Membership(0, ROUTERS, 1, 2)).hasMessageContaining("must be odd");
    }

    @Test
    void onlyTheNamedClustersWitnessesAreDeleted() {
        Cluster cluster = Cluster.running(1);

        Replication.deleteWitnesses(cluster.host(0).memory(), Cluster.WITNESSES, "ANOTHER1");
        assertThat(cluster.machine(0).memory().files()).hasSize(1);
        Replication.deleteWitnesses(cluster.host(0).memory(), Cluster.WITNESSES, Cluster.IDENTITY);
        assertThat(cluster.machine(0).memory().files()).isEmpty();
    }

    private Replication open(Membership membership, Path witnesses) {
        return new Replication(host, host.network(null), membership, Cluster.DATA, witnesses, Options.DEFAULT);
    }
}
