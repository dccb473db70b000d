package io.crossvenue.router.rehearsal;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.Tls;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The one machine of a rehearsal. It has no thread, socket, file or clock, so nothing on it can touch the real router. */
final class MemoryHost implements Host {
    final MemoryLoop loop = new MemoryLoop();

    private final Network network = new MemoryNetwork(loop);
    private final Disk disk = new MemoryDisk();
    private final SplittableRandom random = new SplittableRandom(0);

    @Override
    public Loop newLoop(String name) {
        return loop;
    }

    @Override
    public Executor newWorker(String name) {
        return loop;
    }

    @Override
    public Network network(@Nullable Tls tls) {
        return network;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Disk memory() {
        return disk;
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public RandomGenerator newRandom() {
        return random.split();
    }

    @Override
    public void count(Enum<?> event) {}

    /** Ends the rehearsal, and not the process. */
    @Override
    public void halt(String why, @Nullable Throwable cause) {
        throw new IllegalStateException(why, cause);
    }
}
