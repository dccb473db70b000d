package io.crossvenue.replication.peer;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.Placement;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A router's one port for all links with other routers. */
public final class PeerPort implements Peers {
    /** A link that carries only news of the placement, and the {@link ShardBound}. Its handshake tells a new router the identity, and the others its address. */
    private static final String PRESENCE = "replication/presence";

    private final Host host;
    private final Network network;
    private final Membership membership;
    private final Loop portLoop;
    private final Directory directory;
    private final Strain strain = new Strain();
    private final CurrentPlacement placement;
    private final ShardBound shardBound;
    private final Set<Link> presences = new LinkedHashSet<>();
    private final Map<String, PeerService> services = new ConcurrentHashMap<>();
    private final Map<Integer, Long> toldVersions = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> presencesOf = new ConcurrentHashMap<>();
    private Consumer<Link> onPresenceOpened = link -> {};
    private BiConsumer<Integer, byte[]> onPresenceFrame = (router, frame) -> {};
    private BiConsumer<Integer, byte[]> onNoticeAnswered = (router, frame) -> {};
    private volatile @Nullable PlacementNotices notices;

    /** @param onNews told, on any thread, what to store: an identity that peers have told, or news of a replacement */
    public PeerPort(Host host, Loop portLoop, Network network, Membership membership, Consumer<Identity> onNews) {
        this.host = host;
        this.network = network;
        this.membership = membership;
        this.portLoop = portLoop;
        this.placement = new CurrentPlacement(membership.firstPlacement());
        this.shardBound = new ShardBound(membership, placement);
        this.directory = new Directory(host, portLoop, membership, placement, onNews);
    }

    public Strain strain() {
        return strain;
    }

    /** Binds the port. Call it from outside any loop. */
    public void open() {
        serve(PRESENCE, portLoop, () -> new Presence(1));
        serve(
                PlacementNotices.SERVICE,
                portLoop,
                () -> new PlacementNotices.Receiver(onPresenceOpened, onPresenceFrame));
        HandshakeAcceptor acceptor = new HandshakeAcceptor(host, portLoop, directory, services);
        network.listen(portLoop, directory.addressOf(membership.self()), acceptor::accept);
        portLoop.execute(() -> keepLinked(this::present, PRESENCE, portLoop, router -> new Presence(0)));
        if (membership.self() >= membership.founders()) {
            PlacementNotices own = new PlacementNotices(
                    host, portLoop, network, membership, directory, placement, onPresenceOpened, onNoticeAnswered);
            notices = own;
            portLoop.execute(own::start);
        }
    }

    /** A router that is in the configuration may have been added since this one last heard. */
    private List<Integer> present(Placement now) {
        return Stream.concat(
                        now.inUse().stream(),
                        membership.others().stream()
                                .filter(router -> router >= now.routers().size()))
                .filter(router -> router != membership.self())
                .toList();
    }

    /** Hears the presence links and the answers to {@link PlacementNotices}, on the port's loop. Call it before {@link #open}. */
    public void onPresence(
            Consumer<Link> opened, BiConsumer<Integer, byte[]> received, BiConsumer<Integer, byte[]> noticeAnswered) {
        onNoticeAnswered = noticeAnswered;
        onPresenceOpened = opened;
        onPresenceFrame = received;
    }

    /** Whether this added router has yet to find out if the earlier ones were restored. Any thread may call it. */
    public boolean isAskingEarlierRouters(long nowNs) {
        PlacementNotices own = notices;
        return own != null && own.isAsking(nowNs);
    }

    /** Whether these replicas could commit with no founder, as a restore of the founders would leave them. */
    public boolean needNoFounder(List<Integer> replicas) {
        return 2
                        * replicas.stream()
                                .filter(router -> router >= membership.founders())
                                .count()
                > replicas.size();
    }

    /** The router has said which placement it has. */
    public void toldPlacement(int router, long version) {
        toldVersions.merge(router, version, Math::max);
    }

    /** The routers that may have a newer placement than this one has stored. Any thread may call it. */
    public List<Integer> yetToTellPlacement() {
        Placement now = placement.get();
        return present(now).stream()
                .filter(router -> toldVersions.getOrDefault(router, Long.MAX_VALUE) > now.version())
                .toList();
    }

    /** Whether that is this router, or one that it has a link with. Any thread may call it. */
    public boolean hears(int router) {
        return router == membership.self() || presencesOf.getOrDefault(router, 0) > 0;
    }

