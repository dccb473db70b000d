package io.crossvenue.virtual;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.ProcessorTimes;
import io.crossvenue.platform.Tls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One simulated process, from its start until it dies, with the faults that can be done to it. */
public final class VirtualHost implements Host {
    /** Monotonic clocks of different processes have nothing in common. */
    final long originNs;

    final Set<Endpoint> endpoints = new LinkedHashSet<>();

    private final World world;
    private final Machine machine;
    private final List<VirtualLoop> virtualLoops = new ArrayList<>();
    private final SplittableRandom random;
    private boolean alive = true;
    private int pauses;
    private @Nullable Delay starvation;
    private ProcessorTimes processorTimes = ProcessorTimes.UNKNOWN;
    private double withheldShare;
    private long skewMicros;
    private @Nullable Trap trap;
    private @Nullable Runnable beforeClockReading;
    private Runnable onDeath = () -> {};

    VirtualHost(World world, Machine machine) {
        this.world = world;
        this.machine = machine;
        random = world.random.split();
        originNs = random.nextLong(1L << 50);
    }

    public Machine machine() {
        return machine;
    }

    public boolean alive() {
        return alive;
    }

    /** Runs start-up code now, as the process's main thread would: a failure halts it, and a fault may strike. */
    public void boot(Runnable main) {
        try {
            main.run();
        } catch (RuntimeException | Crash e) {
            failed("could not start", e);
        }
    }

    /** As SIGKILL: connections are reset, and what was written to files stays in the machine's cache. */
    public void kill() {
        if (alive) {
            alive = false;
            world.virtualNetwork.unbind(this);
            List.copyOf(endpoints).forEach(Endpoint::abandon);
            onDeath.run();
        }
    }

    /** Told at the instant of death, whatever its cause. */
    public void onDeath(Runnable listener) {
        onDeath = listener;
    }

    /** As SIGSTOP, until as many calls of {@link #resume}. The machine still accepts connections and bytes. */
    public void pause() {
        pauses++;
    }

    public long skewMicros() {
        return skewMicros;
    }

    public boolean starved() {
        return starvation != null;
    }

    public boolean paused() {
        return pauses > 0;
    }

    public void resume() {
        if (pauses > 0 && --pauses == 0) {
            virtualLoops.forEach(VirtualLoop::resume);
        }
    }

    /** Called from {@link #atStep} or before a reading of a clock, this stops a task halfway: the rest of it happens that much later. */
    public void pauseFor(Duration time) {
        pauseFor(time, wakingNs -> {});
    }

    /** The same. As the pause ends, {@code ended} hears how much longer the thread that it stopped needs before its next task. */
    public void pauseFor(Duration time, LongConsumer ended) {
        VirtualLoop stopped = world.running != null && world.running.process == this ? world.running : null;
        pause();
        world.schedule(time.toNanos(), () -> {
            resume();
            ended.accept(stopped == null ? 0 : Math.max(0, stopped.busyUntilNs - world.nowNs()));
        });
        if (stopped != null) {
            stopped.block(time.toNanos());
        }
    }

    /** Stops the threads of this name for a while. The process's others run on. */
    public void stall(String thread, Duration time) {
        virtualLoops.stream().filter(loop -> loop.name.equals(thread)).forEach(loop -> loop.stall(time.toNanos()));
    }

    /** As {@link #stall}, but the threads are seen to be at work. */
    public void keepBusy(String thread, Duration time) {
        virtualLoops.stream().filter(loop -> loop.name.equals(thread)).forEach(loop -> loop.compute(time.toNanos()));
    }

    /** Whether a thread of this name has a connection that was made to this address. */
    public boolean links(String thread, Address server) {
        return endpoints.stream().anyMatch(endpoint -> endpoint.links(thread, server));
    }

    /** Whether a thread of this name has, in its present turn, put work off until the next. */
    public boolean hasWorkLeft(String thread) {
        return virtualLoops.stream().anyMatch(loop -> loop.name.equals(thread) && loop.workLeft);
    }

