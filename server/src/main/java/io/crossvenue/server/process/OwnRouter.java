package io.crossvenue.server.process;

import io.crossvenue.api.http.LocalRouter;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.platform.ShellWords;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.Zones;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import io.crossvenue.router.venues.PullReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link Router} in this process, as the HTTP API sees it. */
final class OwnRouter implements LocalRouter, LocalRouter.FaultHooks {
    private final RouterConfig config;
    private final int id;
    private final Router router;
    private final RealHost host;
    private final List<RouterSettings.VenueEndpoint> venues;

    private final RescueKey rescueKey;

    OwnRouter(RouterConfig config, int id, Router router, RealHost host, List<RouterSettings.VenueEndpoint> venues) {

        this.config = config;
        this.id = id;
        this.router = router;
        this.host = host;
        this.venues = venues;
        rescueKey = new RescueKey(config.dataDir(id));
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public void requireRoomFor(int shards) {
        router.placementKeeper().shardBound().requireRoomFor(shards);
    }

    @Override
    public Map<Integer, String> urls() {
        Map<Integer, String> urls = new TreeMap<>();
        IntStream.range(0, config.routers().size()).forEach(each -> urls.put(each, config.httpUrl(each)));
        List<Placement.Member> placed = router.placement().routers();
        IntStream.range(urls.size(), placed.size())
                .forEach(each -> urls.put(each, placed.get(each).url()));
        return urls;
    }

    @Override
    public @Nullable TlsProvider tlsProvider() {
        return config.usesTls() ? host.tlsProvider() : null;
    }

    @Override
    public CompletableFuture<List<Front.ReplicaView>> replicas() {
        return router.localReplicas();
    }

    @Override
    public CompletableFuture<List<Front.ReplicaView>> foundingReplicas() {
        return router.foundingReplicas();
    }

    @Override
    public boolean isRescueKey(String hash) {
        return rescueKey.hasHash(hash);
    }

    /** Returns what stops that. */
    Runnable keepRenewingRescueKey() {
        return rescueKey.keepRenewing();
    }

    @Override
    public String rescueKeyTrouble() {
        return rescueKey.trouble();
    }

    @Override
    public String rescueOptions() {
        rescueKey.trouble();
        // The desk's own certificate has an authority that only the desk knows.
        boolean issuedByInit = config.usesTls() && config.routers().get(id).certificate() == null;
        String authority = issuedByInit ? " --ca " + quoted(config.credentials().authority()) : "";
        return "--url " + config.httpUrl(id) + authority + " --key-file "
                + quoted(config.dataDir(id).resolve(RESCUE_KEY_FILE));
    }

    private static String quoted(Path path) {
        return ShellWords.quoted(path.toAbsolutePath().normalize());
    }

    @Override
    public @Nullable Guarantees guarantees(String venue) {
        return venues.stream()
                .filter(each -> each.terms().name().equals(venue))
                .map(RouterSettings.VenueEndpoint::guarantees)
                .findFirst()
                .orElse(null);
    }

    @Override
    public CompletableFuture<PlacementKeeper.Progress> placement() {
        return router.placementKeeper().progress();
    }

    @Override
    public CompletableFuture<PlacementKeeper.Progress> changePlacement(UnaryOperator<Placement> command) {
        return router.placementKeeper().change(command);
    }

    @Override
    public List<String> zoneWarnings() {
        Placement placement = router.placement();
        List<String> warnings = new ArrayList<>(Zones.warnings(placement));
        List<String> listed = config.zones();
        List<Integer> differing = placement.active().stream()
                .filter(each -> each < listed.size()
                        && !listed.get(each).isEmpty()
                        && !listed.get(each)
                                .equals(placement.routers().get(each).zone()))
                .toList();
        if (!differing.isEmpty() && placement.replicasOf(0).size() > 1) {
            warnings.add(NextStep.after(
                    "router " + id + " started with a file that gives routers " + differing
                            + " other zones than the cluster has",
                    "run 'crossvenue admin zones' with the right file, or restart router " + id + " with it"));
        }
        return warnings;
    }

    @Override
    public boolean hears(int other) {
        return router.placementKeeper().hears(other);
    }

    @Override
    public void handOverTo(int successor) {
        router.handOverTo(successor);
    }

    @Override
    public void handOver() {
        router.handOver();
    }

    @Override
    public CompletableFuture<Void> vouchWithout(int gone) {
        return router.vouchWithout(gone);
    }

    @Override
    public CompletableFuture<PullReport> pull(String operator) {
        return router.pull(operator);
    }

    @Override
    public CompletableFuture<PullReport> pullReport() {
        return router.pullReport();
    }

    @Override
    public @Nullable FaultHooks faultHooks() {
        return config.faultHooks() ? this : null;
    }

    @Override
    public void isolate(boolean on) {
        router.isolate(on);
    }

    @Override
    public void cut(int other, boolean on) {
        router.cut(other, on);
    }

    @Override
    public void isolateFromVenues(boolean on) {
        router.isolateFromVenues(on);
    }

    @Override
    public void slow(LinkQuality toVenues, Map<Integer, LinkQuality> toRouters, long syncNs) {
        router.slowLinks(toVenues, toRouters);
        host.slowSyncs(syncNs);
    }

    @Override
    public void skewClock(long millis) {
        host.skewClock(millis);
    }
}
