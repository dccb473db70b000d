package io.crossvenue.replication.recovery;

import io.crossvenue.replication.Group;
import io.crossvenue.replication.HistoryDoubt;
import io.crossvenue.replication.log.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether the log that a recovery has chosen may lack committed entries, and words the doubt. */
record Suspicion(Group group, Map<Integer, Standing> standings, Position newest) {
    /** An entry was committed on a majority, so it can be missing only if a majority may have lost it. */
    Optional<HistoryDoubt> ofUnwitnessedStart(long serial) {
        List<Integer> unproven = group.routers().stream()
                .filter(router -> {
                    Standing standing = standings.get(router);
                    return standing == null
                            || standing.phase() == Standing.Phase.UNWITNESSED
                            || standing.hasForgotten(newest);
                })
                .sorted()
                .toList();
        String text = "Routers " + unproven + " started with nothing to show that their disks were current."
                + " If they were restored from backups, everything after " + newest + " is missing.";
        return unproven.size() < group.majority()
                ? Optional.empty()
                : Optional.of(new HistoryDoubt(HistoryDoubt.Kind.UNWITNESSED_START, serial, text));
    }

    HistoryDoubt ofLoss(long serial, List<Integer> vouchedWithout) {
        Position witnessed = standings.values().stream()
                .map(Standing::witnessed)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return new HistoryDoubt(
                HistoryDoubt.Kind.LOSS,
                serial,
                "An operator vouched for a recovery without the data of routers " + vouchedWithout
                        + ". Orders, cancels, fills and changes to the desk after " + newest + " may be missing."
                        + (witnessed.isAfter(newest) ? " The log once reached " + witnessed + "." : ""));
    }
}
