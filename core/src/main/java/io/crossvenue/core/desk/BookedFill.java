package io.crossvenue.core.desk;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An adjustment that stands for a lost fill. Its id follows from the fill, and its note names it. An id that has been undone
 * cannot return, so each later booking of the fill adds a number to the first one's id. Ids and notes are stored, so their
 * forms may never change.
 */
public record BookedFill(Adjustment adjustment, String childId, String execId) {
    public static final String ID_PREFIX = "missing-";

    private static final Pattern ID = Pattern.compile(ID_PREFIX + "[0-9a-f-]{36}(\\.[0-9]{1,6})?");
    private static final Pattern NOTE = Pattern.compile("reconciled: (.*) of (\\S+)");

    /** Null if the adjustment names no fill. */
    public static @Nullable BookedFill of(Adjustment adjustment) {
        Matcher note = NOTE.matcher(adjustment.note());
        return isId(adjustment.id()) && note.matches()
                ? new BookedFill(adjustment, note.group(2), note.group(1))
                : null;
    }

    public static String note(String execId, String childId) {
        return "reconciled: " + execId + " of " + childId;
    }

    public static boolean isId(String id) {
        return ID.matcher(id).matches();
    }

    /** Of the fill's first booking, given that of any. */
    public static String firstId(String id) {
        return id.contains(".") ? id.substring(0, id.indexOf('.')) : id;
    }

    /** Of the booking that follows the one with this id. */
    public static String nextId(String id) {
        int number = id.contains(".") ? Integer.parseInt(id.substring(id.indexOf('.') + 1)) : 1;
        return firstId(id) + "." + (number + 1);
    }

    /** Whether the cluster undid it because the fill came back, and has not booked the fill since. */
    public boolean gaveWay(Adjustments all) {
        Adjustment undo = all.get(Adjustment.undoId(adjustment.id()));
        return undo != null && undo.by().equals(Revision.UPKEEP) && all.get(nextId(adjustment.id())) == null;
    }

    /** The cluster's own next booking of the fill. */
    public Adjustment again() {
        return adjustment.repeated(nextId(adjustment.id()), Revision.UPKEEP);
    }
}
