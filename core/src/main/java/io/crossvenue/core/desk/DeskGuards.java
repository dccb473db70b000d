package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.List;

/** Keeps out a change that was worked out from another version of the desk. */
public final class DeskGuards {
    private DeskGuards() {}

    /** Throws a {@link Refusal} unless every guard in the change holds. */
    public static void check(DeskHistory history, DeskChange change) {
        DeskChanges.each(change, DeskChange.IfStillAt.class)
                .forEach(guard -> requireStillAt(history, guard.revision(), guard.hash()));
        DeskChanges.each(change, DeskChange.IfNotEditedSince.class).forEach(guard -> {
            List<Revision> since = history.since(guard.version());
            if (since == null
                    || !since.stream().allMatch(revision -> revision.by().equals(Revision.UPKEEP))) {
                throw cameSecond();
            }
        });
        DeskChanges.each(change, DeskChange.IfNotSwitchedSince.class).forEach(guard -> {
            List<Revision> since = history.since(guard.version());
            if (since == null
                    || since.stream()
                            .flatMap(revision -> DeskChanges.each(revision.change(), DeskChange.SetKill.class))
                            .anyMatch(set -> set.kill().equals(guard.kill()))) {
                throw new Refusal(Refusal.Kind.CONFLICT, "another change to the switch came first");
            }
        });
    }

    static void requireStillAt(DeskHistory history, int revision, long hash) {
        if (revision != history.version().revision()
                || (hash != 0 && hash != history.version().hash())) {
            throw cameSecond();
        }
    }

    private static Refusal cameSecond() {
        return new Refusal(Refusal.Kind.CONFLICT, "another change to the desk came first");
    }
}