    /** Whether some router has told of a newer placement than this one has stored. Any thread may call it. */
    public boolean isStoringPlacement() {
        long stored = placement.get().version();
        return toldVersions.values().stream().anyMatch(told -> told > stored);
    }

    /** Sends on every presence link. Call it on the port's loop. */
    public void tellAll(byte[] frame) {
        List.copyOf(presences).forEach(link -> link.send(frame));
    }

    @Override
    public CurrentPlacement placement() {
        return placement;
    }

    public ShardBound shardBound() {
        return shardBound;
    }

    /** Until this is called, no link to another router opens. */
    public void identify(Identity identity) {
        directory.identify(identity);
    }

    @Override
    public void serve(String service, Loop loop, Supplier<Link.Handler> handlers) {
        if (services.putIfAbsent(service, new PeerService(loop, handlers)) != null) {
            throw new IllegalStateException(service + " is already served");
        }
    }

    /** Refuses new links for a service, until it is served again. */
    public void withdraw(String service) {
        services.remove(service);
    }

    @Override
    public void keepLinked(int router, String service, Loop loop, Link.Handler handler) {
        redial(router, service, loop, handler);
    }

    @Override
    public void keepLinked(
            Function<Placement, List<Integer>> routers, String service, Loop loop, IntFunction<Link.Handler> handlers) {
        LinkSet links = new LinkSet(router -> redial(router, service, loop, handlers.apply(router)));
        placement.follow(loop, now -> links.keep(routers.apply(now)));
    }

    /** As {@link #keepLinked}, with a way to stop. */
    public Redial redial(int router, String service, Loop loop, Link.Handler handler) {
        Redial redial = new Redial(loop, attempt -> dial(router, service, loop, attempt), handler);
        redial.dial();
        return redial;
    }

    /** Tries once. If that fails, the handler hears only {@code closed}. */
    public void dial(int router, String service, Loop loop, Link.Handler handler) {
        PeerService local = services.get(service);
        if (router != membership.self()) {
            new Dial(host, loop, directory, router, service, handler).start(network, loop);
        } else if (local == null) {
            loop.execute(handler::closed);
        } else {
            LocalLink.open(router, loop, handler, local);
        }
    }

    /** Dials without TLS, whose handshake would need the other process to run. Nothing is sent. */
    void probe(int router, Loop loop, MachineProbe probe) {
        host.network(null).connect(loop, directory.addressOf(router), probe);
    }

    @Override
    public void isolate(boolean isolated) {
        directory.isolate(isolated);
    }

    @Override
    public void cut(int router, boolean on) {
        directory.cut(router, on);
    }

    /** Names the routers, each with its address and the last reason why it could not be reached. */
    public String describe(Collection<Integer> routers) {
        return routers.stream().map(directory::describe).collect(Collectors.joining(", "));
    }

    /** As {@link #describe}, followed by the step that an operator should take first. */
    public String explain(Collection<Integer> routers) {
        Map.Entry<LinkFailure.Kind, List<Integer>> first = routers.stream()
                .collect(Collectors.groupingBy(
                        router -> directory.troubleWith(router).kind(), TreeMap::new, Collectors.toList()))
                .firstEntry();
        return NextStep.after(describe(routers), first.getKey().step(membership.self(), first.getValue()));
    }

    /** {@link #explain} for the routers from which an empty disk needs the cluster's identity. */
    public String explainTellers() {
        return explain(directory.tellers());
    }

    /** Whether every other router has said that its disk is empty. */
    public boolean othersAreEmpty() {
        return membership.others().stream()
                .allMatch(router -> directory.troubleWith(router).text().equals(LinkFailure.ITS_DISK_IS_EMPTY));
    }

    /** Whether peers have told this process that another machine has had its number. */
    public boolean wasReplaced() {
        return directory.wasReplaced();
    }

    /** One end of a presence link. Only those that other routers dialled are counted, since they show a seat's holder. */
    private final class Presence implements Link.Handler {
        private final int weight;
        private int router;
        private @Nullable Link link;

        Presence(int weight) {
            this.weight = weight;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            router = opened.router();
            directory.countPresence(router, weight);
            presences.add(opened);
            presencesOf.merge(router, 1, Integer::sum);
            opened.send(shardBound.frame());
            onPresenceOpened.accept(opened);
        }

        @Override
        public void received(byte[] frame) {
            if (!shardBound.heard(router, frame)) {
                onPresenceFrame.accept(router, frame);
            }
        }

        @Override
        public void closed() {
            directory.countPresence(router, -weight);
            if (presences.remove(link)) {
                presencesOf.merge(router, -1, Integer::sum);
            }
        }
    }
}
