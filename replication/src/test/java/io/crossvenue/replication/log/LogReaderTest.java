package io.crossvenue.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.replication.Fuzz;
import io.crossvenue.replication.format.BinaryFields;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class LogReaderTest {
    private static final LogFormat FORMAT = new LogFormat("TESTTEST", 0, 3);
    private static final HardState PROMISES = new HardState(2, 1, List.of(5L, 6L, 7L));
    /** Entries 1 to 4, of which the third is written in term 1 and replaced in term 2. */
    private static final List<LogBatch> WRITES =
            List.of(batch(0, 0, 1, 1), batch(1, 2, 1), batch(1, 2, 2), batch(2, 3, 2));

    private final byte[] whole = segment(1, WRITES);

    @Test
    void aLaterBatchReplacesWhatFollowedItsBase() {
        StoredLog stored = read(Snapshot.NONE, Map.of(1L, Arrays.copyOf(whole, 4096)));

        assertThat(stored.condition()).isEqualTo(StoredLog.Condition.INTACT);
        assertThat(stored.copy().log().entries()).extracting(RaftEntry::term).containsExactly(1, 1, 2, 2);
        assertThat(stored.copy().log().hardState()).isEqualTo(PROMISES);
    }

    @Test
    void aLastBatchTornAnywhereIsCutButAnyOtherChangedByteIsDamage() {
        int lastBatchAt = segment(1, WRITES.subList(0, 3)).length;
        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 0x10;

            StoredLog stored = read(Snapshot.NONE, Map.of(1L, changed));

            assertThat(stored.condition())
                    .isEqualTo(at < lastBatchAt ? StoredLog.Condition.DAMAGED : StoredLog.Condition.INTACT);
            assertThat(stored.serial()).isLessThan(4);
        }
    }

    @Test
    void aMissingSegmentOrSnapshotIsDamage() {
        byte[] last = segment(4, WRITES.subList(3, 4));

        assertThat(read(Snapshot.NONE, Map.of(1L, segment(1, WRITES.subList(0, 2)), 4L, last))
                        .condition())
                .isEqualTo(StoredLog.Condition.DAMAGED);
        assertThat(read(Snapshot.NONE, Map.of(4L, last)).condition()).isEqualTo(StoredLog.Condition.DAMAGED);
        assertThat(read(snapshot(2, 3), Map.of(4L, last)).condition()).isEqualTo(StoredLog.Condition.INTACT);
    }

    @Test
    void aSnapshotKeepsTheEntriesAfterItOnlyIfTheLogAgreesWithIt() {
        assertThat(read(snapshot(2, 3), Map.of(1L, whole)).copy().log().last()).isEqualTo(new Position(2, 4));
        assertThat(read(snapshot(3, 3), Map.of(1L, whole)).copy().log().last()).isEqualTo(new Position(3, 3));
    }

    @Test
    void anotherClustersLogIsNotRead() {
        byte[] foreign = new LogFormat("ANOTHER1", 0, 3).encode(1, WRITES.get(0));

        assertThat(read(Snapshot.NONE, Map.of(1L, foreign)).condition()).isEqualTo(StoredLog.Condition.DAMAGED);
    }

    @Test
    void aLogOfALaterVersionIsRefusedAndNotTakenForDamage() {
        ByteBuffer later = ByteBuffer.wrap(FORMAT.encode(1, WRITES.get(0))).putInt(8, 2);
        CRC32C checksum = new CRC32C();
        checksum.update("shard 0 of cluster TESTTEST".getBytes(StandardCharsets.UTF_8));
        checksum.update(later.slice(8, later.limit() - 8));
        later.putInt(4, (int) checksum.getValue());

        assertThatThrownBy(() -> read(Snapshot.NONE, Map.of(1L, later.array())))
                .hasMessageContaining("format version 2");
    }

    @Test
    void whateverTheDamageWhatIsReadIsALogThatWasOnceWritten() {
        RandomGenerator random = new SplittableRandom(1);
        for (int round = 0; round < Fuzz.ROUNDS; round++) {
            StoredLog stored = read(Snapshot.NONE, Map.of(1L, Fuzz.mutate(whole, random)));

            StoredLog then = read(Snapshot.NONE, Map.of(1L, segment(1, WRITES.subList(0, (int) stored.serial()))));
            assertThat(FORMAT.encode(stored.copy())).isEqualTo(FORMAT.encode(then.copy()));
        }
    }

    @Test
    void damageUnderTheChecksumOrToACopyIsNeverWorseThanMalformed() {
        Fuzz.parser(
                WRITES.get(0),
                batch -> BinaryFields.write(batch.encodedBytes(), batch::write),
                bytes -> BinaryFields.parse(ByteBuffer.wrap(bytes), from -> LogBatch.read(from, 3)));
        Fuzz.parser(
                ReplicaCopy.of(snapshot(1, 1), WRITES.get(0)),
                FORMAT::encode,
                bytes -> FORMAT.decodeCopy(ByteBuffer.wrap(bytes)));
    }

    private static LogBatch batch(int baseTerm, long baseIndex, int... terms) {
        List<RaftEntry> entries = Arrays.stream(terms)
                .mapToObj(term -> new RaftEntry(term, new byte[] {9, 9, (byte) term}))
                .toList();
        return new LogBatch(PROMISES, 0, new Position(baseTerm, baseIndex), entries);
    }

    private static Snapshot snapshot(int term, long index) {
        return new Snapshot(new Position(term, index), new byte[] {1});
    }

    private static byte[] segment(long firstSerial, List<LogBatch> batches) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        IntStream.range(0, batches.size())
                .forEach(at -> bytes.writeBytes(FORMAT.encode(firstSerial + at, batches.get(at))));
        return bytes.toByteArray();
    }

    private static StoredLog read(Snapshot snapshot, Map<Long, byte[]> files) {
        NavigableMap<Long, Supplier<ByteBuffer>> segments = new TreeMap<>();
        files.forEach((serial, bytes) -> segments.put(serial, () -> ByteBuffer.wrap(bytes)));
        return new LogReader(FORMAT, segments, snapshot.position()).stored(snapshot);
    }
}
