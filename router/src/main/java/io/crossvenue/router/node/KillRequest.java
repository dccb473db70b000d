package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.History;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.replication.log.WitnessNote;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PartlySaved;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's request to turn on the desk's kill switch, kept on this router's disk and beside its witnesses until the cluster has taken it. */
final class KillRequest {
    private static final Logger LOG = LoggerFactory.getLogger(KillRequest.class);
    private static final String FILE = "kill-request";
    /** A request that is written in advance, since a full disk can still rename a file. */
    private static final String SPARE = "spare";

    private static final String SPARE_MARK = "spare-mark";
    private static final String MARK = "made-";
    private static final long RETRY_NS = 100 * Time.MILLIS;
    private static final long SAVE_WITHIN_NS = 1_000 * Time.MILLIS;

    private final Host host;
    private final List<String> foundAtStart;
    private final Loop loop;
    private final Path dataDir;
    private final Path folder;
    private final Supplier<Front> front;
    private final Executor worker;
    private final Consumer<Boolean> pending;

    /** Who asked; empty if nobody has. */
    private String by = "";

    /** How many requests the cluster has taken. */
    private int taken;

    private List<WitnessNote> notes = List.of();

    /** @param mark names an empty file that was saved with the request; 0 if none was */
    private record Noted(long mark, String operator) {}

    /** Call it from outside any loop. Everything else is on the loop, to which the front belongs too. */
    KillRequest(Host host, Loop loop, Path dataDir, Supplier<Front> front, Consumer<Boolean> pending) {
        this.pending = pending;
        this.host = host;
        this.loop = loop;
        this.dataDir = dataDir;
        this.front = front;
        folder = dataDir.resolve("pull");
        worker = host.newWorker("kill-request");
        foundAtStart = host.disk().list(folder);
        if (host.disk().exists(folder.resolve(FILE))) {
            String saved = StandardCharsets.UTF_8
                    .decode(WholeFiles.read(host.disk(), folder.resolve(FILE)))
                    .toString();
            loop.execute(() -> start(saved));
        }
        if (!foundAtStart.contains(SPARE)) {
            writeSpare();
        }
    }

    /** Takes up a request that the disk has lost, or never took. An operator who deletes the file leaves its mark. */
    void keepIn(List<WitnessNote> kept) {
        notes = kept;
        Noted noted = kept.stream()
                .map(note -> note.read(from ->
                        new Noted(from.getLong(), new String(BinaryFields.bytes(from), StandardCharsets.UTF_8))))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (noted != null && !foundAtStart.contains(MARK + noted.mark)) {
            start(noted.operator);
            save(noted.operator, failure -> {});
        } else if (noted != null && by.isEmpty()) {
            kept.forEach(WitnessNote::delete);
        }
    }

    /**
     * A bad disk must not keep children live, so {@code then} runs soon whatever it does.
     *
     * @param unsaved told why the request is not on the disk, and then nothing once it is
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    void make(String operator, Consumer<String> unsaved, Runnable then) {
        CompletableFuture<Boolean> waited = new CompletableFuture<>();
        waited.thenRun(() -> loop.execute(() -> {
            start(operator);
            then.run();
        }));
        unsaved.accept("the disk has not answered");
        loop.schedule(SAVE_WITHIN_NS, () -> waited.complete(true));
        save(operator, failure -> {
            unsaved.accept(failure);
            waited.complete(true);
        });
    }

    private void save(String operator, Consumer<String> saved) {
        note(new Noted(0, operator));
        long mark = host.newRandom().nextLong(1, Long.MAX_VALUE);
        int takenBefore = taken;
        worker.execute(() -> {
            String failure = write(operator, mark);
            loop.execute(() -> {
                if (failure.isEmpty() && taken == takenBefore) {
                    note(new Noted(mark, operator));
                }
                saved.accept(failure);
            });
        });
    }

    private void note(Noted noted) {
        byte[] operator = noted.operator.getBytes(StandardCharsets.UTF_8);
        for (WitnessNote note : notes) {
            note.write(
                    Long.BYTES + Integer.BYTES + operator.length,
                    to -> BinaryFields.putBytes(to.putLong(noted.mark), operator));
        }
    }

    private String write(String operator, long mark) {
        try {
            WholeFiles.replace(host.disk(), folder, FILE, operator.getBytes(StandardCharsets.UTF_8));
            WholeFiles.replace(host.disk(), folder, MARK + mark, new byte[0]);
            host.disk().syncFolder(dataDir);
            return "";
        } catch (UncheckedIOException e) {
            return useSpare(mark) ? "" : String.valueOf(e.getMessage());
        }
    }

    private void writeSpare() {
        try {
            host.disk().open(folder.resolve(SPARE_MARK)).close();
            WholeFiles.replace(host.disk(), folder, SPARE, "an operator".getBytes(StandardCharsets.UTF_8));
            host.disk().syncFolder(dataDir);
        } catch (UncheckedIOException e) {
            LOG.warn("A reboot would forget a pull that is made while the disk is full: {}", e.getMessage());
        }
    }

    private boolean useSpare(long mark) {
        try {
            if (!host.disk().exists(folder.resolve(FILE))) {
                host.disk().rename(folder.resolve(SPARE), folder.resolve(FILE));
            }
            if (host.disk().exists(folder.resolve(SPARE_MARK))) {
                host.disk().rename(folder.resolve(SPARE_MARK), folder.resolve(MARK + mark));
            }
            host.disk().syncFolder(folder);
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private void start(String operator) {
        if (by.isEmpty()) {
            by = History.PULL_BY + operator;
            pending.accept(true);
            LOG.warn("After a {}, this router turns on the desk's kill switch as soon as it reaches a leader", by);
            submit();
        }
    }

    /** The change may be saved although another shard is still away. Making it again could undo an operator's answer. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void submit() {
        int before = front.get().desk().revision();
        front.get().change(by, new DeskChange.SetKill(Kill.DESK, true)).whenComplete((changed, failure) -> {
            Desk desk = front.get().desk();
            if (failure == null
                    || failure instanceof PartlySaved
                    || (before > 0 && desk.revision() > before && desk.kills().contains(Kill.DESK))) {
                LOG.warn("The desk's kill switch is on, after a {}", by);
                by = "";
                taken++;
                notes.forEach(WitnessNote::delete);
                pending.accept(false);
                worker.execute(this::delete);
            } else {
                loop.schedule(RETRY_NS, this::submit);
            }
        });
    }

    private void delete() {
        try {
            host.disk().delete(folder);
            host.disk().syncFolder(dataDir);
        } catch (UncheckedIOException e) {
            LOG.error("Delete {}, or the next start turns the kill switch on again: {}", folder, e.getMessage());
        }
        writeSpare();
    }
}
