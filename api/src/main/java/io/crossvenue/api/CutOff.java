package io.crossvenue.api;

import java.util.concurrent.TimeUnit;

/**
 * Notices that a router has had no leader of any shard in reach for a while. Its sessions and streams would look
 * healthy and tell of no fills, so they are ended, and their traders move to another router.
 */
public final class CutOff {
    public static final String WHY = "this router is cut off from the cluster; connect to another";

    private static final int SECONDS = 10;

    private final ApiThread apiThread;
    private final Runnable then;
    private int seconds;

    private CutOff(ApiThread apiThread, Runnable then) {
        this.apiThread = apiThread;
        this.then = then;
    }

    /** Call it on the API thread's loop. The task runs there, again and again while the router stays cut off. */
    public static void watch(ApiThread apiThread, Runnable then) {
        new CutOff(apiThread, then).checkLater();
    }

    private void checkLater() {
        apiThread.loop().schedule(TimeUnit.SECONDS.toNanos(1), () -> {
            seconds = apiThread.front().anyLeaderInReach() ? 0 : seconds + 1;
            if (seconds == SECONDS) {
                seconds = 0;
                then.run();
            }
            checkLater();
        });
    }
}
