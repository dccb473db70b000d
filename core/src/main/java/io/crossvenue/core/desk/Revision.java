package io.crossvenue.core.desk;

/**
 * A change to the desk, on the record.
 *
 * @param number from 1, with no gaps
 * @param token tells a repeat of one request from a second request
 * @param parentHash of the {@link DeskVersion} that it follows; 0 in revisions of the first release
 * @param dateMicros the earliest moment at which its request can have reached a router; 0 if it has none
 */
public record Revision(
        int number, long token, String by, long atMicros, DeskChange change, long parentHash, long dateMicros) {
    /** The author of the first revision, and of each that adds a venue from the cluster's file. */
    public static final String CONFIGURATION = "configuration";

    /** One that may follow any desk with the number before its own. */
    public Revision(int number, long token, String by, long atMicros, DeskChange change) {
        this(number, token, by, atMicros, change, 0, 0);
    }

    public static Revision following(DeskVersion parent, long token, String by, long atMicros, DeskChange change) {
        return new Revision(parent.revision() + 1, token, by, atMicros, change, parent.hash(), 0);
    }

    public Revision with(DeskChange other) {
        return new Revision(number, token, by, atMicros, other, parentHash, dateMicros);
    }
}