    /** As on a machine with too few processors: each thread waits this long after each of its turns. Null ends that. */
    public void starve(@Nullable Delay betweenTurns) {
        starvation = betweenTurns;
    }

    /** From now on the machine says that its host withholds this share of its time. Only {@link #starve} slows anything. */
    public void withholdProcessors(double share) {
        processorTimes();
        withheldShare = share;
    }

    @Override
    public ProcessorTimes processorTimes() {
        long passedNs = world.horizonNs() - processorTimes.total();
        long stolenNs = (long) (withheldShare * passedNs);
        processorTimes = new ProcessorTimes(
                processorTimes.own() + passedNs - stolenNs, 0, processorTimes.stolen() + stolenNs, 0);
        return processorTimes;
    }

    /** Sets how far this process's wall clock is from true time. */
    public void skewClock(long millis) {
        skewMicros = millis * 1_000;
    }

    /**
     * Runs a fault in the middle of this process's work, once, replacing any that was waiting.
     *
     * @param where the steps that count; the machine is the receiver of a send, and otherwise this one
     * @param skip how many of them pass first
     */
    public void atStep(BiPredicate<Step, Machine> where, int skip, Runnable fault) {
        trap = new Trap(where, skip, fault);
    }

    /** Runs this whenever one of the process's tasks is about to read a clock, so that it can stall there. Null ends that. */
    public void beforeEachClockReading(@Nullable Runnable fault) {
        beforeClockReading = fault;
    }

    /** Forgets a fault that is still waiting for its step. */
    public void disarm() {
        trap = null;
    }

    @Override
    public Loop newLoop(String name) {
        return newVirtualLoop(name, false);
    }

    @Override
    public Executor newWorker(String name) {
        return newVirtualLoop(name, true);
    }

    /** TLS is not simulated. */
    @Override
    public Network network(@Nullable Tls tls) {
        return world.virtualNetwork;
    }

    @Override
    public Disk disk() {
        return new VirtualDisk(this, machine.disk());
    }

    @Override
    public Disk memory() {
        return new VirtualDisk(this, machine.memory());
    }

    @Override
    public long heapBytes() {
        return machine().heapBytes();
    }

    @Override
    public RandomGenerator newRandom() {
        return random.split();
    }

    @Override
    public boolean survivesBugs() {
        return world.survivesBugs;
    }

    @Override
    public void count(Enum<?> event) {
        if (alive) {
            world.count(event);
        }
    }

    @Override
    public void halt(String why, @Nullable Throwable cause) {
        failed(why, cause);
        throw new Crash();
    }

    /** What a dead process throws while it unwinds is of no interest. */
    void failed(String why, @Nullable Throwable cause) {
        if (alive) {
            world.halted(new Halt(this, world.nowNs(), why, cause));
            kill();
        }
    }

    void readsClock() {
        if (beforeClockReading != null && world.running != null && world.running.process == this) {
            beforeClockReading.run();
        }
    }

    long wallMicros() {
        return world.wallMicros() + skewMicros;
    }

    long waitForProcessorNs() {
        return starvation == null ? 0 : starvation.drawNs(random);
    }

    boolean runnable() {
        return alive && pauses == 0;
    }

    boolean armed() {
        return trap != null;
    }

    void step(Step step, Machine other) {
        checkAlive();
        Trap waiting = trap;
        if (waiting != null && waiting.where.test(step, other) && waiting.skip-- == 0) {
            trap = null;
            waiting.fault.run();
            checkAlive();
        }
    }

    void checkAlive() {
        if (!alive) {
            throw new Crash();
        }
    }

    private VirtualLoop newVirtualLoop(String name, boolean worker) {
        VirtualLoop virtualLoop = new VirtualLoop(world, this, name, worker);
        virtualLoops.add(virtualLoop);
        return virtualLoop;
    }

    private static final class Trap {
        final BiPredicate<Step, Machine> where;
        final Runnable fault;
        int skip;

        Trap(BiPredicate<Step, Machine> where, int skip, Runnable fault) {
            this.where = where;
            this.skip = skip;
            this.fault = fault;
        }
    }
}
