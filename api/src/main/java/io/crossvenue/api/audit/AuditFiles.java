package io.crossvenue.api.audit;

import io.crossvenue.api.json.JsonLines;
import io.crossvenue.api.json.JsonOut;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit trail as a file of JSON lines for each day. It drops entries rather than hold up an order or fill the disk, and then
 * writes a line that says so.
 */
public final class AuditFiles implements AuditTrail, AutoCloseable {
    /** Anyone can send these, so only so many are kept in a second. */
    static final int KEYLESS_MAX = 100;

    private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
    private static final long WRITE_EVERY_MILLIS = 50;
    private static final long SYNC_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Costly searches for keys end this long into a turn of writing, so that every line is on the disk within a second. */
    private static final long COSTLY_SEARCHES_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long HUNG_NS = TimeUnit.SECONDS.toNanos(5);
    private static final String STOP_ENDING = "\"event\":\"stop\"}\n";

    private final AuditFolder folder;
    private final RunMark runMark;
    private final LongSupplier clockMicros;
    private final LongSupplier nowNs;
    private final KeyScrubber keys = new KeyScrubber(this::turnIsLate);
    private final JsonLines lines = new JsonLines();
    private final AuditBacklog backlog = new AuditBacklog();
    private final Map<Object, AuditEntry> unfinished = new ConcurrentHashMap<>();
    private final AtomicInteger keyless = new AtomicInteger();
    private final AtomicReference<Gap> gap = new AtomicReference<>(Gap.NONE);
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("audit-trail", true));
    private final ExecutorService compressor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("audit-compressor", true));

    private @Nullable FileChannel file;
    private LocalDate day = LocalDate.EPOCH;
    private boolean started;
    private volatile boolean failing;
    private volatile long progressedAtNs;
    private long turnBeganNs;
    private long syncedAtNs;
    private long keylessSinceNs;

    private record Gap(long lines, long fromMicros, long toMicros) {
        static final Gap NONE = new Gap(0, Long.MAX_VALUE, 0);

        Gap plus(Gap other) {
            return new Gap(
                    lines + other.lines, Math.min(fromMicros, other.fromMicros), Math.max(toMicros, other.toMicros));
        }
    }

    /** @param runMark a file on the data's disk, for the {@link RunMark} */
    public AuditFiles(Path folder, Path runMark, LongSupplier clockMicros) {
        this(folder, runMark, clockMicros, folder.toFile()::getUsableSpace, System::nanoTime);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    AuditFiles(Path folder, Path runMark, LongSupplier clockMicros, LongSupplier freeBytes, LongSupplier nowNs) {
        this.runMark = new RunMark(runMark);
        this.folder = new AuditFolder(folder, freeBytes, compressor);
        this.clockMicros = clockMicros;
        this.nowNs = nowNs;
        syncedAtNs = nowNs.getAsLong();
        keylessSinceNs = syncedAtNs;
        progressedAtNs = syncedAtNs;
        thread.scheduleWithFixedDelay(() -> write(false), 0, WRITE_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void add(AuditEntry entry) {
        String sender = entry.sender();
        if ((sender.isEmpty() && keyless.incrementAndGet() > KEYLESS_MAX) || !backlog.offer(sender, entry)) {
            drop(entry);
        }
    }

    @Override
    public Consumer<AuditEntry> open(AuditEntry entry) {
        Object record = new Object();
        unfinished.put(record, entry);
        return finished -> finish(record, replaced -> finished);
    }

    private void finish(Object record, UnaryOperator<AuditEntry> last) {
        unfinished.computeIfPresent(record, (same, entry) -> {
            add(last.apply(entry));
            return null;
        });
    }

    /** Whether its last write failed, found no room, or has not returned for seconds. */
    public boolean failing() {
        return failing || nowNs.getAsLong() - progressedAtNs >= HUNG_NS;
    }

    @Override
    public void close() {
        unfinished.keySet().forEach(record -> finish(record, UnaryOperator.identity()));
        thread.execute(() -> write(true));
        thread.execute(this::endRun);
        thread.execute(compressor::shutdown);
        thread.shutdown();
        try {
            thread.awaitTermination(HUNG_NS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void endRun() {
        try {
            Path newest = failing ? null : newestFile();
            if (newest != null) {
                runMark.endRun(newest);
            }
        } catch (IOException e) {
            LOG.warn("Cannot mark the end of the audit trail: {}", e.toString());
        }
    }

    @Override
    public void drop(AuditEntry entry) {
        gap.accumulateAndGet(new Gap(1, entry.atMicros(), entry.atMicros()), Gap::plus);
    }

    private void write(boolean last) {
        turnBeganNs = nowNs.getAsLong();
        if (turnBeganNs - keylessSinceNs >= TimeUnit.SECONDS.toNanos(1)) {
            keylessSinceNs = turnBeganNs;
            keyless.set(0);
        }
        int left = backlog.size();
        do {
            List<AuditBacklog.Turn> batch = backlog.nextBatch();
            left -= batch.size();
            writeBatch(batch, last && left <= 0);
        } while (left > 0);
    }

    private boolean turnIsLate() {
        return nowNs.getAsLong() - turnBeganNs > COSTLY_SEARCHES_NS;
    }

    private void writeBatch(List<AuditBacklog.Turn> entries, boolean last) {
        Gap dropped = gap.getAndSet(Gap.NONE);
        try {
            render(entries, dropped, last);
            append(lines.bytes());
            if (last || nowNs.getAsLong() - syncedAtNs >= SYNC_EVERY_NS) {
                sync();
            }
        } catch (IOException | RuntimeException e) {
            gap.accumulateAndGet(dropped, Gap::plus);
            entries.forEach(turn -> drop(turn.entry()));
            if (!failing) {
                LOG.error("The audit trail has a gap from now on: {}", e.toString());
            }
            failing = true;
        }
        progressedAtNs = nowNs.getAsLong();
        if (failing) {
            closeFile();
        }
    }

    /** The next line opens the file afresh, in case an operator has moved it away. */
    private void sync() throws IOException {
        if (file != null) {
            file.force(false);
            closeFile();
        }
        syncedAtNs = nowNs.getAsLong();
    }

    private void render(List<AuditBacklog.Turn> entries, Gap dropped, boolean last) throws IOException {
        lines.clear();
        if (!started) {
            if (!isAsTheLastRunLeftIt()) {
                note(
                        "gap",
                        out -> out.text(
                                "why",
                                "the last run did not stop cleanly or could not write, or its files were restored from a copy, so requests may be missing"));
            }
            note("start", out -> {});
        }
        long startNs = nowNs.getAsLong();
        for (AuditBacklog.Turn turn : entries) {
            lines.add(turn, (out, each) -> each.entry().write(out, keys));
            long endNs = nowNs.getAsLong();
            turn.sender().charge(endNs - startNs);
            startNs = endNs;
        }
        if (dropped.lines > 0) {
            note(
                    "gap",
                    out -> out.number("lines", dropped.lines)
                            .time("from", dropped.fromMicros)
                            .time("to", dropped.toMicros));
        }
        if (last) {
            note("stop", out -> {});
        }
    }

    private void note(String event, Consumer<JsonOut> fields) {
        lines.add(
                event,
                (out, name) ->
                        fields.accept(out.time("time", clockMicros.getAsLong()).text("event", name)));
    }

    private void append(ByteBuffer bytes) throws IOException {
        if (!bytes.hasRemaining()) {
            return;
        }
        LocalDateTime now = LocalDate.EPOCH.atStartOfDay().plus(clockMicros.getAsLong(), ChronoUnit.MICROS);
        FileChannel open = file != null && now.toLocalDate().equals(day) ? file : open(now);
        while (bytes.hasRemaining()) {
            open.write(bytes);
        }
        started = true;
        failing = false;
    }

    private FileChannel open(LocalDateTime now) throws IOException {
        closeFile();
        Path path = folder.fileAt(now);
        FileChannel opened = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        file = opened;
        day = now.toLocalDate();
        if (opened.size() > 0 && !endsWith(path, "\n")) {
            opened.write(ByteBuffer.wrap(new byte[] {'\n'})); // A line that was cut short must not spoil the next.
        }
        return opened;
    }

    private void closeFile() {
        FileChannel open = file;
        file = null;
        if (open != null) {
            try {
                open.close();
            } catch (IOException e) {
                LOG.warn("Cannot close the audit trail: {}", e.toString());
            }
        }
    }

    private boolean isAsTheLastRunLeftIt() throws IOException {
        Path newest = newestFile();
        return runMark.allows(newest) && (newest == null || endsWith(newest, STOP_ENDING));
    }

    private @Nullable Path newestFile() throws IOException {
        return folder.files().stream()
                .filter(path -> path.toString().endsWith(".jsonl"))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static boolean endsWith(Path path, String ascii) throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            in.skipNBytes(Math.max(0, Files.size(path) - ascii.length()));
            return new String(in.readAllBytes(), StandardCharsets.US_ASCII).equals(ascii);
        }
    }
}
