package io.crossvenue.core.order;

import org.jspecify.annotations.Nullable;

/**
 * The MsgSeqNum under which a FIX engine first sent a request. A replay keeps it. It is stored.
 *
 * @param numbering shared by one engine's messages from one reset of its numbers until the next
 * @param sentMicros by the engine's clock
 */
public record MessageNumber(long numbering, long sequence, long sentMicros) {
    public boolean isBelow(@Nullable MessageNumber other) {
        return other != null && numbering == other.numbering && sequence < other.sequence;
    }

    public boolean isAbove(@Nullable MessageNumber other) {
        return other != null && other.isBelow(this);
    }

    /** For where numbers may have been used twice unnoticed: by a standby, or by an engine that has lost the end of its store. */
    public boolean isAboveAndNoOlderThan(@Nullable MessageNumber other) {
        return other != null && isAbove(other) && sentMicros >= other.sentMicros;
    }
}
