package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One change on its way to every shard. Shard 0 saves it, and the others copy it from there. A kill or a revocation
 * waits only a moment for that, and then goes straight to each shard that lacks it.
 */
final class DeskDelivery {
    private static final long PATIENCE_NS = 250 * Time.MILLIS;

    private final Loop loop;
    private final DeskCalls.Leaders leaders;
    private final IntSupplier shards;
    private boolean[] has;

    /** By shard: the calls that may yet bring the change there. */
    private int[] open;

    private final CompletableFuture<DeskVersion> done = new CompletableFuture<>();
    private DeskVersion saved = DeskVersion.NONE;
    private Runnable goStraight = () -> {};
    private Runnable stopOthers = () -> {};
    private @Nullable IntFunction<CompletableFuture<Notice.DeskAt>> lastCall;

    /** The first, unless a later one leaves more in doubt. */
    private @Nullable Refusal trouble;

    DeskDelivery(Loop loop, IntSupplier shards, DeskCalls.Leaders leaders) {
        this.loop = loop;
        this.leaders = leaders;
        this.shards = shards;
        has = new boolean[shards.getAsInt()];
        open = new int[has.length];
    }

    /** @param check fails with the refusal that shard 0 would give, as far as this front can tell */
    void orStraight(KeyCheck by, DeskStop stop, Timing timing, Supplier<CompletableFuture<Void>> check) {
        stopOthers = () -> askOthers(
                shard -> leaders.call(shard, has[0] ? by.accepted() : by, new Call.TakeStop(stop, false), timing));
        goStraight = () -> {
            goStraight = () -> {};
            open[0]++;
            Futures.when(
                    has[0] ? CompletableFuture.<Void>completedFuture(null) : check.get(),
                    passed -> {
                        stopOthers.run();
                        answered(0);
                    },
                    refusal -> {
                        // Shard 0's own word stands if the change may have reached it.
                        trouble = trouble != null && trouble.kind() == Refusal.Kind.OUTCOME_UNKNOWN ? trouble : refusal;
                        answered(0);
                    });
        };
        Loop.Timer timer = loop.schedule(PATIENCE_NS, () -> goStraight.run());
        Futures.when(done, version -> timer.cancel(), refusal -> timer.cancel());
    }

    /** Gives the version that shard 0 made, once every shard has the change. It may fail with {@link PartlySaved}. */
    CompletableFuture<DeskVersion> after(CompletableFuture<Notice.DeskAt> saving) {
        open[0]++;
        Futures.when(
                saving,
                at -> {
                    saved = at.version();
                    has[0] = true;
                    if (saved.equals(DeskVersion.NONE)) {
                        stopOthers.run(); // Shard 0 can make no revision, and has taken it as a stop.
                    } else {
                        askOthers(shard -> leaders.call(shard, KeyCheck.NONE, new Call.AwaitDesk(at.version())));
                    }
                    answered(0);
                },
                refusal -> {
                    note(refusal);
                    if (refusal.kind() == Refusal.Kind.UNAVAILABLE || refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN) {
                        goStraight.run();
                    }
                    answered(0);
                });
        return done;
    }

    private void askOthers(IntFunction<CompletableFuture<Notice.DeskAt>> call) {
        lastCall = call;
        ask(shards(false).stream().filter(shard -> shard != 0).toList(), call);
    }

    /** An answer may show that a shard has been added, which needs the change too. */
    private void includeAdded() {
        List<Integer> added =
                IntStream.range(has.length, shards.getAsInt()).boxed().toList();
        has = Arrays.copyOf(has, shards.getAsInt());
        open = Arrays.copyOf(open, has.length);
        if (lastCall != null) {
            ask(added, lastCall);
        }
    }

    private void ask(List<Integer> lacking, IntFunction<CompletableFuture<Notice.DeskAt>> call) {
        lacking.forEach(shard -> open[shard]++);
        for (int shard : lacking) {
            Futures.when(
                    call.apply(shard),
                    at -> {
                        has[shard] = true;
                        answered(shard);
                    },
                    refusal -> {
                        note(refusal);
                        answered(shard);
                    });
        }
    }

    private void note(Refusal refusal) {
        if (trouble == null || refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN) {
            trouble = refusal;
        }
    }

    private void answered(int shard) {
        includeAdded();
        open[shard]--;
        List<Integer> lacking = shards(false);
        if (lacking.isEmpty()) {
            done.complete(saved);
        } else if (lacking.stream().allMatch(each -> open[each] == 0)) {
            Refusal why = Objects.requireNonNull(trouble);
            done.completeExceptionally(
                    lacking.size() == has.length ? why : new PartlySaved(shards(true), lacking, why.detail()));
        }
    }

    private List<Integer> shards(boolean having) {
        return IntStream.range(0, has.length)
                .filter(shard -> has[shard] == having)
                .boxed()
                .toList();
    }
}
