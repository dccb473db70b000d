package io.crossvenue.replication.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.Membership;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    private static final Membership FIRST = new Membership(0, List.of(new Address("n0", 1)), 1, 1);

    @Test
    void aFolderThatIsOpenIsRefusedUntilItIsClosed(@TempDir Path folder) {
        try (RealHost real = new RealHost()) {
            DataFolder first = new DataFolder(real.disk(), folder, FIRST);
            assertThatThrownBy(() -> new DataFolder(real.disk(), folder, FIRST))
                    .hasMessageContaining("in use by another router");
            first.close();
            new DataFolder(real.disk(), folder, FIRST).close();
        }
    }
}
