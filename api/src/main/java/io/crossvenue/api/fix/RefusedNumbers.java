package io.crossvenue.api.fix;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The MsgSeqNums of a trader's messages that may have been refused. The newest are kept one by one. Of the others only the
 * highest is kept, and every number up to it is in doubt.
 */
final class RefusedNumbers {
    static final int LISTED_MAX = 256;

    private final NavigableSet<Long> listed;
    private long through;

    RefusedNumbers(long through, List<Long> listed) {
        this.through = through;
        this.listed = new TreeSet<>(listed);
    }

    static RefusedNumbers through(long sequence) {
        return new RefusedNumbers(sequence, List.of());
    }

    /** With every number up to this one in doubt too. */
    RefusedNumbers andThrough(long sequence) {
        return new RefusedNumbers(Math.max(through, sequence), listed());
    }

    RefusedNumbers copy() {
        return new RefusedNumbers(through, listed());
    }

    long through() {
        return through;
    }

    List<Long> listed() {
        return List.copyOf(listed);
    }

    long last() {
        return listed.isEmpty() ? through : Math.max(through, listed.last());
    }

    boolean contains(long sequence) {
        return sequence <= through || listed.contains(sequence);
    }

    boolean lists(long sequence) {
        return listed.contains(sequence);
    }

    void add(long sequence) {
        if (sequence > 0 && listed.add(sequence) && listed.size() > LISTED_MAX) {
            mergeBefore(listed.first() + 1);
        }
    }

    /** Nothing is lost for messages that have been answered: each was either refused or took effect. */
    void mergeBefore(long sequence) {
        while (!listed.isEmpty() && listed.first() < sequence) {
            long oldest = listed.first();
            listed.remove(oldest);
            through = Math.max(through, oldest);
        }
    }
}
