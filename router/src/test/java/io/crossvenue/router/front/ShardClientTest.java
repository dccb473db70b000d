package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.archive.Finished;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.MessageLink;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.call.VenueContact;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One front against three scripted replicas. Router 0 leads, and the front is on router 1 unless a test says otherwise. */
class ShardClientTest {
    private static final Terms TERMS = new Terms(Side.BUY, Outcome.YES, 10_00, 4_000, TimeInForce.GTC, 0);
    private static final OrderRef ORDER = new OrderRef.ByKey(new OrderKey("ann", "C0", "a"));
    private static final Call GET = new Call.Get("ann", ORDER);
    private static final Call BOOK = new Call.ShowBook("C0", Outcome.YES, 10);

    private final World world = new World(1);
    private final Host host = world.machine("front").start();
    private final Loop loop = host.newLoop("api");
    private final List<Scripted> replicas = List.of(new Scripted(0), new Scripted(1), new Scripted(2));
    private final Scripted leader = replicas.get(0);
    private final Scripted own = replicas.get(1);
    private final Scripted third = replicas.get(2);
    private ShardClient client = frontOn(1);

    @Test
    void aReadGoesToTheOwnReplicaWithAnIndexThatWasAskedForAfterItBegan() {
        read();
        read();
        read();
        CallEnvelope first = leader.only();
        assertThat(first.call()).isEqualTo(new Call.ReadIndex());
        assertThat(own.taken()).isEmpty();

        leader.say(new Notice.Confirmed(first.id(), 7, DeskVersion.NONE));
        assertThat(own.only().call()).isEqualTo(new Call.Read(7, DeskVersion.NONE, GET));

        leader.confirm(9);
        assertThat(own.calls()).hasSize(2).containsOnly(new Call.Read(9, DeskVersion.NONE, GET));
        assertThat(leader.taken()).isEmpty();
    }

    @Test
    void afterALongOutageACallWaitsForTheElectionThatAReturningReplicaBrings() {
        leader.leadingTerm = 0;
        third.close();
        third.silent = true;
        run(5_000);
        assertThat(client.calls.call("ann", GET, Function.identity())).isCompletedExceptionally();

        third.silent = false;
        third.handler.linked(third);
        run(100);
        CompletableFuture<Notice> answer = client.calls.call("ann", GET, Function.identity());
        run(500);
        leader.leadingTerm = 2;
        run(100);

        assertThat(answer).isNotDone();
        assertThat(leader.calls()).containsExactly(GET);
    }

    @Test
    void aRouterWithNoReplicaReadsFromAFollower() {
        client = frontOn(3);
        read();
        leader.confirm(7);

        assertThat(leader.taken()).isEmpty();
        assertThat(own.taken().size() + third.taken().size()).isOne();
    }

    @Test
    void aStreamStaysWithItsReplicaThroughAChangeOfLeader() {
        List<String> heard = stream();

        leader.handler.unlinked();
        leader.silent = true;
        own.ready = false;
        third.ready = false;
        run(1_000);
        third.leadingTerm = 2;
        third.ready = true;
        run(1_000);

        assertThat(own.taken()).isEmpty();
        assertThat(third.taken()).isEmpty();
        assertThat(heard).containsExactly("live");
    }

    @Test
    void aStreamLeavesAReplicaThatLagsAndReturnsOnceItHasKeptUpForAWhile() {
        stream();

        leader.version = 20;
        third.version = 20;
        run(700);
        assertThat(own.only().call()).isEqualTo(new Call.Abandon());
        CallEnvelope moved = third.only();
        assertThat(moved.call()).isEqualTo(new Call.Read(7, DeskVersion.NONE, new Call.Follow("ann", 7, 0, 7)));
        third.say(new Notice.Changes(moved.id(), List.of(), 20, false));

        own.version = 20;
        run(1_000);
        assertThat(own.taken()).isEmpty();
        run(1_500);
        assertThat(own.only().call()).isEqualTo(new Call.Read(20, DeskVersion.NONE, new Call.Follow("ann", 20, 0, 20)));
        assertThat(leader.taken()).isEmpty();
    }

    @Test
    void hundredsOfStreamsMoveInOneRoundTrip() {
        IntStream.range(0, 600).forEach(each -> stream());

        own.silent = true;
        run(700);

        assertThat(third.taken()).hasSize(512);
    }

