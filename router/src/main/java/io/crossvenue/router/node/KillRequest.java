package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.History;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PartlySaved;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's request to turn on the desk's kill switch, kept on this router's disk until the cluster has taken it. */
final class KillRequest {
    private static final Logger LOG = LoggerFactory.getLogger(KillRequest.class);
    private static final String FILE = "kill-request";
    private static final long RETRY_NS = 100 * Time.MILLIS;

    private final Host host;
    private final Loop loop;
    private final Path dataDir;
    private final Path folder;
    private final Supplier<Front> front;
    private final Executor worker;
    private final Consumer<Boolean> pending;

    /** Who asked; empty if nobody has. */
    private String by = "";

    /** Call it from outside any loop. Everything else is on the loop, to which the front belongs too. */
    KillRequest(Host host, Loop loop, Path dataDir, Supplier<Front> front, Consumer<Boolean> pending) {
        this.pending = pending;
        this.host = host;
        this.loop = loop;
        this.dataDir = dataDir;
        this.front = front;
        folder = dataDir.resolve("pull");
        worker = host.newWorker("kill-request");
        if (host.disk().exists(folder.resolve(FILE))) {
            String saved = StandardCharsets.UTF_8
                    .decode(WholeFiles.read(host.disk(), folder.resolve(FILE)))
                    .toString();
            loop.execute(() -> start(saved));
        }
    }

    /** Tells why the request could not be saved, or nothing. A bad disk must not keep children live. */
    void make(String operator, Consumer<String> saved) {
        worker.execute(() -> {
            String failure = save(operator);
            loop.execute(() -> {
                start(operator);
                saved.accept(failure);
            });
        });
    }

    private String save(String operator) {
        try {
            WholeFiles.replace(host.disk(), folder, FILE, operator.getBytes(StandardCharsets.UTF_8));
            host.disk().syncFolder(dataDir);
            return "";
        } catch (UncheckedIOException e) {
            return String.valueOf(e.getMessage());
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
    }
}
