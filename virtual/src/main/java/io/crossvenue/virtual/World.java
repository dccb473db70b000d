package io.crossvenue.virtual;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines, processes and the network between them, on virtual time in the caller's thread. The same seed and the same
 * calls give the same history.
 */
public final class World {
    /** What true wall clocks show when a world begins: the start of 2030. */
    public static final long EPOCH_MICROS = 1_893_456_000_000_000L;

    final SplittableRandom random;
    final VirtualNetwork virtualNetwork = new VirtualNetwork(this);
    Conditions conditions = Conditions.CALM;
    /** The thread whose task is running, or null while the world's driver is. */
    @Nullable
    VirtualLoop running;

    TurnListener turns = new TurnListener() {};
    Consumer<Loss> losses = loss -> {};

    /** See {@link io.crossvenue.platform.Host#survivesBugs}. Only a test of containment sets it. */
    public boolean survivesBugs;

    /** Only a test that counts what processes cost sets it. The simulator then does no work of its own in their turns. */
    public boolean countsCosts;

    private final PriorityQueue<ScheduledEvent> events = new PriorityQueue<>();
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Map<Enum<?>, long[]> counts = new LinkedHashMap<>();
    private Consumer<Halt> onHalt = halt -> {
        throw new AssertionError(halt.toString(), halt.cause());
    };
    private long nowNs;
    private long eventsMade;
    private long cutChanges;
    private long fingerprint;

    /** Hears when a simulated thread begins to run tasks, and when it stops. Only one runs at a time. */
    public interface TurnListener {
        default void began(Machine machine) {}

        default void ended(Machine machine) {}
    }

    /**
     * A write that a link has lost. It holds up all that follows on its connection, until it has been sent again.
     *
     * @param server the address that the connection was made to
     * @param opening the first bytes that were written on the connection, each as a character
     */
    public record Loss(
            Address server, String opening, Machine sender, String senderThread, Machine receiver, long heldNs) {}

    public World(long seed) {
        random = new SplittableRandom(seed);
    }

    /** The machine of this name, which is also its host name. Made on first use. */
    public Machine machine(String name) {
        return machines.computeIfAbsent(name, unused -> new Machine(this, name));
    }

    public void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    /** Replaces the default, which throws out of {@link #runFor}. */
    public void onHalt(Consumer<Halt> listener) {
        onHalt = listener;
    }

    public void onTurns(TurnListener listener) {
        turns = listener;
    }

    public void onLoss(Consumer<Loss> listener) {
        losses = listener;
    }

    /** Time since the world began. A thread that has blocked during its task is that much ahead. */
    public long nowNs() {
        return running == null ? nowNs : Math.max(nowNs, running.busyUntilNs);
    }

    /** True time since the epoch. */
    public long wallMicros() {
        return EPOCH_MICROS + nowNs() / 1_000;
    }

    /** Runs a task of the driver's, outside every process. */
    public Loop.Timer schedule(long delayNs, Runnable task) {
        return at(nowNs() + Math.max(0, delayNs), null, task);
    }

    /** Blocks the thread whose task is running for this long. Its process's other threads run on. */
    public void block(Duration time) {
        Objects.requireNonNull(running, "no task is running").block(time.toNanos());
    }

    /** As {@link #block}, but the thread is seen to be {@linkplain Loop#workDone at work}. */
    public void compute(Duration time) {
        Objects.requireNonNull(running, "no task is running").compute(time.toNanos());
    }

    public void runFor(Duration time) {
        runUntil(() -> false, time);
    }

    /** Checks the condition after every event. Returns false if the time ran out first. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long endNs = nowNs + limit.toNanos();
        while (!condition.getAsBoolean()) {
            ScheduledEvent next = events.peek();
            if (next == null || next.atNs > endNs) {
                nowNs = endNs;
                return false;
            }
            events.remove();
            if (next.cancelled()) {
                continue;
            }
            nowNs = next.atNs;
            witness(nowNs);
            if (next.virtualLoop == null) {
                next.run();
            } else {
                next.virtualLoop.arrive(next);
            }
        }
        return true;
    }

    /** Holds what one machine sends to another until as many calls of {@link #heal}. The way back stays open. */
    public void cut(Machine from, Machine to) {
        from.cutsTo.add(to);
        cutChanges++;
    }

    public void heal(Machine from, Machine to) {
        from.cutsTo.remove(to);
        cutChanges++;
        virtualNetwork.retransmit();
    }

    /** Cuts both ways. */
    public void partition(Machine one, Machine other) {
        cut(one, other);
        cut(other, one);
    }

    public void healAll() {
        machines.values().forEach(machine -> machine.cutsTo.clear());
        cutChanges++;
        virtualNetwork.retransmit();
    }

    /** Grows whenever a link is cut or healed. */
    public long cutChanges() {
        return cutChanges;
    }

    public long countOf(Enum<?> event) {
        return counts.containsKey(event) ? counts.get(event)[0] : 0;
    }

    /** How often each event has been counted, by all processes together. */
    public NavigableMap<String, Long> counts() {
        NavigableMap<String, Long> totals = new TreeMap<>();
        counts.forEach((event, total) -> totals.merge(Host.nameOf(event), total[0], Long::sum));
        return totals;
    }

    /** The same, by the events themselves. */
    public Map<Enum<?>, Long> countsByEvent() {
        Map<Enum<?>, Long> totals = new LinkedHashMap<>();
        counts.forEach((event, total) -> totals.put(event, total[0]));
        return totals;
    }

    /** A generator for the driver's own choices. */
    public RandomGenerator newRandom() {
        return random.split();
    }

    public void count(Enum<?> event) {
        counts.computeIfAbsent(event, unused -> new long[1])[0]++;
    }

    /** A hash of the time of every event and of every byte sent. Two runs that differ at all differ here. */
    public long fingerprint() {
        return fingerprint;
    }

    ScheduledEvent at(long atNs, @Nullable VirtualLoop virtualLoop, Runnable task) {
        ScheduledEvent event = new ScheduledEvent(atNs, eventsMade++, virtualLoop, task);
        events.add(event);
        return event;
    }

    /** The time up to which every thread has run. */
    long horizonNs() {
        return nowNs;
    }

    @Nullable
    Machine findMachine(String name) {
        return machines.get(name);
    }

    void witness(long fact) {
        fingerprint = (Long.rotateLeft(fingerprint, 23) ^ fact) * 0x9E3779B97F4A7C15L;
    }

    /** Told between tasks, so that no code of the dead process can catch what the listener throws. */
    void halted(Halt halt) {
        at(nowNs, null, () -> onHalt.accept(halt));
    }
}
