package io.crossvenue.router.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crossvenue.platform.Tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksObject;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's settings for one shard: bounded memory, a quick start, and little in the way of the Raft log's syncs. */
final class RocksTuning implements AutoCloseable {
    /** In the order of {@link #families}. */
    static final List<Table> TABLES = List.of(Table.GENERAL, Table.FILTERED, Table.SERIES);

    private static final long MIB = 1 << 20;
    private static final int FILTER_BITS_PER_KEY = 14;
    private static final long PACE_MIN = 16 * MIB;
    private static final long PACE_MAX = 64 * MIB;

    /** Syncs are at least half a second apart, so files may be written at eight times the rate of the rows. */
    private static final long PACE_FOR_A_SYNCED_BYTE = 16;

    private final List<RocksObject> owned = new ArrayList<>();
    private final Cache cache = own(new LRUCache(32 * MIB));

    /**
     * Opening writes out all that it has replayed, and the router waits for that, so it starts with no real limit. What
     * is left of one period's bytes at that rate stays as credit, so the period is short.
     */
    private final RateLimiter rateLimiter = own(new RateLimiter(2_048 * MIB, 2_000));

    DBOptions database() {
        // Safety: by default RocksDB replays a log whose predecessor is missing or has lost its tail. The first setting
        // notices that in a log that was closed and synced, and the second ends the replay there in any other. The Java
        // interface has setters for neither.
        Properties tracked = new Properties();
        tracked.setProperty("track_and_verify_wals_in_manifest", "true");
        tracked.setProperty("track_and_verify_wals", "true");
        return own(Objects.requireNonNull(DBOptions.getDBOptionsFromProps(tracked)))
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                // Safety: after a crash or damage, what is left is a prefix of the writes, across all families.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                // Safety: the families reach their files together, so none can lose a log that the others are past.
                .setAtomicFlush(true)
                .setParanoidChecks(true)
                // Every file stays open with its filter in memory, and readers never delete files: mayHold needs both.
                .setMaxOpenFiles(-1)
                .setAvoidUnnecessaryBlockingIO(true)
                // A start replays at most this much.
                .setMaxTotalWalSize(64 * MIB)
                .setMaxManifestFileSize(16 * MIB)
                // Dirty pages leave in small steps, so that a sync of the Raft log never queues behind a whole file.
                .setBytesPerSync(MIB / 2)
                .setWalBytesPerSync(MIB / 4)
                .setRateLimiter(rateLimiter)
                .setMaxBackgroundJobs(2)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(3)
                .setStatsDumpPeriodSec(0);
    }

    List<ColumnFamilyDescriptor> families() {
        BlockBasedTableConfig filtered = blocks(16).setFilterPolicy(own(new BloomFilter(FILTER_BITS_PER_KEY)));
        BlockBasedTableConfig general =
                cachedIndex(blocks(4)).setFilterPolicy(own(new BloomFilter())).setPartitionFilters(true);
        return List.of(
                new ColumnFamilyDescriptor(
                        RocksDB.DEFAULT_COLUMN_FAMILY,
                        family(general, 32).setMergeOperator(own(new UInt64AddOperator()))),
                new ColumnFamilyDescriptor(
                        "filtered".getBytes(US_ASCII),
                        family(filtered, 32)
                                .setMemtablePrefixBloomSizeRatio(0.03)
                                .setMemtableWholeKeyFiltering(true)),
                // Its files never overlap, so they are moved down and never merged, unless they are rewritten for age.
                new ColumnFamilyDescriptor(
                        "series".getBytes(US_ASCII),
                        family(cachedIndex(blocks(8)), 128)
                                .setWriteBufferSize(64 * MIB)
                                .setLevel0FileNumCompactionTrigger(1)
                                .setTtl(0)));
    }

    void opened() {
        rateLimiter.setBytesPerSecond(PACE_MAX);
    }

    /**
     * Paces flushes and compaction by the bytes written since the last sync. Replicas store the same orders, so they all
     * flush at the same moment, and at full speed that holds up the orders.
     */
    void synced(long bytes) {
        rateLimiter.setBytesPerSecond(Math.max(PACE_MIN, Math.min(PACE_MAX, PACE_FOR_A_SYNCED_BYTE * bytes)));
    }

    long paceBytesPerSec() {
        return rateLimiter.getBytesPerSecond();
    }

    @Override
    public void close() {
        owned.forEach(RocksObject::close);
    }

    private ColumnFamilyOptions family(BlockBasedTableConfig blocks, int fileMib) {
        return own(new ColumnFamilyOptions())
                .setTableFormatConfig(blocks)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(16 * MIB)
                .setMaxWriteBufferNumber(2)
                .setTargetFileSizeBase(fileMib * MIB)
                .setMaxBytesForLevelBase(64 * MIB);
    }

    private BlockBasedTableConfig blocks(int kib) {
        return new BlockBasedTableConfig().setBlockCache(cache).setBlockSize(kib * 1024L);
    }

    /** The index is read in pieces through the cache, so it takes no more memory as the table grows. */
    private static BlockBasedTableConfig cachedIndex(BlockBasedTableConfig blocks) {
        return blocks.setIndexType(IndexType.kTwoLevelIndexSearch);
    }

    private <T extends RocksObject> T own(T object) {
        owned.add(object);
        return object;
    }
}
