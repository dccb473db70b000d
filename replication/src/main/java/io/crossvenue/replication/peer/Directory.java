package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.ReplicationEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who may link to this router, and where the others are. Any thread may use it. */
final class Directory {
    private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
    private static final List<String> WILDCARDS = List.of("0.0.0.0", "::", "[::]");

    private final Host host;
    private final Loop clock;
    private final Membership membership;
    private final Consumer<Identity> onNews;
    private final Map<Integer, Identity.Replacement> replacements = new TreeMap<>();
    private final Map<Integer, String> problems = new TreeMap<>();
    private final Map<Integer, String> loggedRefusals = new TreeMap<>();
    private final Map<Integer, String> toldIdentities = new TreeMap<>();
    private @Nullable Identity identity;
    private long highestOwnSeat;
    private boolean learned;
    private volatile boolean isolated;

    Directory(Host host, Loop clock, Membership membership, Consumer<Identity> onNews) {
        this.host = host;
        this.clock = clock;
        this.membership = membership;
        this.onNews = onNews;
    }

    synchronized void identify(Identity own) {
        own.replacements().forEach(other -> replacements.putIfAbsent(other.router(), other));
        identity = own;
    }

    void isolate(boolean cutOff) {
        isolated = cutOff;
    }

    boolean isolated() {
        return isolated;
    }

    synchronized Address addressOf(int router) {
        Identity.Replacement replacement = replacements.get(router);
        return replacement == null ? membership.routers().get(router) : replacement.address();
    }

    synchronized Hello hello(int to, String service) {
        int self = membership.self();
        return identity == null
                ? new Hello("", membership.shape(), self, to, 0, addressOf(self), service)
                : new Hello(
                        identity.cluster(), membership.shape(), self, to, identity.seat(), addressOf(self), service);
    }

    synchronized Welcome admit(Hello hello) {
        int from = hello.from();
        if (!hello.shape().equals(membership.shape())) {
            return refuse("its cluster has " + membership.shape());
        } else if (hello.to() != membership.self() || !membership.others().contains(from)) {
            return refuse("that address is router " + membership.self() + "'s");
        } else if (identity == null) {
            // With its disk, this router has lost the addresses of replaced routers, which it must ask for the
            // identity.
            hear(new Identity.Replacement(from, hello.seat(), listeningAt(hello)));
            return Welcome.refused("its disk is empty");
        } else if (hello.identity().isEmpty()) {
            return new Welcome("this router's disk is empty", identity.cluster(), List.copyOf(replacements.values()));
        } else if (!hello.identity().equals(identity.cluster())) {
            return refuse("it belongs to another cluster");
        }
        Address address = listeningAt(hello);
        if (hello.seat() < seatOf(from) && !address.equals(addressOf(from))) {
            return refuse("router " + from + " has been replaced by the one at " + addressOf(from));
        }
        if (hello.seat() > 0 && hello.seat() >= seatOf(from)) {
            note(new Identity.Replacement(from, hello.seat(), address));
        }
        return new Welcome("", "", List.copyOf(replacements.values()));
    }

    synchronized void answered(int router, Welcome welcome) {
        problems.put(router, welcome.accepts() ? Reception.NOT_SERVING : welcome.refusal());
        welcome.replacements().forEach(this::hear);
        if (welcome.identity().matches(Identity.PATTERN)) {
            told(router, welcome.identity());
        } else if (!Reception.NOT_SERVING.equals(problems.get(router))
                && !welcome.refusal().equals(loggedRefusals.put(router, welcome.refusal()))) {
            LOG.warn("No link to {}", problemWith(router));
        }
    }

    synchronized void lost(int router, String why) {
        problems.put(router, why);
    }

    synchronized String problemWith(int router) {
        return "router " + router + " at " + addressOf(router) + " (" + problems.getOrDefault(router, "no answer")
                + ")";
    }

    /** An empty disk takes the identity that half of the other routers, or more, have told it. */
    private void told(int router, String cluster) {
        toldIdentities.put(router, cluster);
        if (identity == null
                && !learned
                && Collections.frequency(toldIdentities.values(), cluster)
                        >= membership.routers().size() / 2) {
            learned = true;
            // The clock puts it above an earlier seat that the routers which answered have not heard of.
            long seat = Math.max(highestOwnSeat + 1, clock.wallMicros() / 1000);
            onNews.accept(new Identity(cluster, seat, List.copyOf(replacements.values())));
        }
    }

    private Address listeningAt(Hello hello) {
        return WILDCARDS.contains(hello.address().host()) ? addressOf(hello.from()) : hello.address();
    }

    private void hear(Identity.Replacement other) {
        if (other.router() == membership.self()) {
            highestOwnSeat = Math.max(highestOwnSeat, other.seat());
        } else if (other.router() < membership.routers().size() && other.seat() > seatOf(other.router())) {
            note(other);
        }
    }

    private void note(Identity.Replacement other) {
        if (!other.address().equals(addressOf(other.router()))) {
            LOG.warn("Router {} has moved from {} to {}", other.router(), addressOf(other.router()), other.address());
            host.count(ReplicationEvent.PEER_MOVED);
        }
        if (!other.equals(replacements.put(other.router(), other)) && identity != null) {
            onNews.accept(new Identity(identity.cluster(), identity.seat(), List.copyOf(replacements.values())));
        }
    }

    private long seatOf(int router) {
        Identity.Replacement replacement = replacements.get(router);
        return replacement == null ? 0 : replacement.seat();
    }

    private Welcome refuse(String why) {
        host.count(ReplicationEvent.PEER_REFUSED);
        return Welcome.refused(why);
    }
}
