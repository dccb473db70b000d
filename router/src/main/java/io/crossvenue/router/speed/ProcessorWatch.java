package io.crossvenue.router.speed;

import io.crossvenue.platform.ProcessorTimes;
import java.util.function.Supplier;

/**
 * Whether a router's machine leaves it its processors. The router's own work never counts, since that would follow the lead.
 * So routers that share a busy machine are all alike.
 */
final class ProcessorWatch {
    private static final double SHORT_UP_TO = 0.6;
    private static final double AMPLE_FROM = 0.75;

    /** Other processes take nothing from the router while more of the time than this is idle. */
    private static final double FULL_IDLE_SHARE = 0.1;

    private final Supplier<ProcessorTimes> times;
    private ProcessorTimes last = ProcessorTimes.UNKNOWN;
    private int ampleSeconds;

    ProcessorWatch(Supplier<ProcessorTimes> times) {
        this.times = times;
    }

    /** Call it once a second. */
    SpeedMessage.Processors take() {
        ProcessorTimes now = times.get();
        ProcessorTimes second = last.equals(ProcessorTimes.UNKNOWN) ? last : now.since(last);
        last = now;
        long ran = second.own() + second.others();
        if (ran == 0) {
            return SpeedMessage.Processors.FAIR;
        }
        double leftByHost = (double) ran / (ran + second.stolen());
        double left = leftByHost * (1 - (double) second.others() / (ran + second.idle()));
        boolean full = second.idle() <= FULL_IDLE_SHARE * second.total();
        ampleSeconds = left >= AMPLE_FROM ? Math.min(ampleSeconds + 1, SpeedRanking.SECONDS_KEPT) : 0;
        if ((full ? left : leftByHost) <= SHORT_UP_TO) {
            return SpeedMessage.Processors.SHORT;
        }
        return ampleSeconds == SpeedRanking.SECONDS_KEPT ? SpeedMessage.Processors.AMPLE : SpeedMessage.Processors.FAIR;
    }
}
