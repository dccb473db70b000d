package io.crossvenue.virtual;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The network: who listens where, how connections open, and which of them wait for a partition to heal. */
final class VirtualNetwork implements Network {
    private static final long CONNECT_TIMEOUT_NS = 1_000_000_000;
    private static final Delay RETRANSMISSION = Delay.micros(100, 200_000);

    private final World world;
    private final Map<Address, Port> ports = new LinkedHashMap<>();
    /** Lets an address whose host names no machine, such as a loopback one, stand for the last machine to bind it. */
    private final Map<Address, Machine> lastBound = new HashMap<>();

    private final Set<Endpoint> stalled = new LinkedHashSet<>();
    private int nextFreePort = 32_768;

    VirtualNetwork(World world) {
        this.world = world;
    }

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        VirtualLoop virtualLoop = (VirtualLoop) loop;
        virtualLoop.process.checkAlive();
        Machine machine = virtualLoop.process.machine();
        Address bound = new Address(
                address.host().equals("0.0.0.0") ? machine.name() : address.host(),
                address.port() == 0 ? nextFreePort++ : address.port());
        Port port = new Port(bound, virtualLoop, handlers);
        if (ports.putIfAbsent(bound, port) != null) {
            throw new UncheckedIOException("cannot listen on " + address, new BindException("Address already in use"));
        }
        lastBound.put(bound, machine);
        return port;
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        VirtualLoop dialler = (VirtualLoop) loop;
        if (dialler.process.alive()) {
            world.schedule(latencyNs(), () -> knock(dialler, address, handler));
        }
    }

    private void knock(VirtualLoop dialler, Address address, Connection.Handler handler) {
        Machine from = dialler.process.machine();
        Machine to = lastBound.getOrDefault(address, world.findMachine(address.host()));
        Port port = ports.get(address);
        if (!dialler.process.alive()) {
            return;
        }
        if (to != null && !(from.reaches(to) && to.reaches(from))) {
            dialler.schedule(CONNECT_TIMEOUT_NS, () -> handler.closed("connection timed out"));
        } else if (port == null) {
            dialler.schedule(latencyNs(), () -> handler.closed("connection refused"));
        } else {
            Endpoint client = new Endpoint(world, dialler, address);
            Endpoint server = new Endpoint(world, port.virtualLoop, address);
            client.join(server);
            dialler.schedule(latencyNs(), () -> client.open(handler));
            port.virtualLoop.schedule(2 * latencyNs(), () -> server.open(port.handlers.get()));
        }
    }

    long latencyNs() {
        return world.conditions.network().drawNs(world.random);
    }

    void unbind(VirtualHost process) {
        ports.values().removeIf(port -> port.virtualLoop.process == process);
    }

    void stall(Endpoint receiver) {
        stalled.add(receiver);
    }

    /** After a partition each connection resumes in its own time, as TCP's back-off has it. */
    void retransmit() {
        stalled.removeIf(receiver -> receiver.retryAfter(RETRANSMISSION.drawNs(world.random)));
    }

    private final class Port implements Listener {
        final Address address;
        final VirtualLoop virtualLoop;
        final Supplier<Connection.Handler> handlers;

        Port(Address address, VirtualLoop virtualLoop, Supplier<Connection.Handler> handlers) {
            this.address = address;
            this.virtualLoop = virtualLoop;
            this.handlers = handlers;
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public void close() {
            ports.remove(address, this);
        }
    }
}
