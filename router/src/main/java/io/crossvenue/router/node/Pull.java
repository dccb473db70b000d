package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.LoopTime;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.venues.PullReport;
import io.crossvenue.router.venues.ReportBacklog;
import io.crossvenue.router.venues.SessionPull;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An operator's way to cancel all of the desk's children from this one router, when no leader can. */
final class Pull {
    private static final long LOOK_NS = 20 * Time.MILLIS;

    private final RouterContext context;
    private final Loop loop;
    private final Supplier<Front> front;
    private final KillAfterPull kill;
    private final KnownVenues known;
    private final List<SessionPull> sessions = new ArrayList<>();

    /** How many venues have yet to be asked about the shards that this router's placement lacks. */
    private int venuesToFinish;

    private boolean begun;

    /** Call it from outside any loop. Everything else is on the loop, to which the front belongs too. */
    Pull(RouterContext context, Loop loop, Supplier<Front> front, BooleanSupplier alone) {
        this.context = context;
        this.loop = loop;
        this.front = front;
        int self = context.settings().membership().self();
        kill = new KillAfterPull(
                loop, front, alone, pending -> context.clock().contact().pulling(self, pending));
        known = new KnownVenues(context.host(), context.settings().dataDir());
    }

    void deskHeard(Desk desk) {
        known.heard(desk);
    }

    /** Asks for the desk's kill switch, and logs on as every shard that there may be, unless a pull is under way. */
    PullReport start(String operator, String cluster) {
        kill.start(operator);
        begun = true;
        if (report().done()) {
            sessions.clear();
            context.settings().venues().stream()
                    .filter(venue -> !known.isRetired(venue.terms().name()))
                    .forEach(venue -> pullFrom(venue, cluster));
        }
        return report();
    }

    /** The shards that may not exist come last, so that they take no session or message from those that do. */
    private void pullFrom(RouterSettings.VenueEndpoint venue, String cluster) {
        int placed = context.shardsPlaced();
        venuesToFinish++;
        whenDone(pullShards(venue, cluster, 0, placed), () -> {
            venuesToFinish--;
            pullShards(venue, cluster, placed, context.growth().maxShards());
        });
    }

    private List<SessionPull> pullShards(RouterSettings.VenueEndpoint venue, String cluster, int from, int to) {
        List<SessionPull> begins = IntStream.range(from, to)
                .mapToObj(shard -> logOn(cluster, shard, venue))
                .toList();
        sessions.addAll(begins);
        return begins;
    }

    private void whenDone(List<SessionPull> pulls, Runnable task) {
        if (pulls.stream().allMatch(SessionPull::isDone)) {
            task.run();
        } else {
            loop.schedule(LOOK_NS, () -> whenDone(pulls, task));
        }
    }

    PullReport report() {
        return new PullReport(
                Stream.concat(sessions.stream().map(SessionPull::report), begun ? unreachable() : Stream.empty())
                        .sorted(Comparator.comparingInt(PullReport.Session::shard))
                        .toList(),
                venuesToFinish == 0 && sessions.stream().allMatch(SessionPull::isDone),
                kill.stop());
    }

    private Stream<PullReport.Session> unreachable() {
        return IntStream.range(0, context.shardsPlaced()).boxed().flatMap(this::unreachable);
    }

    private Stream<PullReport.Session> unreachable(int shard) {
        if (known.names().findAny().isEmpty()) {
            return Stream.of(new PullReport.Session(
                    shard, "any other", true, 0, 0, "this router has yet to hear which venues the desk has"));
        }
        return known.names()
                .filter(name -> !known.isRetired(name)
                        && context.settings().venues().stream()
                                .noneMatch(venue -> venue.terms().name().equals(name)))
                .map(venue -> new PullReport.Session(shard, venue, true, 0, 0, "this router's configuration lacks it"));
    }

    private SessionPull logOn(String cluster, int shard, RouterSettings.VenueEndpoint venue) {
        VenueTerms terms = Objects.requireNonNullElse(
                front.get().desk().venue(venue.terms().name()), known.asStored(venue.terms()));
        return new SessionPull(
                context.host(),
                new LoopTime(loop),
                terms,
                cluster,
                shard,
                Math.max(context.shardsPlaced(), shard + 1),
                venue.adapter(),
                context.dialer(
                        loop,
                        shard,
                        venue,
                        terms.logonName(),
                        new ReportBacklog(loop::nowNs, () -> false),
                        Runnable::run));
    }
}
