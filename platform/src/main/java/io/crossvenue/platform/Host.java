package io.crossvenue.platform;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All that a process gets from its machine. Code written against it runs unchanged in the simulator. */
public interface Host {
    Loop newLoop(String name);

    /** One thread for work that blocks. Tasks run in order, and one that throws halts the process. */
    Executor newWorker(String name);

    /** TCP, inside TLS if that is given. */
    Network network(@Nullable Tls tls);

    /** Storage that keeps what was synced. */
    Disk disk();

    /** Storage that outlives a process but not a reboot. */
    Disk memory();

    /** The most that the heap may hold. */
    long heapBytes();

    /** Only differences mean anything. Any thread may ask. */
    default ProcessorTimes processorTimes() {
        return ProcessorTimes.UNKNOWN;
    }

    /** A new generator, for use by one thread. */
    RandomGenerator newRandom();

    /** Notes that a rare branch was taken, for metrics and for the simulator's coverage. Any thread may call it. */
    void count(Enum<?> event);

    default void count(Enum<?> event, int times) {
        for (int i = 0; i < times; i++) {
            count(event);
        }
    }

    /** Whether to carry on after a bug that can be contained. A simulated process halts instead, so that its run fails. */
    default boolean survivesBugs() {
        return true;
    }

    /** Stops the process at once, as a crash would. Never returns. */
    void halt(String why, @Nullable Throwable cause);

    /** The name that metrics and coverage give a counted event. */
    static String nameOf(Enum<?> event) {
        return event.getDeclaringClass().getSimpleName() + "." + event.name();
    }
}
