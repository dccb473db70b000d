package io.crossvenue.api.fix;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests that share a name one after the other, and all others at once. Without it, a cancel sent right behind
 * its order could overtake the order during a failover, and be told that there is none.
 */
final class RequestSequencer {
    private final Executor executor;
    /** The end of each name's line. A request starts once it is first under each of its names. */
    private final Map<Object, Place> newest = new HashMap<>();

    RequestSequencer(Executor executor) {
        this.executor = executor;
    }

    /** The work is given a task that gives up its place. The same task is returned, and may be run before the work starts. */
    Runnable take(List<?> names, Consumer<Runnable> work) {
        Request request = new Request(work);
        for (int i = 0; i < names.size(); i++) {
            if (names.indexOf(names.get(i)) == i) {
                request.join(names.get(i));
            }
        }
        if (request.linesAhead == 0) {
            work.accept(request);
        }
        return request;
    }

    /** One request in one name's line. */
    private static final class Place {
        final Object name;
        final Request request;

        @Nullable
        Place ahead;

        @Nullable
        Place behind;

        Place(Object name, Request request) {
            this.name = name;
            this.request = request;
        }
    }

    /** Running it gives up its places. */
    private final class Request implements Runnable {
        private final Consumer<Runnable> work;
        private List<Place> places = new ArrayList<>(2);
        /** Those in which it is not first. */
        private int linesAhead;

        Request(Consumer<Runnable> work) {
            this.work = work;
        }

        void join(Object name) {
            Place place = new Place(name, this);
            places.add(place);
            place.ahead = newest.put(name, place);
            if (place.ahead != null) {
                place.ahead.behind = place;
                linesAhead++;
            }
        }

        @Override
        public void run() {
            List<Place> left = places;
            places = List.of();
            for (Place place : left) {
                unlink(place);
            }
            for (Place place : left) {
                Place next = place.behind;
                if (place.ahead == null && next != null && --next.request.linesAhead == 0) {
                    executor.execute(() -> next.request.work.accept(next.request));
                }
            }
        }

        private void unlink(Place place) {
            if (place.ahead != null) {
                place.ahead.behind = place.behind;
            }
            if (place.behind != null) {
                place.behind.ahead = place.ahead;
            } else if (place.ahead != null) {
                newest.put(place.name, place.ahead);
            } else {
                newest.remove(place.name);
            }
        }
    }
}
