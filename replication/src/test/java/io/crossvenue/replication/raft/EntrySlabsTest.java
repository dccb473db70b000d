package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.RaftEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntrySlabsTest {
    private final EntrySlabs slabs = new EntrySlabs();

    @Test
    void entriesOfAnySizeKeepTheirBytesAndTheirStoredForm() {
        Random random = new Random(1);
        List<RaftEntry> given = new ArrayList<>();
        for (int term = 1; term < 500; term++) {
            byte[] bytes = new byte[random.nextInt(1 << random.nextInt(20))];
            random.nextBytes(bytes);
            given.add(new RaftEntry(term, bytes));
        }

        List<RaftEntry> kept = given.stream().map(slabs::keep).toList();

        assertThat(RaftEntry.encodedBytes(kept)).isGreaterThan(3 * EntrySlabs.SLAB_BYTES_MAX);
        assertThat(stored(kept)).isEqualTo(stored(given));
        for (int i = 0; i < given.size(); i++) {
            assertThat(kept.get(i).bytes()).isEqualTo(given.get(i).array());
        }
        assertThat(kept.stream().map(RaftEntry::array).distinct().count()).isLessThan(50);
    }

    private static byte[] stored(List<RaftEntry> entries) {
        return BinaryFields.write(RaftEntry.encodedBytes(entries), to -> RaftEntry.writeAll(to, entries));
    }
}
