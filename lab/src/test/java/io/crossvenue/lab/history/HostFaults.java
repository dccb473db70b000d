package io.crossvenue.lab.history;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.router.venues.SeverableNetwork;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Faults in one virtual router's archive threads and in its connections to its peers. */
final class HostFaults {
    /** While this is set, the archive's writer does nothing. */
    boolean archiveStalled;

    /** The archive's next read sees the store as it is, and takes this long to say so. */
    long nextReadMillis;

    /** While this is set, nothing passes on the connections that it opens to its peers. */
    boolean dialsCut;

    /** The handler of each connection that it opens from now on goes through this. */
    UnaryOperator<Connection.Handler> dialsWith = UnaryOperator.identity();

    private final World world;
    private Runnable release;

    HostFaults(World world) {
        this.world = world;
    }

    Host around(Host host) {
        InvocationHandler calls = (proxy, method, arguments) -> {
            Object result = method.invoke(host, arguments);
            Object worker = method.getName().equals("newWorker") ? arguments[0] : "";
            if (result instanceof Network network) {
                return withCuttableDials(network);
            } else if (worker.equals("archive-read-0") || worker.equals("archive-search-0")) {
                return slowable((Executor) result);
            }
            return worker.equals("archive-write-0") ? stallable((Executor) result) : result;
        };
        return (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, calls);
    }

    private Network withCuttableDials(Network real) {
        return new Network() {
            @Override
            public Listener listen(Loop on, Address address, Supplier<Connection.Handler> handlers) {
                return real.listen(on, address, handlers);
            }

            @Override
            public void connect(Loop on, Address address, Connection.Handler handler) {
                boolean toPeer = address.host().matches("r\\d+");
                (toPeer ? new SeverableNetwork(real, () -> dialsCut) : real)
                        .connect(on, address, dialsWith.apply(handler));
            }
        };
    }

    private Executor stallable(Executor worker) {
        Deque<Runnable> waiting = new ArrayDeque<>();
        release = () -> {
            while (!archiveStalled && !waiting.isEmpty()) {
                worker.execute(waiting.remove());
            }
        };
        return task -> {
            waiting.add(task);
            release.run();
        };
    }

    /** A virtual thread that has waited for a disk runs ahead of the world, and only its answer is late. */
    private Executor slowable(Executor worker) {
        return task -> worker.execute(() -> {
            if (nextReadMillis > 0) {
                Machine slow = world.machine("slow disk");
                slow.disk().setSyncDelay(Routers.exactly(nextReadMillis));
                nextReadMillis = 0;
                slow.start().disk().open(Path.of("/file")).sync();
            }
            task.run();
        });
    }

    void releaseArchive() {
        archiveStalled = false;
        release.run();
    }
}
