package io.crossvenue.api;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Notices that a router has been cut off for a while, from the whole cluster or from some shards. Its sessions and streams
 * would look healthy and tell of no fills there, so they are ended, and their traders move to another router.
 */
public final class CutOff {
    public static final String WHY = "this router is cut off from the cluster; connect to another";

    private static final int SECONDS = 10;

    private final ApiThread apiThread;
    private final Listener listener;
    private int seconds;

    /** The shards that have been out of reach at every look for so many seconds. */
    private List<Integer> away = List.of();

    private long awaySeconds;
    private long dueSeconds = SECONDS;

    /** It is called on the API thread's loop. */
    public interface Listener {
        /** No shard has had a leader in reach. It is called again and again while that lasts. */
        void fromAll();

        /** These shards may as well be down for every router, so it is called ever more seldom while that lasts. */
        void from(List<Integer> shards);
    }

    private CutOff(ApiThread apiThread, Listener listener) {
        this.apiThread = apiThread;
        this.listener = listener;
    }

    /** Call it on the API thread's loop. */
    public static void watch(ApiThread apiThread, Listener listener) {
        new CutOff(apiThread, listener).checkLater();
    }

    public static String why(List<Integer> shards) {
        return "this router cannot reach shard " + shards.get(0) + "; connect to another";
    }

    private void checkLater() {
        apiThread.loop().schedule(TimeUnit.SECONDS.toNanos(1), () -> {
            boolean anyInReach = apiThread.front().anyLeaderInReach();
            seconds = anyInReach ? 0 : seconds + 1;
            if (seconds == SECONDS) {
                seconds = 0;
                listener.fromAll();
            }
            check(anyInReach ? apiThread.front().shardsOutOfReach() : List.of());
            checkLater();
        });
    }

    private void check(List<Integer> outOfReach) {
        away = away.stream().filter(outOfReach::contains).toList();
        if (away.isEmpty()) {
            away = outOfReach;
            awaySeconds = 0;
            dueSeconds = SECONDS;
        } else if (++awaySeconds == dueSeconds) {
            dueSeconds *= 3;
            listener.from(away);
        }
    }
}