    @Test
    void fewerMoveAtOnceIfTheirPagesHaveBeenLarge() {
        List<Order> page = Finished.range(1, 150);
        IntStream.range(0, 600).forEach(each -> stream(page));

        own.silent = true;
        run(700);

        assertThat(third.taken()).hasSize(16_000 / 150 + 1);
    }

    @ParameterizedTest
    @CsvSource({"1, 20", "200, 4", "5000, 2"})
    void theMoreStreamsThereAreTheMoreSeldomEachHearsThatItsShardWasQuiet(int streams, int wordsEach) {
        List<Long> words = new ArrayList<>();
        ShardReads.Follower follower = new ShardReads.Follower() {
            @Override
            public void lost() {}

            @Override
            public void changes(Notice.Changes changes) {}

            @Override
            public void quietThrough(long version) {
                words.add(version);
            }
        };
        for (int each = 0; each < streams; each++) {
            client.reads.follow(new Call.Follow("ann", 7, 0, 7), 7, follower);
            own.say(new Notice.Changes(own.only().id(), List.of(), 7, false));
        }

        IntStream.range(0, 20).forEach(word -> own.announce());

        assertThat(words).hasSize(streams * wordsEach);
    }

    @Test
    void ordersThatTimeOutShowAJam() {
        showThatNoBacklogWaits();
        for (int step = 0; step < 70; step++) {
            submitForATenthOfASecond();
        }

        assertThat(client.calls.flooded()).isTrue();
    }

    @Test
    void soDoSlowRefusals() {
        answerASecondLate(id -> new Notice.Refused(id, RefusalCode.UNAVAILABLE, "busy"), () -> {});

        assertThat(client.calls.flooded()).isTrue();
    }

