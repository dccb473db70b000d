package io.crossvenue.api.http;

import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.venues.PullReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The router in this process, for the few calls that are about it and not about the cluster. */
public interface LocalRouter {
    String RESCUE_KEY_FILE = "rescue.key";

    /** Gives the id of the router that a call is for. Any other answers {@link #MISDIRECTED}. */
    String ADDRESSEE_HEADER = "Crossvenue-Router";

    int MISDIRECTED = 421;

    int id();

    /** See {@link io.crossvenue.replication.peer.ShardBound#requireRoomFor}. */
    default void requireRoomFor(int shards) {}

    /** The base URL of every router, this one included, by id. */
    Map<Integer, String> urls();

    /** Null if the cluster has no TLS. */
    @Nullable
    TlsProvider tlsProvider();

    CompletableFuture<List<Front.ReplicaView>> replicas();

    /** Of the shards that are being added. The router is ready without them. */
    default CompletableFuture<List<Front.ReplicaView>> foundingReplicas() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Whether this is the hash of the key that this process keeps in its data folder as {@link #RESCUE_KEY_FILE}, or kept just now. */
    boolean isRescueKey(String hash);

    /** Why that file cannot be written, or empty. */
    default String rescueKeyTrouble() {
        return "";
    }

    /** Makes the key if need be, and returns the options with which a command on this machine would use it. */
    String rescueOptions();

    /** What the venue's adapter guarantees; null if this router's configuration has no such venue. */
    @Nullable
    Guarantees guarantees(String venue);

    CompletableFuture<PlacementKeeper.Progress> placement();

    /** See {@link PlacementKeeper#change}. */
    CompletableFuture<PlacementKeeper.Progress> changePlacement(UnaryOperator<Placement> command);

    /** What an operator should know of how the replicas are spread over zones. */
    List<String> zoneWarnings();

    /** Whether that router runs, as far as this one can tell. Any thread may call it. */
    boolean hears(int router);

    void handOver();

    void handOverTo(int successor);

    /** If it accepts a loss of finished orders, the result waits until the desk has stopped trading. */
    CompletableFuture<Void> vouchWithout(int router);

    /** Begins to cancel all of the desk's children from this router, in an operator's name. */
    CompletableFuture<PullReport> pull(String operator);

    /** Of the last pull. It has no sessions if there was none. */
    CompletableFuture<PullReport> pullReport();

    /** Null unless the configuration turns them on. */
    @Nullable
    FaultHooks faultHooks();

    /** Faults that a drill can cause without being root. */
    interface FaultHooks {
        void isolate(boolean on);

        void cut(int router, boolean on);

        void isolateFromVenues(boolean on);

        void skewClock(long millis);

        void slow(LinkQuality venues, Map<Integer, LinkQuality> routers, long syncNs);
    }
}
