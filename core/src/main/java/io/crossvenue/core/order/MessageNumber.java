package io.crossvenue.core.order;

import org.jspecify.annotations.Nullable;

/**
 * The MsgSeqNum under which a FIX engine first sent a request. A replay keeps it. It is stored.
 *
 * @param numbering shared by one engine's messages from one reset of its numbers until the next
 * @param sentMicros by the engine's clock
 */
public record MessageNumber(long numbering, long sequence, long sentMicros) {
    /** A standby may use the same numbers unnoticed, so they count only where the times do not contradict them. */
    public boolean isBelow(@Nullable MessageNumber other) {
        return other != null && isLowerThan(other) && sentMicros <= other.sentMicros;
    }

    /** By the numbers alone. If the times contradict them, either a standby sent one of the two, or a clock was set back. */
    public boolean isLowerThan(@Nullable MessageNumber other) {
        return other != null && numbering == other.numbering && sequence < other.sequence;
    }

    public boolean isAbove(@Nullable MessageNumber other) {
        return other != null && other.isBelow(this);
    }
}
