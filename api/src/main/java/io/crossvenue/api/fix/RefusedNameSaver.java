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
    /** Names whose refusals have been told already. */
    private final Map<OrderKey, RefusedNames.Name> unsaved = new HashMap<>();

    private boolean saving;
    private int retrying;

    private record Batch(List<RefusedNames.Name> names, CompletableFuture<Boolean> saved) {}

    RefusedNameSaver(Front front, Loop loop) {
        this.front = front;
        this.loop = loop;
    }

    /** As {@link Front#refusedName}, and it also knows the names that are still being tried. */
    CompletableFuture<RefusedNames.Name> find(OrderKey key) {
        RefusedNames.Name name = unsaved.get(key);
        return name == null ? front.refusedName(key) : CompletableFuture.completedFuture(name);
    }

    /** Tries until the name is saved, unless too many others are being tried. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void keep(RefusedNames.Name name) {
        unsaved.put(name.key(), name);
        save(name).thenAccept(saved -> {
            if (saved || retrying >= BATCH_MAX * BATCHES_MAX / 2) {
                unsaved.remove(name.key());
                return;
            }
            retrying++;
            loop.schedule(RETRY_NS, () -> {
                retrying--;
                keep(name);
            });
        });
    }

    /** Tells whether the name was saved. */
    CompletableFuture<Boolean> save(RefusedNames.Name name) {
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
