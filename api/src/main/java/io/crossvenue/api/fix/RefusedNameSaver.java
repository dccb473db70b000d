package io.crossvenue.api.fix;

import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Saves one API thread's {@link RefusedNames}, one call at a time, so that a flood of refusals shares a few log entries. */
final class RefusedNameSaver {
    private static final int BATCH_MAX = 500;
    private static final int BATCHES_MAX = 20;

    private final Front front;
    private final Deque<Batch> waiting = new ArrayDeque<>();
    private boolean saving;

    private record Batch(List<RefusedNames.Name> names, CompletableFuture<Boolean> saved) {}

    RefusedNameSaver(Front front) {
        this.front = front;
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
