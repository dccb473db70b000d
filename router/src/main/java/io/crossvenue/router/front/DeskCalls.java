package io.crossvenue.router.front;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.Codec;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A front's calls about the desk: changing it on every shard, and making sure that its own copy is not behind. */
final class DeskCalls {
    private static final int HEARING_MILLIS_MAX = 3_000;

    private final Loop loop;
    private final RandomGenerator random;
    private final IntSupplier shards;
    private final Leaders leaders;
    private final DeskView view;
    private final LongSupplier clockMicros;
    private final SharedQuestion<Desk> confirmation = new SharedQuestion<>(this::askAnyLeader);
    private final SharedQuestion<Desk> newest = new SharedQuestion<>(this::askShard0);

    /** The way to the shards' leaders. */
    interface Leaders {
        CompletableFuture<Notice.DeskAt> call(int shard, KeyCheck by, Call call, Timing timing);

        default CompletableFuture<Notice.DeskAt> call(int shard, KeyCheck by, Call call) {
            return call(shard, by, call, Timing.NONE);
        }
    }

    DeskCalls(
            Loop loop,
            RandomGenerator random,
            IntSupplier shards,
            Leaders leaders,
            DeskView view,
            LongSupplier clockMicros) {
        this.loop = loop;
        this.random = random;
        this.shards = shards;
        this.leaders = leaders;
        this.view = view;
        this.clockMicros = clockMicros;
    }

