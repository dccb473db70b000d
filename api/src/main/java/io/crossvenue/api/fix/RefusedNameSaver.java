package io.crossvenue.api.fix;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Saves one API thread's {@link RefusedNames}, one call at a time, so that a flood of refusals shares a few log entries. */
final class RefusedNameSaver {
    private static final int BATCH_MAX = 500;
    private static final int BATCHES_MAX = 20;
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Front front;
    private final Loop loop;
    private final Deque<Batch> waiting = new ArrayDeque<>();
    /** What each name that is being tried was last used for. */
    private final Map<OrderKey, RefusedNames.Name> latest = new HashMap<>();

    private boolean saving;
    private int retrying;

    private record Batch(List<RefusedNames.Name> names, CompletableFuture<Boolean> saved) {}

    RefusedNameSaver(Front front, Loop loop) {
        this.front = front;
        this.loop = loop;
    }

    /** Tries until the name is saved or has been used again, unless too many others are being tried. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void keep(RefusedNames.Name name, Runnable saved) {
        CompletableFuture<Boolean> attempt = save(name);
        if (name.readBy().isEmpty()) {
            latest.put(name.key(), name);
        }
        attempt.thenAccept(done -> {
            if (done || retrying >= BATCH_MAX * BATCHES_MAX / 2) {
                latest.remove(name.key(), name);
                if (done) {
                    saved.run();
                }
                return;
            }
            retrying++;
            loop.schedule(RETRY_NS, () -> {
                retrying--;
                if (!name.readBy().isEmpty() || name.equals(latest.get(name.key()))) {
                    keep(name, saved);
                }
            });
        });
    }

    /** Tells whether the name was saved. */
    CompletableFuture<Boolean> save(RefusedNames.Name name) {
        if (name.readBy().isEmpty()) {
            latest.remove(name.key());
        }
        if (waiting.isEmpty() || waiting.getLast().names.size() == BATCH_MAX) {
            if (waiting.size() == BATCHES_MAX) {
                return CompletableFuture.completedFuture(false);
            }
            waiting.addLast(new Batch(new ArrayList<>(), new CompletableFuture<>()));
        }
        Batch batch = waiting.getLast();
        batch.names.add(name);
        saveNext();
        return batch.saved;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void saveNext() {
        if (saving || waiting.isEmpty()) {
            return;
        }
        saving = true;
        Batch batch = waiting.removeFirst();
        front.saveRefusedNames(List.copyOf(batch.names)).whenComplete((unused, failure) -> {
            batch.saved.complete(failure == null);
            saving = false;
            saveNext();
        });
    }
}
