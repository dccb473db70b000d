package io.crossvenue.fix;

import io.crossvenue.platform.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A FIX connection's one timer: it waits for the Logon, then sends heartbeats and notices silence. */
final class Pulse {
    private final Loop loop;
    private final FixSettings settings;
    private final FixLink connection;
    private Loop.@Nullable Timer timer;
    /** 0 until this end's Logon. */
    private long beatNs;

    private long sentNs;
    private long heardNs;
    private long testedNs;
    private boolean testing;
    private boolean deaf;

    Pulse(Loop loop, FixSettings settings, FixLink connection) {
        this.loop = loop;
        this.settings = settings;
        this.connection = connection;
    }

    void start() {
        heard();
        wakeIn(TimeUnit.MILLISECONDS.toNanos(settings.logonTimeoutMs()));
    }

    void beatEvery(int seconds) {
        beatNs = TimeUnit.SECONDS.toNanos(Math.max(1, seconds));
        wakeIn(Math.min(beatNs, TimeUnit.MILLISECONDS.toNanos(settings.logonTimeoutMs())));
    }

    void stop() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    void sent() {
        sentNs = loop.nowNs();
    }

    void heard() {
        heardNs = loop.nowNs();
        testing = false;
    }

    void deaf(boolean now) {
        if (deaf != now) {
            deaf = now;
            heard();
        }
    }

    long silentNs() {
        return deaf ? 0 : loop.nowNs() - heardNs;
    }

    private void check() {
        timer = null;
        if (connection.heardLogon() && beatNs > 0) {
            keepAlive(loop.nowNs());
            return;
        }
        long leftNs = TimeUnit.MILLISECONDS.toNanos(settings.logonTimeoutMs()) - silentNs();
        if (leftNs > 0) {
            wakeIn(beatNs > 0 ? Math.min(beatNs, leftNs) : leftNs);
        } else {
            connection.close("no logon within " + settings.logonTimeoutMs() + " ms");
        }
    }

    // Silence is timed from a test request, so a process that was itself paused gives the other end a chance to answer.
    private void keepAlive(long nowNs) {
        long patienceNs = beatNs * settings.patienceBeats();
        long quietNsMax = beatNs + beatNs / 2;
        if (testing && nowNs - testedNs >= patienceNs) {
            connection.close("silent for " + TimeUnit.NANOSECONDS.toMillis(silentNs()) + " ms");
            return;
        }
        if (!testing && silentNs() >= quietNsMax) {
            testing = true;
            testedNs = nowNs;
            connection.begin('1').text(Tag.TEST_REQ_ID, "alive").send();
        } else if (nowNs - sentNs >= beatNs) {
            connection.begin('0').send();
        }
        wakeIn(Math.min(sentNs + beatNs - nowNs, testing ? testedNs + patienceNs - nowNs : quietNsMax - silentNs()));
    }

    private void wakeIn(long delayNs) {
        stop();
        if (connection.isOpen()) {
            timer = loop.schedule(Math.max(0, delayNs), this::check);
        }
    }
}