    /** See {@link Front#change}. */
    CompletableFuture<Desk> change(KeyCheck by, DeskChange change, Timing timing) {
        try {
            DeskChanges.check(change);
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        if (change instanceof DeskChange.SetKill set
                && !set.on()
                && set.kill().scope() == Kill.Scope.CONTRACT
                && view.desk().hasForked()) {
            return checkNoneLeftBehind(set.kill().name()).thenCompose(none -> deliver(by, change, timing));
        }
        return deliver(by, change, timing);
    }

    /** A pick can move a contract, whose new shard's limits cannot count what the old one holds or may yet fill. */
    private CompletableFuture<?> checkNoneLeftBehind(String contract) {
        return view.desk().forked()
                ? CompletableFuture.failedFuture(new Refusal(Kind.CONFLICT, DeskCopies.FORKED))
                : askEveryShard(new Call.CheckNoneLeftBehind(contract));
    }

    private CompletableFuture<?> askEveryShard(Call check) {
        return Futures.all(IntStream.range(0, shards.getAsInt())
                .mapToObj(shard -> leaders.call(shard, KeyCheck.NONE, check))
                .toList());
    }

    private CompletableFuture<Desk> deliver(KeyCheck by, DeskChange change, Timing timing) {
        long token = tokenOf(by, change, timing);
        DeskDelivery delivery = new DeskDelivery(loop, shards, leaders);
        if (DeskStop.fits(change) && shards.getAsInt() > 1) {
            LastWord lastWord = new LastWord(timing, clockMicros.getAsLong());
            DeskStop stop =
                    new DeskStop(token, by.name(), lastWord.date(), view.desk().revision(), change);
            delivery.orStraight(by, stop, timing, () -> checkStop(change, lastWord));
        }
        return thenOwn(delivery.after(save(token, by, change, timing)));
    }

    /** This router's copy of the desk may be behind, so it refuses nothing until a leader has confirmed it. */
    private CompletableFuture<Void> checkStop(DeskChange change, LastWord lastWord) {
        Consumer<Desk> check = desk -> {
            if (desk.revision() == 0) {
                throw new Refusal(Kind.UNAVAILABLE, "this router has not heard the desk yet");
            }
            desk.checkStop(change);
            lastWord.checkDeskChange(desk, change);
        };
        return CompletableFuture.completedFuture(view.desk())
                .thenAccept(check)
                .exceptionallyCompose(doubt -> confirm().thenAccept(check));
    }

    /** Completes once shard 0 has committed the change. */
    CompletableFuture<Notice.DeskAt> save(KeyCheck by, DeskChange change, Timing timing) {
        return save(tokenOf(by, change, timing), by, change, timing);
    }

    /** A large change goes a slice at a time. */
    private CompletableFuture<Notice.DeskAt> save(long token, KeyCheck by, DeskChange change, Timing timing) {
        if (DeskChanges.fitsOneSlice(change)) {
            return leaders.call(0, by, new Call.Revise(token, change), timing);
        }
        List<DeskChange> slices = DeskChanges.slices(change);
        CompletableFuture<Notice.DeskAt> last =
                leaders.call(0, by, new Call.StageDesk(token, 0, slices.get(0)), timing);
        for (int index = 1; index < slices.size(); index++) {
            Call next = new Call.StageDesk(token, index, slices.get(index));
            last = last.thenCompose(staged -> leaders.call(0, by, next));
        }
        return last.thenCompose(staged ->
                leaders.call(0, by, new Call.Revise(token, new DeskChange.Staged(slices.size())), timing.ageless()));
    }

    /** Every repeat of one decision has the same token, at any router, so it is saved only once. */
    private long tokenOf(KeyCheck by, DeskChange change, Timing timing) {
        return 1
                | (timing.statesDecision()
                        ? Fingerprint.of(Codec.encode(new Revision(
                                0, timing.date().source() - timing.date().sequence(), by.name(), 0, change)))
                        : random.nextLong());
    }

    /** See {@link Front#checkListings}. A symbol's last owner can be on any shard, so all are asked. */
    CompletableFuture<?> checkListings(List<Contract> contracts) {
        CompletableFuture<?> checked = CompletableFuture.completedFuture(contracts);
        for (int from = 0; from < contracts.size(); from += DeskChanges.SLICE_ROWS) {
            Call slice = new Call.CheckListings(
                    List.copyOf(contracts.subList(from, Math.min(from + DeskChanges.SLICE_ROWS, contracts.size()))));
            checked = checked.thenCompose(earlier -> askEveryShard(slice));
        }
        return checked;
    }

    /** See {@link Front#confirmDesk}. */
    CompletableFuture<Desk> confirm() {
        return confirmation.ask();
    }

    /** The same, with the changes that have yet to reach every shard too, unless shard 0 is away. */
    CompletableFuture<Desk> confirmNewest() {
        return newest.ask();
    }

    private CompletableFuture<Desk> askShard0() {
        return leaders.call(0, KeyCheck.NONE, new Call.ShowDesk())
                .thenApply(at -> view.desk())
                .exceptionallyCompose(away -> confirm());
    }

    /**
     * A change is answered only once every shard has it, so any one leader will do, unless it may have lost changes. The
     * answer reaches this class only once the front has that leader's desk.
     */
    private CompletableFuture<Desk> askAnyLeader() {
        CompletableFuture<Desk> confirmed = new CompletableFuture<>();
        int shards = this.shards.getAsInt();
        List<CompletableFuture<Notice.DeskAt>> answers = IntStream.range(0, shards)
                .mapToObj(shard -> leaders.call(shard, KeyCheck.NONE, new Call.ShowDesk()))
                .toList();
        List<Refusal> refusals = new ArrayList<>();
        int[] open = {shards};
        Runnable judge = () -> {
            open[0]--;
            if (shards - open[0] > refusals.size() && view.knowsKeys()) {
                confirmed.complete(view.desk());
            } else if (open[0] == 0) {
                confirmed.completeExceptionally(
                        cannotTell(refusals.size() == shards ? refusals.get(0).detail() : view.doubt()));
            }
        };
        answers.forEach(answer -> Futures.when(answer, at -> judge.run(), refusal -> {
            refusals.add(refusal);
            judge.run();
        }));
        return confirmed;
    }

    static Refusal cannotTell(String why) {
        return new Refusal(Kind.UNAVAILABLE, "this router cannot tell whether the key is still valid: " + why);
    }

    private CompletableFuture<Desk> thenOwn(CompletableFuture<DeskVersion> delivered) {
        CompletableFuture<Desk> done = new CompletableFuture<>();
        Futures.when(delivered, saved -> awaitOwn(saved, done, HEARING_MILLIS_MAX), done::completeExceptionally);
        return done;
    }

    private void awaitOwn(DeskVersion saved, CompletableFuture<Desk> done, int millisLeft) {
        if (view.desk().past().includes(saved)) {
            done.complete(view.desk());
        } else if (millisLeft > 0) {
            loop.schedule(Time.MILLIS, () -> awaitOwn(saved, done, millisLeft - 1));
        } else {
            done.completeExceptionally(
                    new Refusal(Kind.OUTCOME_UNKNOWN, "the change is saved, and this router has yet to hear of it"));
        }
    }
}