    @Test
    void quickRepeatsDoNotHideOne() {
        Order order = Finished.range(1, 1).get(0);
        answerASecondLate(id -> new Notice.One(id, order, true), () -> {
            submit();
            submitsAtTheLeader().forEach(id -> leader.say(new Notice.One(id, order, false)));
        });

        assertThat(client.calls.flooded()).isTrue();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void aWaitForTheFrontsOwnThreadShowsAJamThoughTheLeaderIsQuick() {
        showThatNoBacklogWaits();
        Order order = Finished.range(1, 1).get(0);
        Call submit = new Call.Submit(order.key(), TERMS);
        for (int step = 0; step < 70 && !client.calls.flooded(); step++) {
            for (int each = 0; each < 100; each++) {
                client.calls.call("ann", submit, Timing.NONE, JamDetector.SLOW_NS, Function.identity());
            }
            submitsAtTheLeader().forEach(id -> leader.say(new Notice.One(id, order, true)));
            run(100);
        }

        assertThat(client.calls.flooded()).isTrue();
    }

    @Test
    void theBacklogOfAPowerCutHasItsTimeFromTheShardsReopeningAndNotFromTheElection() {
        leader.reopening = true;
        run(8_000);
        leader.reopening = false;

        IntStream.range(0, 70).forEach(step -> submitForATenthOfASecond());
        assertThat(client.calls.flooded()).isFalse();

        IntStream.range(0, 70).forEach(step -> submitForATenthOfASecond());
        assertThat(client.calls.flooded()).isTrue();
    }

    private void showThatNoBacklogWaits() {
        run(3_000);
    }

    private void answerASecondLate(LongFunction<Notice> answer, Runnable afterEachStep) {
        showThatNoBacklogWaits();
        List<List<Long>> sent = new ArrayList<>();
        for (int step = 0; step < 70 && !client.calls.flooded(); step++) {
            sent.add(submitForATenthOfASecond());
            if (step >= 10) {
                sent.get(step - 10).forEach(id -> leader.say(answer.apply(id)));
            }
            afterEachStep.run();
        }
    }

    private List<Long> submitForATenthOfASecond() {
        IntStream.range(0, 100).forEach(each -> submit());
        run(100);
        return submitsAtTheLeader();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void submit() {
        client.calls.call("ann", new Call.Submit(new OrderKey("ann", "C0", "b"), TERMS), Function.identity());
    }

    private List<Long> submitsAtTheLeader() {
        return leader.taken().stream()
                .filter(each -> each.call() instanceof Call.Submit)
                .map(CallEnvelope::id)
                .toList();
    }

    @Test
    void aReadIsTakenFromASilentReplicaToAnother() {
        own.silent = true;
        CompletableFuture<Notice> answer = client.reads.read("", BOOK, 0, Function.identity());
        run(500);

        Notice found = new Notice.Saved(third.only().id());
        third.say(found);
        assertThat(answer).isCompletedWithValue(found);
    }

    @Test
    void booksComeFromTheLeaderWhileItHearsAVenueThatTheOwnReplicaDoesNot() {
        own.venues = List.of();
        run(100);

        CompletableFuture<Notice> answer = client.reads.read("", BOOK, 0, Function.identity());

        assertThat(answer).isNotDone();
        assertThat(own.taken()).isEmpty();
        assertThat(leader.only().call()).isInstanceOf(Call.Read.class);
    }

    @Test
    void readsBeyondTheWindowWaitAtTheFrontAndThoseWhoseCallersHaveGoneAreNeverSent() {
        List<CompletableFuture<Notice>> books = IntStream.range(0, 3 * ShardReads.WINDOW)
                .mapToObj(each -> client.reads.read("", BOOK, 0, Function.identity()))
                .toList();
        List<CallEnvelope> sent = own.taken();
        assertThat(sent).hasSize(ShardReads.WINDOW);

        books.subList(ShardReads.WINDOW, books.size() - 1).forEach(PendingAnswer::abandon);
        sent.forEach(each -> own.say(new Notice.Saved(each.id())));

        own.say(new Notice.Saved(own.only().id()));
        assertThat(books)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(2 * ShardReads.WINDOW - 1);
        assertThat(books.get(books.size() - 1)).isCompleted();
    }

    @Test
    void aReplicaIsToldOfAReadThatTheFrontHasGivenUp() {
        CompletableFuture<Notice> answer = client.reads.read("", BOOK, 0, Function.identity());
        long id = own.only().id();

        run(4_100);

        assertThat(kindOf(answer)).isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(own.only()).isEqualTo(new CallEnvelope(id, "", DeskVersion.NONE, new Call.Abandon()));
    }

    @Test
    void theNextLeaderGetsAnAbandonedCancelAndKillAtOnceButNoAbandonedSubmit() {
        Call kill = new Call.Revise(1, new DeskChange.SetKill(Kill.DESK, true));
        Call cancel = new Call.Cancel("ann", ORDER, null);
        Call submit = new Call.Submit(new OrderKey("ann", "C0", "b"), TERMS);
        List<CompletableFuture<Notice>> answers = Stream.of(submit, cancel, kill)
                .map(call -> client.calls.call("ann", call, Function.identity()))
                .toList();

        answers.forEach(answer -> PendingAnswer.abandon(answer.thenApply(Notice::id)));
        third.leadingTerm = 2;
        third.announce();

        assertThat(leader.calls()).containsExactly(submit, cancel, kill, new Call.Abandon());
        assertThat(third.calls()).containsExactly(cancel, kill);
        assertThat(kindOf(answers.get(0))).isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN);
    }

    @Test
    void aFullFrontStillTakesACancelAndAKill() {
        Call submit = new Call.Submit(new OrderKey("ann", "C0", "b"), TERMS);
        List<CompletableFuture<Notice>> flood = IntStream.rangeClosed(0, LeaderCalls.PENDING_MAX)
                .mapToObj(each -> client.calls.call("ann", submit, Function.identity()))
                .toList();
        assertThat(kindOf(flood.get(LeaderCalls.PENDING_MAX))).isEqualTo(Refusal.Kind.UNAVAILABLE);

        assertThat(client.change("ann", new Call.Cancel("ann", ORDER, null), Timing.NONE))
                .isNotDone();
        assertThat(client.calls.call("risk", new Call.Revise(1, new DeskChange.SetKill(Kill.DESK, true)), Notice::id))
                .isNotDone();
    }

    @Test
    void aChangeWhoseOrderCannotBeFetchedHasAnUnknownOutcome() {
        CompletableFuture<Front.Accepted> answer =
                client.change("ann", new Call.Cancel("ann", ORDER, null), Timing.NONE);
        leader.say(new Notice.OneAt(leader.only().id(), "id", 12, true));

        CallEnvelope fetch = own.only();
        assertThat(((Call.Read) fetch.call()).version()).isEqualTo(12);
        own.say(new Notice.Refused(fetch.id(), RefusalCode.UNAVAILABLE, "busy"));

        assertThat(kindOf(answer)).isEqualTo(Refusal.Kind.OUTCOME_UNKNOWN);
    }

    private ShardClient frontOn(int router) {
        List<Address> routers =
                IntStream.range(0, 4).mapToObj(id -> new Address("r" + id, 1)).toList();
        ShardClient front = new ShardClient(host, loop, new Membership(router, routers, 1, 3), 0);
        front.links.start();
        leader.leadingTerm = 1;
        for (Scripted replica : replicas) {
            replica.handler = front.links.newHandler();
            replica.handler.linked(replica);
            replica.announce();
        }
        return front;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void read() {
        client.reads.read("ann", GET, ShardReads.CONFIRMED, Function.identity());
    }

    @Test
    void theVersionLastSeenOutlastsTheShardsOutage() {
        replicas.forEach(Scripted::close);

        assertThat(client.reads.seenVersion()).isEqualTo(7);
    }

    /** It is live, on the own replica, at version 7. */
    private List<String> stream() {
        return stream(List.of());
    }

    private List<String> stream(List<Order> firstPage) {
        List<String> heard = new ArrayList<>();
        Front.StreamListener listener = new Front.StreamListener() {
            @Override
            public void changed(Order order, Cursor after) {
                heard.add(order.id());
            }

            @Override
            public void live(Cursor at) {
                heard.add("live");
            }
        };
        StreamHold hold = new StreamHold(loop, AnswerOptions.DEFAULT);
        new OrderStream("ann", List.of(client.reads), List.of(), hold, listener);
        leader.confirm(7);
        own.say(new Notice.Changes(own.only().id(), firstPage, 7, false));
        return heard;
    }

    private void run(long millis) {
        for (long done = 0; done < millis; done += 100) {
            replicas.forEach(Scripted::announce);
            world.runFor(Duration.ofMillis(100));
        }
    }

    private static Refusal.Kind kindOf(CompletableFuture<?> answer) {
        assertThat(answer).isCompletedExceptionally();
        return answer.handle((none, thrown) -> ((Refusal) thrown).kind()).join();
    }

    private static final class Scripted implements MessageLink<CallEnvelope> {
        private final int router;
        private final List<CallEnvelope> received = new ArrayList<>();
        Handler<Notice, CallEnvelope> handler;
        List<String> venues = List.of("alder");
        long leadingTerm;
        long version = 7;
        boolean ready = true;
        boolean silent;
        boolean reopening;

        Scripted(int router) {
            this.router = router;
        }

        void announce() {
            ReplicaStatus status = new ReplicaStatus(leadingTerm > 0 ? "leader" : "follower", 1, 0, 1, ready, "");
            if (!silent) {
                say(new Notice.Role(
                        0,
                        leadingTerm,
                        version,
                        status,
                        new VenueContact(venues, List.of(), List.of(), false),
                        DeskVersion.NONE,
                        reopening,
                        false,
                        List.of(),
                        1,
                        false,
                        false));
            }
        }

        void say(Notice notice) {
            handler.received(notice);
        }

        void confirm(long index) {
            say(new Notice.Confirmed(only().id(), index, DeskVersion.NONE));
        }

        /** What it has received since it was last asked. */
        List<CallEnvelope> taken() {
            List<CallEnvelope> all = List.copyOf(received);
            received.clear();
            return all;
        }

        List<Call> calls() {
            return taken().stream().map(CallEnvelope::call).toList();
        }

        CallEnvelope only() {
            assertThat(received).hasSize(1);
            return taken().get(0);
        }

        @Override
        public int router() {
            return router;
        }

        @Override
        public void send(CallEnvelope message) {
            received.add(message);
        }

        @Override
        public void send(CallEnvelope message, byte[] encoded) {
            send(message);
        }

        @Override
        public void sendLazily(Supplier<CallEnvelope> message) {
            send(message.get());
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            handler.unlinked();
        }
    }
}
