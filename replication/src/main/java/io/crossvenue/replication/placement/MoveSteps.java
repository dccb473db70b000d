package io.crossvenue.replication.placement;

import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.placement.MoveReport.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the shards to their goals, one step at a time. A step replaces one replica, or adds two. The replicas that stay
 * are a majority before it and after, so a newcomer that inherits nothing can recover from them.
 */
record MoveSteps(Placement placement, Reports reports) {
    private static final int NO_ONE = -1;

    /** What routers have said lately. */
    interface Reports {
        @Nullable
        MoveReport of(int shard, int router);
    }

    /** The placement after the step that can be taken now, if there is one. */
    Optional<Placement> next(long version) {
        for (int shard = 0; shard < placement.shards().size(); shard++) {
            ShardPlacement now = placement.shard(shard);
            if (!now.joining().isEmpty() && notVoting(shard, now.joining()).isEmpty()) {
                return Optional.of(placement.with(shard, now.joined()));
            } else if (now.isFounding() && !now.routers().equals(now.goal())) {
                // It holds nothing yet, so it simply begins again on the other routers.
                return Optional.of(placement.with(
                        shard,
                        new ShardPlacement(
                                version, now.goal(), now.goal(), now.goal(), now.firstChoice(), now.added())));
            }
        }
        return due().filter(shard -> stage(shard, leaver(shard)) != Stage.LEADING)
                .map(shard -> {
                    ShardPlacement now = placement.shard(shard);
                    return placement.with(
                            shard,
                            new ShardPlacement(
                                    version,
                                    afterStep(shard),
                                    newcomers(shard),
                                    now.goal(),
                                    now.firstChoice(),
                                    now.added()));
                });
    }

    /** Whether the next step takes the shard from this router, which should then not lead it. */
    boolean isLeavingNext(int shard, int router) {
        return due().equals(Optional.of(shard)) && leaver(shard) == router;
    }

    /** What the shard's move waits for, in words. Empty if it is at rest. */
    String waitingFor(int shard) {
        ShardPlacement now = placement.shard(shard);
        if (now.isFounding()) {
            List<Integer> silent = now.joining().stream()
                    .filter(router -> reports.of(shard, router) == null)
                    .toList();
            return silent.isEmpty()
                    ? "its replicas to be ready. If that lasts, read /v1/status on its routers, which may ask for a vouch"
                    : "word from routers " + silent + ", which must be running";
        } else if (now.routers().equals(now.goal())) {
            return now.joining().isEmpty() ? "" : "routers " + now.joining() + " to copy the log and join";
        }
        return obstacle(shard).orElse(due().equals(Optional.of(shard)) ? "the step to commit" : "its turn");
    }

    /** One shard at a time has a newcomer that does not vote yet. */
    private Optional<Integer> due() {
        List<Integer> all =
                IntStream.range(0, placement.shards().size()).boxed().toList();
        List<Integer> open = all.stream()
                .filter(shard -> !placement.shard(shard).joining().isEmpty()
                        && !placement.shard(shard).isFounding())
                .toList();
        return (open.isEmpty() ? all : open)
                .stream()
                        .filter(shard ->
                                !newcomers(shard).isEmpty() && obstacle(shard).isEmpty())
                        .findFirst();
    }

    private Optional<String> obstacle(int shard) {
        for (int router : newcomers(shard)) {
            MoveReport report = reports.of(shard, router);
            if (report == null) {
                return Optional.of("word from router " + router + ", which must be running");
            } else if (report.stage() == Stage.NEEDS_A_RESTART) {
                return Optional.of(
                        anotherIsJoining(shard)
                                ? "its turn"
                                : "router " + router + " to be restarted, since it has held this shard before");
            } else if (stage(shard, router) != Stage.COPIED) {
                return Optional.of("router " + router + " to copy the finished orders (" + report.percent() + "%)");
            }
        }
        ShardPlacement now = placement.shard(shard);
        List<Integer> staying = Placement.without(now.routers(), leaver(shard));
        List<Integer> late = notVoting(shard, staying);
        // They must have voted in this epoch, or two steps together could leave the shard without a majority.
        if (staying.size() - late.size() > afterStep(shard).size() / 2) {
            // Another step would make the last one's newcomers begin again.
            late = late.stream()
                    .filter(now.joining()::contains)
                    .filter(now.goal()::contains)
                    .toList();
        }
        if (!late.isEmpty()) {
            return Optional.of("routers " + late + " to be ready");
        }
        return stage(shard, leaver(shard)) == Stage.INDISPENSABLE
                ? Optional.of("another replica to reach the venues as well as router " + leaver(shard)
                        + " does; check their links, and that each venue allows a feed for every router")
                : Optional.empty();
    }

    /** A restart would then leave that shard no replica to spare. A newcomer that is down is not waited for. */
    private boolean anotherIsJoining(int shard) {
        return IntStream.range(0, placement.shards().size())
                .anyMatch(other -> other != shard
                        && placement.shard(other).joining().stream()
                                .anyMatch(router -> reports.of(other, router) != null));
    }

    private List<Integer> notVoting(int shard, List<Integer> routers) {
        return routers.stream().filter(router -> !stage(shard, router).votes()).toList();
    }

    private Stage stage(int shard, int router) {
        MoveReport report = reports.of(shard, router);
        return report == null || report.epoch() != placement.shard(shard).epoch() ? Stage.NOT_READY : report.stage();
    }

    /** One that is not ready goes first, since no other could go while it stays. */
    private int leaver(int shard) {
        ShardPlacement now = placement.shard(shard);
        List<Integer> leaving = now.routers().stream()
                .filter(router -> !now.goal().contains(router))
                .toList();
        return notVoting(shard, leaving).stream().findFirst().orElse(leaving.isEmpty() ? NO_ONE : leaving.get(0));
    }

    private List<Integer> afterStep(int shard) {
        ShardPlacement now = placement.shard(shard);
        int rank = now.routers().indexOf(leaver(shard));
        List<Integer> after = new ArrayList<>(now.routers());
        if (rank >= 0) {
            after.set(rank, now.goal().get(rank));
        } else {
            now.goal().stream().skip(after.size()).limit(2).forEach(after::add);
        }
        return List.copyOf(after);
    }

    private List<Integer> newcomers(int shard) {
        return afterStep(shard).stream().filter(placement.shard(shard)::expects).toList();
    }
}
