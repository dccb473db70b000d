package io.crossvenue.api.fix.session;

/**
 * Lets any router continue a session whose sequence numbers it has never seen. Our numbers always stay below 100 times
 * the trader's next one, so a Logon numbered n can be answered at 100 n. The trader's engine then sees a gap, which we
 * fill, and never a number that is too low, which it would not forgive.
 *
 * <p>When we talk much more than the trader, a TestRequest makes it spend a number. We need not wait for the answer:
 * an engine that has read what follows the request has answered it.
 */
final class SequenceNumbers {
    static final int STRIDE = 100;
    /** Most engines keep sequence numbers in 32 bits. */
    static final long SEQUENCE_MAX = Integer.MAX_VALUE;
    /** Leaves a session that is continued room for over a hundred million more messages. */
    static final long LOGON_SEQUENCE_MAX = 20_000_000;
    /** For the heartbeats and the Logout that a silent trader is still sent. */
    private static final int SPARE = 10;

    /** The trader has spent this number, or will have when it has read all that we sent. */
    private long spent;

    static long firstAnswering(long logonSequence) {
        return logonSequence <= 1 ? 1 : Math.min(logonSequence, LOGON_SEQUENCE_MAX + 1) * STRIDE;
    }

    void heard(long sequence) {
        spent = Math.max(spent, sequence);
    }

    /** Whether a TestRequest must go before this number is used. The caller then sends one. */
    boolean needsTestRequest(long nextOut) {
        boolean needed = nextOut + SPARE >= (spent + 1) * STRIDE;
        if (needed) {
            spent++;
        }
        return needed;
    }
}
