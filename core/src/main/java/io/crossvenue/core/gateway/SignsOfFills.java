package io.crossvenue.core.gateway;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Signs that a resting child has traded more than its reports say: the feed showed less than the child's size at its
 * price, or the venue refused to cancel it. They prove nothing, so they never free the child's size. They only keep its
 * order from holding other size in its place. All times are on the venue's clock.
 */
final class SignsOfFills {
    private static final int LOWS_MAX = 8;

    /** By time, the least that the child's level has shown since then, so the sizes rise. Null while there is none. */
    private @Nullable NavigableMap<Long, Long> lows;

    /** The child was on the book by this time, so all that the feed shows after it bounds the child. */
    private long arrivedMicros = Long.MAX_VALUE;

    /** The reports account for every fill up to this time. */
    private long reportedMicros;

    /** From this time on, our own cancel may be why the level is smaller. */
    private long cancelledMicros = Long.MAX_VALUE;

    /** The feed's time when the level last changed after the cancel had left. */
    private long changedAfterMicros = Long.MIN_VALUE;

    /** The level's last change before any cancel, if it has fallen since the feed last gave a time. */
    private @Nullable Undated undated;

    private boolean cancelRefused;

    /** An answer has contradicted the feed, which may leave out deep levels. */
    private boolean feedMisleads;

    /** The level came to have this size between the feed's last time and when that was heard. */
    private record Undated(long size, long feedMicros, long heardMicros) {}

    /** The venue says that so much of the child was working at that time. */
    void reported(long size, long asOfMicros, boolean answer) {
        if (lows != null) {
            NavigableMap<Long, Long> explained = lows.headMap(asOfMicros, true);
            feedMisleads |= answer && explained.values().stream().anyMatch(low -> low < size);
            explained.clear();
            lows = lows.isEmpty() ? null : lows;
        }
        arrivedMicros = Math.min(arrivedMicros, asOfMicros);
        reportedMicros = Math.max(reportedMicros, asOfMicros);
    }

    void cancelSent(long atMicros) {
        cancelledMicros = Math.min(cancelledMicros, atMicros);
    }

    void cancelRefused() {
        cancelRefused = true;
    }

    /**
     * The level has changed since the feed's last whole batch. Returns whether that may have happened before any cancel.
     * Once a cancel has left, only the end of the batch can tell, so the change counts when {@link #showsNow} is called.
     */
    boolean levelChanged(long sizeBefore, long size, long feedMicros, long heardMicros) {
        if (cancelledMicros == Long.MAX_VALUE) {
            boolean fallen = size < sizeBefore || (undated != null && undated.feedMicros == feedMicros);
            undated = fallen ? new Undated(size, feedMicros, heardMicros) : null;
            shows(sizeBefore, feedMicros);
            // A change that may be older than the child gets its earliest time, and any other its latest.
            shows(
                    size,
                    feedMicros < arrivedMicros
                            ? feedMicros + 1
                            : Math.max(heardMicros, Math.max(feedMicros, reportedMicros) + 1));
        } else {
            changedAfterMicros = feedMicros;
        }
        return feedMicros < cancelledMicros;
    }

    /** The feed, last whole at that time, shows so much of the child. */
    void showsNow(long size, long feedMicros) {
        boolean bounds = feedMicros > arrivedMicros && cancelledMicros == Long.MAX_VALUE;
        shows(size, bounds ? Math.max(feedMicros, reportedMicros + 1) : feedMicros);
    }

    /** The child's level had this size at that time. */
    private void shows(long size, long atMicros) {
        if (atMicros <= Math.max(reportedMicros, changedAfterMicros) || atMicros >= cancelledMicros) {
            return;
        }
        if (lows == null) {
            lows = new TreeMap<>();
        }
        lows.entrySet().removeIf(low -> low.getValue() > size || (low.getValue() == size && low.getKey() < atMicros));
        if (lows.size() < LOWS_MAX) {
            lows.putIfAbsent(lows.isEmpty() ? atMicros : Math.max(atMicros, lows.lastKey()), size);
        }
    }

    /**
     * The most that the child seems to have left. A fall that the feed has yet to date is taken to have happened when it
     * was heard. The feed's next time replaces that guess.
     *
     * @param shown what the feed, last whole at {@code feedMicros}, shows of the child
     */
    long mostLeft(long shown, long feedMicros) {
        if (cancelRefused) {
            return 0;
        } else if (feedMisleads) {
            return Long.MAX_VALUE;
        }
        long dated = lows == null ? Long.MAX_VALUE : lows.firstEntry().getValue();
        return undated != null && undated.feedMicros == feedMicros && undated.heardMicros > reportedMicros
                ? Math.min(dated, Math.max(undated.size, shown))
                : dated;
    }
}
