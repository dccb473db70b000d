package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.WireCodec;
import java.io.UncheckedIOException;

/** The one place where a call becomes bytes. What fails here never waits for a leader, so it cannot fail again later. */
final class CallEncoder {
    /** A call becomes at most one command, so this also bounds what a caller can put in a log entry. */
    static final int BYTES_MAX = 4 << 20;

    private CallEncoder() {}

    /** Throws a {@link Refusal} for a call that no leader could take. */
    static byte[] encode(CallEnvelope envelope) {
        byte[] frame;
        try {
            frame = WireCodec.encode(envelope);
        } catch (UncheckedIOException e) {
            throw new Refusal(Refusal.Kind.INVALID, "the request holds text that is not valid Unicode");
        }
        Refusal.require(frame.length <= BYTES_MAX, "the request is larger than " + BYTES_MAX + " bytes");
        return frame;
    }

    /** Throws a {@link Refusal} for invalid terms. A change to the desk is checked whole, before {@link DeskCalls} slices it. */
    static void check(Call call) {
        if (call instanceof Call.Submit submit) {
            submit.key().checked();
            submit.terms().checked();
        } else if (call instanceof Call.Amend amend) {
            amend.amendment().checked();
        } else if (call instanceof Call.CancelOrBar cancel) {
            cancel.key().checked();
        } else if (call instanceof Call.RenewLease renew) {
            renew.lease().checked();
        } else if (call instanceof Call.ShowQuote quote) {
            quote.terms().checked();
        }
    }
}
