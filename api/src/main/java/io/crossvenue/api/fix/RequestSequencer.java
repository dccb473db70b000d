package io.crossvenue.api.fix;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests that share a name one after the other, and all others at once. Without it, a cancel sent right behind
 * its order could overtake the order during a failover, and be told that there is none.
 */
final class RequestSequencer {
    private final Executor executor;
    /** Oldest first. A request starts once it is first under each of its names. */
    private final Map<Object, Set<Place>> lines = new HashMap<>();

    RequestSequencer(Executor executor) {
        this.executor = executor;
    }

    /** The work is given a task that gives up its place. The same task is returned, and may be run before the work starts. */
    Runnable take(List<?> names, Consumer<Runnable> work) {
        Place place = new Place(names, work);
        names.forEach(name ->
                lines.computeIfAbsent(name, unused -> new LinkedHashSet<>()).add(place));
        place.startIfFirst(Runnable::run);
        return place::leave;
    }

    private final class Place {
        private final List<?> names;
        private final Consumer<Runnable> work;
        private boolean started;

        Place(List<?> names, Consumer<Runnable> work) {
            this.names = names;
            this.work = work;
        }

        void startIfFirst(Executor starter) {
            if (!started && names.stream().allMatch(name -> equals(first(name)))) {
                started = true;
                starter.execute(() -> work.accept(this::leave));
            }
        }

        void leave() {
            for (Object name : names) {
                lines.computeIfPresent(name, (unused, line) -> line.remove(this) && line.isEmpty() ? null : line);
            }
            for (Object name : names) {
                Place next = first(name);
                if (next != null) {
                    next.startIfFirst(executor);
                }
            }
        }
    }

    private @Nullable Place first(Object name) {
        Set<Place> line = lines.get(name);
        return line == null ? null : line.iterator().next();
    }
}
