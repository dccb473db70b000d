package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A clock that moves only when told. */
final class ManualTime implements Time {
    static final long START_MICROS = 1_800_000_000_000_000L;

    private final TreeMap<Long, Deque<Runnable[]>> alarms = new TreeMap<>();
    private SlicedJobs jobs = new SlicedJobs(this);
    private long nowNs;
    long skewMicros;
    /** How far the fastest clock is ahead of the shard's time, while no agreed time is known. */
    long doubtMicros;

    int alarmsSet;

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return trueMicros() + skewMicros;
    }

    @Override
    public long latestMicros() {
        return wallMicros() + doubtMicros;
    }

    long trueMicros() {
        return START_MICROS + nowNs / 1_000;
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        alarmsSet++;
        Runnable[] slot = {task};
        alarms.computeIfAbsent(nowNs + delayNs, at -> new ArrayDeque<>()).add(slot);
        return () -> slot[0] = () -> {};
    }

    @Override
    public void inSlices(BooleanSupplier step) {
        jobs.run(step);
    }

    void advance(long millis, Runnable afterEach) {
        long end = nowNs + millis * MILLIS;
        while (!alarms.isEmpty() && alarms.firstKey() <= end) {
            nowNs = alarms.firstKey();
            alarms.pollFirstEntry().getValue().forEach(slot -> slot[0].run());
            afterEach.run();
        }
        nowNs = end;
    }

    void dropAlarms() {
        alarms.clear();
        jobs = new SlicedJobs(this);
    }
}
