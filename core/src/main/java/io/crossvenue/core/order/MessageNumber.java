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
        return other != null
                && numbering == other.numbering
                && sequence < other.sequence
                && sentMicros <= other.sentMicros;
    }

    public boolean isAbove(@Nullable MessageNumber other) {
        return other != null && other.isBelow(this);
    }
}
