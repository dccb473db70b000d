package io.crossvenue.api.fix;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs requests that share a name one after the other, and all others at once. Without it, a cancel sent right behind
 * its order could overtake the order during a failover, and be told that there is none.
 */
final class RequestSequencer {
    private final Executor executor;
    private final Map<Object, Turn> last = new HashMap<>();

    RequestSequencer(Executor executor) {
        this.executor = executor;
    }

    /** The work is given a task, which it runs once it has finished. */
    void take(List<?> names, Consumer<Runnable> work) {

        Turn turn = new Turn(names, work);
        for (Object name : names) {
            Turn before = last.put(name, turn);
            if (before != null && !before.equals(turn)) {
                before.followers.add(turn);
                turn.waitingFor++;
            }
        }
        if (turn.waitingFor == 0) {
            turn.start();
        }
    }

    private final class Turn {
        private final List<?> names;
        private final Consumer<Runnable> work;
        private final List<Turn> followers = new ArrayList<>();
        private int waitingFor;

        Turn(List<?> names, Consumer<Runnable> work) {
            this.names = names;
            this.work = work;
        }

        void start() {
            work.accept(this::finish);
        }

        private void finish() {

            names.forEach(name -> last.remove(name, this));
            for (Turn follower : followers) {
                if (--follower.waitingFor == 0) {
                    executor.execute(follower::start);
                }
            }
        }
    }
}
