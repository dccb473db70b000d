package io.crossvenue.venue.gateway;

import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;

/** Loses or delays replies, and records that it has. */
public final class ReplyFaults {
    private final Context context;
    private final Recorder recorder;

    public ReplyFaults(Context context, Recorder recorder) {
        this.context = context;
        this.recorder = recorder;
    }

    public void unlessLost(Fault lost, Fault late, String id, Runnable delivery) {
        if (context.strikes(lost)) {
            recorder.withheld(id);
        } else if (context.strikes(late)) {
            recorder.withheld(id);
            context.late(delivery);
        } else {
            delivery.run();
        }
    }
}
