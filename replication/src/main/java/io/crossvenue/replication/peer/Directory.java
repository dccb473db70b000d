package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.ReplicationEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who may link to this router, and where the others are. Any thread may use it. */
final class Directory {
    private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
    private static final List<String> WILDCARDS = List.of("0.0.0.0", "::", "[::]");
    /** Long enough for a running router to give up its link to this one's last process, and dial again. */
    private static final long DIAL_IN_NS = TimeUnit.SECONDS.toNanos(3);

    private final Host host;
    private final Loop clock;
    private final Membership membership;
    private final CurrentPlacement placement;
    private final Consumer<Identity> onNews;
    private final Map<Integer, Identity.Replacement> replacements = new TreeMap<>();
    private final Map<Integer, LinkFailure> troubles = new TreeMap<>();
    private final Map<Integer, Integer> presences = new TreeMap<>();
    /** The routers that have linked to this process, or that it has failed to reach. */
    private final Set<Integer> accountedFor = new TreeSet<>();

    private final SeatContest contest = new SeatContest();
    private final Map<Integer, String> loggedRefusals = new TreeMap<>();
    private final Map<Integer, String> toldIdentities = new TreeMap<>();
    private final Set<Integer> toldRetired = new TreeSet<>();
    private final Set<Integer> cutFrom = ConcurrentHashMap.newKeySet();
    private @Nullable Identity identity;
    private long identifiedAtNs;
    private long highestOwnSeat;
    private boolean learned;
    private boolean admitted;
    private volatile boolean isolated;

    Directory(Host host, Loop clock, Membership membership, CurrentPlacement placement, Consumer<Identity> onNews) {
        this.placement = placement;
        this.host = host;
        this.clock = clock;
        this.membership = membership;
        this.onNews = onNews;
    }

    synchronized void identify(Identity own) {
        own.replacements().forEach(other -> replacements.putIfAbsent(other.router(), other));
        identity = own;
        identifiedAtNs = clock.nowNs();
    }

    void isolate(boolean cutOff) {
        isolated = cutOff;
    }

    void cut(int router, boolean on) {
        if (on) {
            cutFrom.add(router);
        } else {
            cutFrom.remove(router);
        }
    }

    boolean isolatedFrom(int router) {
        return isolated || cutFrom.contains(router);
    }

    synchronized Address addressOf(int router) {
        Identity.Replacement replacement = replacements.get(router);
        if (replacement != null) {
            return replacement.address();
        }
        return router < membership.routers().size()
                ? membership.routers().get(router)
                : placement.get().routers().get(router).peer();
    }

    boolean isKnown(int router) {
        return router
                < Math.max(
                        membership.routers().size(), placement.get().routers().size());
    }

    synchronized Hello hello(int to, String service) {
        int self = membership.self();
        return identity == null
                ? new Hello("", membership.shape(), self, to, 0, false, addressOf(self), service)
                : new Hello(
                        identity.cluster(),
                        membership.shape(),
                        self,
                        to,
                        identity.seat(),
                        admitted,
                        addressOf(self),
                        service);
    }

    synchronized HelloReply admit(Hello hello) {
        int from = hello.from();
        if (hello.service().equals(PlacementNotices.SERVICE)) {
            boolean ours = identity != null && hello.identity().equals(identity.cluster());
            return ours ? new HelloReply("", "", List.of()) : HelloReply.refused("it is not of that cluster");
        } else if (!hello.shape().equals(membership.shape())) {
            return refuse("its cluster has " + membership.shape());
        } else if (hello.to() != membership.self() || from == membership.self()) {
            return refuse("that address is router " + membership.self() + "'s");
        } else if (!isKnown(from)) {
            return refuse("router " + from + " has not been added to the cluster");
        } else if (identity == null) {
            // With its disk, this router has lost the addresses of replaced routers, which it must ask for the
            // identity.
            hear(new Identity.Replacement(from, hello.seat(), listeningAt(hello)));
            return HelloReply.refused(LinkFailure.ITS_DISK_IS_EMPTY);
        } else if (!hello.identity().isEmpty() && !hello.identity().equals(identity.cluster())) {
            return refuse("it belongs to another cluster");
        }
        Address address = listeningAt(hello);
        boolean elsewhere = !address.equals(addressOf(from));
        boolean holderAbsent = !hasDialledIn(from);
        if (elsewhere && !hello.identity().isEmpty() && hello.seat() < seatOf(from)) {
            host.count(ReplicationEvent.PEER_REFUSED);
            String why = "router " + from + LinkFailure.REPLACED + addressOf(from);
            return new HelloReply(why, "", List.copyOf(replacements.values()), holderAbsent, List.of());
        } else if (elsewhere
                && (!holderAbsent || mayYetDialIn(from))
                && !hello.admitted()
                && (hello.identity().isEmpty() || hello.seat() > seatOf(from))) {
            // A machine that is started under the wrong number must not put out a router that works.
            // But once one peer has admitted it, all must, or they would stay split between the two machines.
            return refuse("router " + from + LinkFailure.RUNNING + addressOf(from));
        } else if (hello.identity().isEmpty()) {
            return new HelloReply(
                    LinkFailure.OWN_DISK_IS_EMPTY,
                    identity.cluster(),
                    List.copyOf(replacements.values()),
                    false,
                    placement.get().retired());
        }
        if (hello.seat() > 0 && hello.seat() >= seatOf(from)) {
            note(new Identity.Replacement(from, hello.seat(), address));
        }
        return new HelloReply("", "", List.copyOf(replacements.values()));
    }

