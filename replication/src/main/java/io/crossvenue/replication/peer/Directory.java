package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.ReplicationEvent;
import java.util.Arrays;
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

    private final Host host;
    private final Membership membership;
    private final Consumer<Identity> onLearned;
    private final Address[] addresses;
    private final int[] seats;
    private final String[] problems;
    private final String[] refusals;
    private final Map<Integer, Welcome> told = new TreeMap<>();
    private @Nullable Identity identity;
    private boolean learned;
    private volatile boolean isolated;

    Directory(Host host, Membership membership, Consumer<Identity> onLearned) {
        this.host = host;
        this.membership = membership;
        this.onLearned = onLearned;
        addresses = membership.routers().toArray(Address[]::new);
        seats = new int[addresses.length];
        problems = new String[addresses.length];
        refusals = new String[addresses.length];
        Arrays.fill(problems, "no answer");
    }

    synchronized void identify(Identity own) {
        identity = own;
    }

    void isolate(boolean cutOff) {
        isolated = cutOff;
    }

    boolean isolated() {
        return isolated;
    }

    synchronized Address addressOf(int router) {
        return addresses[router];
    }

    synchronized Hello hello(int to, String service) {
        int self = membership.self();
        return identity == null
                ? new Hello("", membership.shape(), self, to, 0, addresses[self], service)
                : new Hello(
                        identity.cluster(), membership.shape(), self, to, identity.seat(), addresses[self], service);
    }

    synchronized Welcome admit(Hello hello) {
        int from = hello.from();
        if (!hello.shape().equals(membership.shape())) {
            return refuse("its cluster has " + membership.shape());
        } else if (hello.to() != membership.self() || from == membership.self() || from >= addresses.length) {
            return refuse("that address is router " + membership.self() + "'s");
        } else if (identity == null) {
            return Welcome.refused("its disk is empty");
        } else if (hello.identity().isEmpty()) {
            return new Welcome("this router's disk is empty", identity.cluster(), seats[from]);
        } else if (!hello.identity().equals(identity.cluster())) {
            return refuse("it belongs to another cluster");
        }
        boolean elsewhere = !hello.address().equals(addresses[from]) && !isWildcard(hello.address());
        if (elsewhere && hello.seat() < seats[from]) {
            return refuse("router " + from + " has been replaced by the one at " + addresses[from]);
        }
        if (elsewhere && hello.seat() > 0) {
            LOG.warn("Router {} has moved from {} to {}", from, addresses[from], hello.address());
            host.count(ReplicationEvent.PEER_MOVED);
            addresses[from] = hello.address();
        }
        seats[from] = Math.max(seats[from], hello.seat());
        return Welcome.ACCEPTED;
    }

    /** Notes a refusal. An empty disk takes the identity that half of the other routers, or more, have told it. */
    synchronized void refusedBy(int router, Welcome welcome) {
        problems[router] = welcome.refusal();
        if (!welcome.identity().matches(Identity.PATTERN)) {
            if (!welcome.refusal().equals(refusals[router])
                    && !welcome.refusal().equals(Reception.NOT_SERVING)) {
                refusals[router] = welcome.refusal();
                LOG.warn("No link to {}", problemWith(router));
            }
        } else if (identity == null && !learned) {
            told.put(router, welcome);
            List<Welcome> agreeing = told.values().stream()
                    .filter(other -> other.identity().equals(welcome.identity()))
                    .toList();
            if (agreeing.size() >= addresses.length / 2) {
                learned = true;
                int seat = 1 + agreeing.stream().mapToInt(Welcome::seat).max().orElseThrow();
                onLearned.accept(new Identity(welcome.identity(), seat));
            }
        }
    }

    synchronized void lost(int router, String why) {
        problems[router] = why;
    }

    synchronized String problemWith(int router) {
        return "router " + router + " at " + addresses[router] + " (" + problems[router] + ")";
    }

    private Welcome refuse(String why) {
        host.count(ReplicationEvent.PEER_REFUSED);
        return Welcome.refused(why);
    }

    private static boolean isWildcard(Address address) {
        return List.of("0.0.0.0", "::", "[::]").contains(address.host());
    }
}
