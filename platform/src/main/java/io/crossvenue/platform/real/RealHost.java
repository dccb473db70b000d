package io.crossvenue.platform.real;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.ProcessorTimes;
import io.crossvenue.platform.Tls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This machine: Netty's loops and sockets, the file system and the system's clocks. */
public final class RealHost implements Host, AutoCloseable {
    /** The exit code of a process that halted. */
    public static final int HALTED = 70;

    private static final Logger LOG = LoggerFactory.getLogger(RealHost.class);
    /** Netty's default lets queued tasks keep a loop from its sockets for a whole second. */
    private static final long TASKS_BETWEEN_READS_MS = 1;

    /** A new leader dials every venue at once, and would wait for a thread to start for each. */
    private static final int RESOLVERS_KEPT = 8;

    private static final long CLOSE_TIMEOUT_S = 10;

    private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
    private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
    private final ExecutorService resolver = new ThreadPoolExecutor(
            RESOLVERS_KEPT,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("resolver", true));
    private final Map<Enum<?>, LongAdder> counts = new ConcurrentHashMap<>();
    private final FileDisk disk = new FileDisk();
    private volatile long skewMicros;
    private volatile TlsProvider tlsProvider = TlsProvider.JDK;

    private volatile boolean epoll = Epoll.isAvailable();

    /** For tests: later loops use the JDK's selector, as they do wherever Netty's epoll cannot load. */
    void avoidEpoll() {
        epoll = false;
    }

    /** For the networks and ports that are made from now on. It is the JDK until then. */
    public void useTls(TlsProvider provider) {
        tlsProvider = provider;
    }

    public TlsProvider tlsProvider() {
        return tlsProvider;
    }

    /** For a caller that listens with Netty's own codecs. */
    public HandshakeQueue newTlsPort(Tls tls) {
        return new TlsContexts(tls, tlsProvider).newPort();
    }

    @Override
    public Loop newLoop(String name) {
        EventLoop loop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory(name),
                epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASKS_BETWEEN_READS_MS);
        loops.add(loop);
        return adopt(loop);
    }

    /** Makes a {@link Loop} of an event loop that someone else started, and will stop. */
    public Loop adopt(EventLoop eventLoop) {
        return new NettyLoop(this, eventLoop);
    }

    /** For a caller that moves one of Netty's channels to one of this host's loops. */
    public EventLoop eventLoopOf(Loop loop) {
        return ((NettyLoop) loop).eventLoop();
    }

    /** For a caller that dials with Netty's own codecs, on one of this host's loops. */
    public Bootstrap newClient(Loop loop) {
        return ((NettyLoop) loop).newClient();
    }

    @Override
    public Executor newWorker(String name) {
        ExecutorService worker = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name),
                new ThreadPoolExecutor.DiscardPolicy());
        workers.add(worker);
        return task -> worker.execute(() -> guard(task));
    }

    @Override
    public Network network(@Nullable Tls tls) {
        return new NettyNetwork(tls == null ? null : new TlsContexts(tls, tlsProvider), resolver);
    }

    @Override
    public Disk disk() {
        return disk;
    }

    /** The caller's path, such as one under {@code /dev/shm}, is what makes it memory. */
    @Override
    public Disk memory() {
        return disk;
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public ProcessorTimes processorTimes() {
        return ProcFiles.processorTimes(Path.of("/proc"));
    }

    @Override
    public RandomGenerator newRandom() {
        return new SplittableRandom(new SecureRandom().nextLong());
    }

    @Override
    public void count(Enum<?> event) {
        count(event, 1);
    }

    @Override
    public void count(Enum<?> event, int times) {
        counts.computeIfAbsent(event, unused -> new LongAdder()).add(times);
    }

    /** How often each event has been counted, by {@code Type.CONSTANT}. */
    public NavigableMap<String, Long> counts() {
        NavigableMap<String, Long> totals = new TreeMap<>();
        counts.forEach((event, total) -> totals.merge(Host.nameOf(event), total.sum(), Long::sum));
        return totals;
    }

    /** For drills: makes each sync of a file take so much longer. */
    public void slowSyncs(long delayNs) {
        disk.syncDelayNs.set(delayNs);
    }

    /** Sets how far this process's wall clock is from the machine's. Monotonic time is untouched. */
    public void skewClock(long millis) {
        skewMicros = TimeUnit.MILLISECONDS.toMicros(millis);
    }

    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000 + skewMicros;
    }

    @Override
    public void halt(String why, @Nullable Throwable cause) {

        try {
            LOG.error("Halting: {}", why, cause);
        } finally {
            Runtime.getRuntime().halt(HALTED);
        }
    }

    void guard(Runnable task) {
        try {
            task.run();
        } catch (Throwable e) {
            uncaught(e);
        }
    }

    void uncaught(Throwable failure) {
        halt("a task on " + Thread.currentThread().getName() + " failed", failure);
    }

    /** Closes the sockets and ends the threads that this host started. Call it from none of them. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close() {
        loops.forEach(loop -> loop.shutdownGracefully(0, CLOSE_TIMEOUT_S, TimeUnit.SECONDS));
        loops.forEach(loop -> loop.terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT_S, TimeUnit.SECONDS));
        resolver.shutdown();
        workers.forEach(ExecutorService::shutdown);
        try {
            for (ExecutorService worker : workers) {
                worker.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
