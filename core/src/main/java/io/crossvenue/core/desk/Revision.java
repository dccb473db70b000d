package io.crossvenue.core.desk;

import io.crossvenue.core.ChangeDate;
import java.util.Objects;

/**
 * A change to the desk, on the record.
 *
 * @param number from 1, with no gaps
 * @param token tells a repeat of one request from a second request
 * @param parentHash of the {@link DeskVersion} that it follows; 0 in revisions of the first release
 * @param date of its request, if it had one
 */
public record Revision(
        int number, long token, String by, long atMicros, DeskChange change, long parentHash, ChangeDate date) {
    /** The author of the first revision, and of each that adds a venue from the cluster's file. */
    public static final String CONFIGURATION = "configuration";

    /** The author of the results that venues report, and of retirements for age. No trader can have this name. */
    public static final String UPKEEP = "desk upkeep";

    public Revision {
        date = Objects.requireNonNullElse(date, ChangeDate.NONE);
    }

    /** One that may follow any desk with the number before its own. */
    public Revision(int number, long token, String by, long atMicros, DeskChange change) {
        this(number, token, by, atMicros, change, 0, ChangeDate.NONE);
    }

    public static Revision following(DeskVersion parent, long token, String by, long atMicros, DeskChange change) {
        return new Revision(parent.revision() + 1, token, by, atMicros, change, parent.hash(), ChangeDate.NONE);
    }

    public Revision with(DeskChange other) {
        return new Revision(number, token, by, atMicros, other, parentHash, date);
    }

    public Revision with(ChangeDate other) {
        return new Revision(number, token, by, atMicros, change, parentHash, other);
    }

    /** Its request's date, or else the moment at which it was saved. */
    public ChangeDate dated() {
        return date.equals(ChangeDate.NONE) ? ChangeDate.at(atMicros) : date;
    }
}
