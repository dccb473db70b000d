package io.crossvenue.replication.probe;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.node.Replication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times a bare synced commit: three replicas in this process, over loopback, on a real disk, with a state machine that
 * does nothing. It is the floor under the router's own time.
 *
 * @param perSecond entries offered, evenly and in an open loop
 * @param folder a scratch folder on the disk to be measured; what the probe writes there is deleted afterwards
 * @param witnessDir as a router's
 */
public record CommitProbe(int perSecond, int entryBytes, Duration warmUp, Duration time, Path folder, Path witnessDir) {
    private static final int REPLICAS = 3;
    private static final long PATIENCE_S = 30;
    private static final long NS_IN_S = TimeUnit.SECONDS.toNanos(1);
    /** The probe measures commits, not failover, so a busy machine must not cost it its leader. */
    private static final Options OPTIONS = Options.DEFAULT.withElectionTimeout(Duration.ofSeconds(2));

    public CommitProbe {
        if (perSecond < 1
                || entryBytes < Integer.BYTES
                || warmUp.isNegative()
                || time.toNanos() < NS_IN_S / perSecond) {
            throw new IllegalArgumentException(
                    "a probe needs a rate, entries of 4 bytes or more, and time for one entry");
        }
    }

    /**
     * Blocks for the whole run.
     *
     * @return for each entry after the warm-up, the nanoseconds from when it was due until the leader applied it
     */
    public long[] run() throws InterruptedException {
        return run(host -> host);
    }

    /** @param adapt lets an experiment change what the replicas get from their hosts */
    long[] run(UnaryOperator<Host> adapt) throws InterruptedException {
        List<RealHost> hosts = Stream.generate(RealHost::new).limit(REPLICAS).toList();
        RealHost first = hosts.get(0);
        String identity = Replication.newIdentity(first.newRandom());
        Path scratch = folder.resolve("probe-" + identity);
        List<Replication> routers = new ArrayList<>();
        Timing timing = new Timing(entriesIn(warmUp.plus(time)));
        try {
            List<Address> addresses = Stream.generate(CommitProbe::freeAddress)
                    .distinct()
                    .limit(REPLICAS)
                    .toList();
            for (int router = 0; router < REPLICAS; router++) {
                Host host = adapt.apply(hosts.get(router));
                Membership membership = new Membership(router, addresses, 1, REPLICAS);
                Path dataDir = scratch.resolve("router-" + router);
                Replication.create(host.disk(), dataDir, identity, membership);
                Replication replication =
                        new Replication(host, host.network(null), membership, dataDir, witnessDir, OPTIONS);
                routers.add(replication);
                Stopwatch stopwatch = new Stopwatch(host.newLoop("probe"), timing);
                stopwatch.loop.execute(() -> stopwatch.replica = replication.join(0, stopwatch.loop, stopwatch));
            }
            return offer(timing);
        } finally {
            hosts.forEach(RealHost::close);
            routers.forEach(Replication::close);
            Replication.deleteWitnesses(first.memory(), witnessDir, identity);
            first.disk().delete(scratch);
        }
    }

    private long[] offer(Timing timing) throws InterruptedException {
        Consumer<byte[]> leader = timing.leaders.poll(PATIENCE_S, TimeUnit.SECONDS);
        if (leader == null) {
            throw new IllegalStateException("the probe's replicas elected no leader");
        }
        long startNs = System.nanoTime();
        for (int entry = 0; entry < timing.appliedNs.length; entry++) {
            while (System.nanoTime() - startNs < dueNs(entry)) {
                LockSupport.parkNanos(startNs + dueNs(entry) - System.nanoTime());
            }
            leader.accept(ByteBuffer.allocate(entryBytes).putInt(entry).array());
        }
        if (!timing.unapplied.await(PATIENCE_S, TimeUnit.SECONDS)) {
            throw new IllegalStateException("the probe's replicas could not commit " + perSecond + " entries a second");
        }
        return IntStream.range(entriesIn(warmUp), timing.appliedNs.length)
                .mapToLong(entry -> timing.appliedNs[entry] - startNs - dueNs(entry))
                .toArray();
    }

    private long dueNs(int entry) {
        return entry * NS_IN_S / perSecond;
    }

    private int entriesIn(Duration span) {
        return Math.toIntExact(span.toMillis() * perSecond / 1000);
    }

    private static Address freeAddress() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What the replicas' loops tell the thread that offers the entries. */
    private static final class Timing {
        final BlockingQueue<Consumer<byte[]>> leaders = new LinkedBlockingQueue<>();
        final long[] appliedNs;
        final CountDownLatch unapplied;

        Timing(int entries) {
            appliedNs = new long[entries];
            unapplied = new CountDownLatch(entries);
        }
    }

    private static final class Stopwatch implements StateMachine {
        final Loop loop;
        final Timing timing;

        @Nullable
        Replica replica;

        private boolean leading;

        Stopwatch(Loop loop, Timing timing) {
            this.loop = loop;
            this.timing = timing;
        }

        @Override
        public void apply(long term, byte[] entry) {
            if (leading) {
                timing.appliedNs[ByteBuffer.wrap(entry).getInt()] = System.nanoTime();
                timing.unapplied.countDown();
            }
        }

        @Override
        public Supplier<byte[]> snapshot() {
            return () -> new byte[0];
        }

        @Override
        public void restore(byte[] snapshot) {}

        @Override
        public void startLeading(long term) {
            leading = true;
            timing.leaders.add(
                    entry -> loop.execute(() -> Objects.requireNonNull(replica).propose(term, entry)));
        }

        @Override
        public void stopLeading() {
            leading = false;
        }
    }
}
