package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import java.util.function.Consumer;

/** Counts the times that one leader loses one venue's session, and alerts once for each run of them. */
final class SessionLosses {
    /** Failovers and a pull each cost a leader one loss. */
    private static final int ALERT_AT = 5;

    /** A loss begins a new run if the last one was this long ago. */
    private static final long CALM_NS = 30_000 * Time.MILLIS;

    private final Host host;
    private final Time time;
    private final Consumer<String> alert;
    private long inRun;
    private long lastNs;

    /** The alert's text follows the venue's name. */
    SessionLosses(Host host, Time time, Consumer<String> alert) {
        this.host = host;
        this.time = time;
        this.alert = alert;
        lastNs = time.nowNs();
    }

    void add(String why) {
        host.count(RouterEvent.VENUE_SESSION_LOST);
        inRun = time.nowNs() - lastNs < CALM_NS ? inRun + 1 : 1;
        lastNs = time.nowNs();
        if (inRun >= ALERT_AT) {
            host.count(RouterEvent.VENUE_SESSION_UNSTEADY);
        }
        if (inRun == ALERT_AT) {
            alert.accept("has lost its order session " + ALERT_AT + " times in a row (" + why
                    + "). Another cluster or program may be logging on under the same name and displacing it");
        }
    }
}
