package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.history.History;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.archive.FinishedOrders;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reads the archive beside a ledger. An order is always in one of the two, but may move while a read is under way. So a
 * read counts only if the archive had then reached all that the ledger has evicted by now.
 */
public final class ArchiveReader {
    private static final long RETRY_NS = 10 * Time.MILLIS;
    private static final int TRIES = 100;

    private final Host host;
    private final Archive archive;
    private final Archive.Urgency urgency;
    private final LongSupplier evicted;
    private final Supplier<History> history;
    private final BiConsumer<Long, Runnable> after;

    /** Hears a read, and the archive's position for it. */
    public interface Then<T> {
        void accept(T found, long through);
    }

    /** @param after runs a task after so many nanoseconds */
    public ArchiveReader(
            Host host,
            Archive archive,
            Archive.Urgency urgency,
            LongSupplier evicted,
            Supplier<History> history,
            BiConsumer<Long, Runnable> after) {
        this.host = host;
        this.archive = archive;
        this.urgency = urgency;
        this.evicted = evicted;
        this.history = history;
        this.after = after;
    }

    /**
     * How far the archive can be believed. That is not at all while it has a gap of which the ledger has yet to hear, since a
     * lost order would pass for one that was never made.
     */
    public long through() {
        return archive.passedLossThrough() > history.get().archiveLostThrough() ? -1 : archive.storedThrough();
    }

    /** Once the read is no longer wanted, it ends without a word. */
    public <T> void read(
            Function<FinishedOrders, T> read, BooleanSupplier wanted, Then<T> then, Consumer<Refusal> failed) {
        read(read, wanted, then, failed, TRIES);
    }

    private <T> void read(
            Function<FinishedOrders, T> read,
            BooleanSupplier wanted,
            Then<T> then,
            Consumer<Refusal> failed,
            int tries) {
        long through = through();
        Runnable again = () -> {
            host.count(RouterEvent.ARCHIVE_CHECK_REPEATED);
            if (tries > 1) {
                after.accept(RETRY_NS, () -> read(read, wanted, then, failed, tries - 1));
            } else {
                failed.accept(new Refusal(RefusalCode.NO_CAPACITY, "the archive of finished orders is behind"));
            }
        };
        Consumer<T> done = found -> {
            if (!wanted.getAsBoolean()) {
                return;
            } else if (through >= evicted.getAsLong()) {
                then.accept(found, through);
            } else {
                again.run();
            }
        };
        if (wanted.getAsBoolean() && (through < evicted.getAsLong() || !archive.read(urgency, read, done))) {
            again.run();
        }
    }
}
