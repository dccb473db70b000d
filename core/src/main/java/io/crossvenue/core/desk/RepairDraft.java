package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A {@link DeskRepair} in the making: its changes, the desk that they make, and what its alert will say. */
final class RepairDraft {
    /** The alert must fit one message. */
    private static final int NAMES_MAX = 200;

    private final List<DeskChange> changes = new ArrayList<>();
    private final List<String> restored = new ArrayList<>();
    private final List<String> leftOut = new ArrayList<>();
    private Desk desk;

    RepairDraft(Desk kept) {
        desk = kept;
    }

    Desk desk() {
        return desk;
    }

    List<DeskChange> changes() {
        return List.copyOf(changes);
    }

    String summary() {
        return "Put back: " + (restored.isEmpty() ? "nothing" : String.join(", ", restored)) + "."
                + (leftOut.isEmpty() ? "" : " Not put back: " + String.join("; ", leftOut) + ".");
    }

    boolean fits(DeskChange change) {
        try {
            after(change);
            return true;
        } catch (Refusal refusal) {
            return false;
        }
    }

    /** Returns whether the desk took it. */
    boolean restore(String what, DeskChange change) {
        try {
            desk = after(change);
        } catch (Refusal refusal) {
            leaveOut(what, refusal.detail());
            return false;
        }
        changes.add(change);
        restored.add(what);
        return true;
    }

    <T> void restoreRows(String what, Function<List<T>, DeskChange> put, Stream<T> missing) {
        List<T> rows = missing.toList();
        if (!rows.isEmpty()) {
            restore(count(rows, what), put.apply(rows));
        }
    }

    void leaveOut(String what, String why) {
        leftOut.add(what + ", because " + why);
    }

    /** Says nothing if there are no names. */
    void leaveOut(String prefix, Stream<String> names, String why) {
        List<String> all = names.distinct().toList();
        if (!all.isEmpty()) {
            leaveOut(
                    prefix
                            + String.join(", ", all.subList(0, Math.min(all.size(), NAMES_MAX)))
                            + (all.size() > NAMES_MAX ? " and " + (all.size() - NAMES_MAX) + " more" : ""),
                    why);
        }
    }

    static String count(List<?> rows, String what) {
        return rows.size() + " " + what + (rows.size() == 1 ? "" : "s");
    }

    private Desk after(DeskChange change) {
        return desk.after(Revision.following(desk.version(), 0, DeskRepair.AUTHOR, 0, change));
    }
}