    synchronized void answered(int router, HelloReply helloReply) {
        LinkFailure trouble = LinkFailure.after(helloReply);
        troubles.put(router, trouble);
        admitted |= helloReply.accepts();
        helloReply.replacements().forEach(this::hear);
        if (helloReply.identity().matches(Identity.PATTERN)) {
            toldIdentities.put(router, helloReply.identity());
            toldRetired.addAll(helloReply.retired());
        } else if (!trouble.text().equals(LinkFailure.NOT_SERVING)
                && !helloReply.refusal().equals(loggedRefusals.put(router, helloReply.refusal()))) {
            LOG.warn("No link to {}", describe(router));
        }
        if (identity == null) {
            learnIdentity();
        } else if (trouble.kind() == LinkFailure.Kind.REPLACED
                && contest.refused(helloReply.holderAbsent(), clock.nowNs())) {
            LOG.warn("The machine that replaced this one is gone, so this one is router {} again", membership.self());
            host.count(ReplicationEvent.SEAT_TAKEN_BACK);
            identity = seated(identity.cluster());
            onNews.accept(identity);
        }
    }

    synchronized void lost(int router, String why) {
        troubles.put(router, new LinkFailure(LinkFailure.Kind.UNREACHABLE, why));
        accountedFor.add(router);
    }

    /** A presence link from the router has opened (1) or closed (-1). */
    synchronized void countPresence(int router, int change) {
        presences.merge(router, change, Integer::sum);
        if (change > 0) {
            accountedFor.add(router);
        }
    }

    synchronized boolean hasDialledIn(int router) {
        return presences.getOrDefault(router, 0) > 0;
    }

    /** The routers whose word on the identity counts: all but those that are said to be retired and have given none. */
    synchronized List<Integer> tellers() {
        return membership.others().stream()
                .filter(router -> !toldRetired.contains(router) || toldIdentities.containsKey(router))
                .toList();
    }

    synchronized boolean wasReplaced() {
        return contest.everRefused();
    }

    synchronized LinkFailure troubleWith(int router) {
        return troubles.getOrDefault(router, new LinkFailure(LinkFailure.Kind.UNREACHABLE, "no answer"));
    }

    synchronized String describe(int router) {
        return "router " + router + " at " + addressOf(router) + " ("
                + troubleWith(router).text() + ")";
    }

    /** A process that has just started has no links, which says nothing about who is running. */
    private boolean mayYetDialIn(int router) {
        return !accountedFor.contains(router) && clock.nowNs() - identifiedAtNs < DIAL_IN_NS;
    }

    /**
     * An empty disk takes the identity that half of the other routers have told it, or all that are neither empty nor retired. Enough
     * routers to run a shard will also do, since the rest may have been retired.
     */
    private void learnIdentity() {
        int enough = Math.min(membership.founders() / 2, Math.max(2, membership.replicas() / 2 + 1));
        for (String cluster : toldIdentities.values()) {
            boolean unopposed = tellers().stream()
                    .allMatch(router -> cluster.equals(toldIdentities.get(router))
                            || troubleWith(router).text().equals(LinkFailure.ITS_DISK_IS_EMPTY));
            int told = Collections.frequency(toldIdentities.values(), cluster);
            if (!learned && (unopposed || told >= enough)) {
                learned = true;
                onNews.accept(seated(cluster));
            }
        }
    }

    private Identity seated(String cluster) {
        return new Identity(cluster, 0, List.copyOf(replacements.values()))
                .seatedAbove(highestOwnSeat, clock.wallMicros());
    }

    private Address listeningAt(Hello hello) {
        return WILDCARDS.contains(hello.address().host()) ? addressOf(hello.from()) : hello.address();
    }

    private void hear(Identity.Replacement other) {
        if (other.router() == membership.self()) {
            highestOwnSeat = Math.max(highestOwnSeat, other.seat());
        } else if (isKnown(other.router()) && other.seat() > seatOf(other.router())) {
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

    private HelloReply refuse(String why) {
        host.count(ReplicationEvent.PEER_REFUSED);
        return HelloReply.refused(why);
    }
}
