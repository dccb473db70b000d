package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Holders;
import io.crossvenue.router.QueueLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class OrderQueueTest implements Time, OrderQueue.Outcomes<Integer> {
    private static final QueueLimits LIMITS = QueueLimits.DEFAULT;

    private final List<Long> offeredAtNs = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final List<Integer> admitted = new ArrayList<>();
    private final List<Integer> shed = new ArrayList<>();
    private final List<Integer> timedOut = new ArrayList<>();
    private long reportsBehindNs = -1;
    private final OrderQueue<Integer> queue = new OrderQueue<>(this, LIMITS, () -> reportsBehindNs, () -> 0, this);
    private long nowNs;
    private long longestToShedNs;
    private boolean rush;

    @Test
    void anOrderGoesInAtOnceWhileThereIsTime() {
        for (int order = 1; order <= 100; order++) {
            offer(1);
            assertThat(admitted).hasSize(order);
            turn(1);
        }
    }

    @Test
    void aBurstGoesInWholeAndInOrderWithTheSocketsReadBetweenSlices() {
        settleIn();
        offer(1_000);
        assertThat(admitted).hasSize(OrderQueue.SLICE);
        turn(10);
        assertThat(admitted).hasSize(2 * OrderQueue.SLICE);

        run(40, 20, 0);

        assertThat(admitted).hasSize(1_000).isSorted();
        assertThat(shed).isEmpty();
    }

    /** The broker keeps 1,200 orders of different customers waiting, and the trader sends one in each turn. */
    @Test
    @ExpectedToFail(
            value = "each of a broker's customers has a turn of its own",
            withExceptions = MultipleFailuresError.class)
    void aModestTraderIsServedBesideABusyBroker() {
        settleIn();
        List<Integer> traders = new ArrayList<>();

        for (int turn = 0; turn < 250; turn++) {
            int brokersWaiting = waiting() - unanswered(traders);
            IntStream.range(brokersWaiting, 1_200)
                    .forEach(each -> offerFrom(Holders.name("B", "c" + offeredAtNs.size())));
            traders.add(offeredAtNs.size());
            offerFrom("T");
            turn(20);
        }

        assertThat(shed).isEmpty();
        assertSoftly(promise -> promise.assertThat(
                        timedOut.stream().filter(traders::contains).count())
                .isZero());
    }

    private int unanswered(List<Integer> orders) {
        Set<Integer> left = new HashSet<>(orders);
        Stream.of(admitted, shed, timedOut).flatMap(List::stream).forEach(left::remove);
        return left.size();
    }

    @Test
    void aSecondsRushOnOneContractIsBorneButOneThatGoesOnIsAFlood() {
        settleIn();
        rush = true;
        run(100, 10, 2 * OrderQueue.SLICE);
        run(200, 10, 0);
        assertThat(admitted).hasSize(200 * OrderQueue.SLICE);

        run(250, 10, 2 * OrderQueue.SLICE);

        assertThat(shed).isNotEmpty();
        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @Test
    void aRushOfFiveSecondsThatTheLeaderNearlyKeepsUpWithIsTakenWhole() {
        settleIn();
        rush = true;

        run(500, 10, OrderQueue.SLICE + 8);
        run(200, 10, 0);

        assertThat(admitted).hasSize(500 * (OrderQueue.SLICE + 8));
    }

    @Test
    void otherContractsOrdersDoNotWaitBehindARushAndItsOwnKeepTheirOrder() {
        settleIn();
        rush = true;

        run(100, 10, 3 * OrderQueue.SLICE / 2);

        Map<Boolean, List<Integer>> byHeat =
                admitted.stream().collect(Collectors.partitioningBy(order -> (order + 1) % 4 > 0));
        assertThat(waiting()).isGreaterThan(1_500);
        assertThat(byHeat.get(false)).hasSize(100 * 3 * OrderQueue.SLICE / 8);
        assertThat(byHeat.get(true)).isSorted();
    }

    @Test
    void aFloodIsShedAtOnceWhileTheThreadWorksAtItsFullPace() {
        settleIn();
        run(200, 10, 10 * OrderQueue.SLICE);

        assertThat(admitted).hasSize(201 * OrderQueue.SLICE);
        assertThat(waiting()).isBetween(1, LIMITS.inFlood());
        assertThat(longestToShedNs).as("in the cut that begins the flood").isLessThanOrEqualTo(50 * MILLIS);

        longestToShedNs = 0;
        run(200, 10, 10 * OrderQueue.SLICE);
        assertThat(longestToShedNs).isZero();
    }

    @Test
    void aFloodFromClientsWithFewConnectionsIsSeenThoughItsQueueStaysShort() {
        settleIn();
        run(110, 10, 10);
        offer(800);
        run(20, 5, OrderQueue.SLICE);
        assertThat(shed).isEmpty();

        run(20, 5, OrderQueue.SLICE);

        assertThat(shed).isNotEmpty();
    }

    @Test
    void aFloodKeepsTheSlicesShort() {
        offer(2 * LIMITS.backlog());
        turn(30);

        assertThat(admitted).hasSize(2 * OrderQueue.SLICE);
    }

    @Test
    void theQueueIsBoundedEvenIfNoTimePasses() {
        offer(LIMITS.backlog());
        assertThat(shed).isEmpty();

        for (int more = 0; more < 2 * LIMITS.backlog(); more++) {
            offer(1);
            assertThat(waiting()).isEqualTo(LIMITS.inFlood());
        }
    }

    @Test
    void aColdLeaderWithLongTurnsKeepsUpWithThePeak() {
        run(100, 300, 200);

        assertThat(shed).isEmpty();
        assertThat(waiting()).isZero();
    }

    @Test
    void aNewLeaderDrainsTheBacklogOfAnOutage() {
        offer(5_000);
        run(30, 100, 0);

        assertThat(admitted).hasSize(5_000);
    }

    @Test
    void aNewLeadersBacklogIsNoFloodOnceOrdersComeAtTheUsualPace() {
        offer(LIMITS.backlog() - 1_000);
        run(300, 10, 10);

        assertThat(shed).isEmpty();
    }

    /** Most of it waits in the clients, which send an order or a repeat for each that the leader takes. */
    @Test
    void aLongOutagesBacklogIsNoFloodWhileTheLeaderKeepsUpWithIt() {
        offer(3_000);
        run(1_000, 10, OrderQueue.SLICE);

        assertThat(shed).isEmpty();
    }

    @Test
    void aNewLeadersBacklogGoesInAsItCame() {
        IntStream.range(0, 1_000).forEach(order -> offerFrom(order % 10 == 0 ? "quiet" : "busy"));
        run(40, 10, 0);

        assertThat(admitted).hasSize(1_000).isSorted();
    }

    @Test
    void aNewLeaderKeepsNoStandingQueue() {
        offer(3_000);
        run((int) (OrderQueue.BACKLOG_MAX_NS / MILLIS / 10) + 2, 10, OrderQueue.SLICE);

        assertThat(timedOut).isEmpty();
        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @Test
    void aStandingQueueThatALeaderDidNotInheritIsCutSooner() {
        run(400, 10, 1);
        offer(3_000);
        run(400, 10, OrderQueue.SLICE);

        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 10})
    void aFloodThatMeetsANewLeaderIsCutBeforeAnOrderTimesOut(int timesItsPace) {
        run(500, 10, timesItsPace * OrderQueue.SLICE);

        assertThat(timedOut).isEmpty();
        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @Test
    void aBacklogThatNeverClearsIsCutThoughItsOrdersComeAtTheUsualPace() {
        offer(3_000);
        run((int) (OrderQueue.BACKLOG_MAX_NS / MILLIS / 30) + 2, 30, 60);

        assertThat(timedOut).isEmpty();
        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @Test
    void aBacklogIsBorneForAsLongAsItDrains() {
        offer(5_000);
        run(500, 30, 55);
        assertThat(waiting()).isGreaterThan(LIMITS.burst());
        assertThat(shed).isEmpty();

        run(140, 30, 60);

        assertThat(waiting()).isLessThanOrEqualTo(LIMITS.inFlood());
    }

    @Test
    void aFastLeaderBearsAPauseAtItsOwnPace() {
        settleIn();
        run(1_100, 1, 20);
        offer(8_000);

        assertThat(shed).isEmpty();
    }

    @Test
    void anOrderThatHasWaitedTooLongTimesOut() {
        offer(100);
        turn(LIMITS.waitMaxMillis() + 1);

        assertThat(timedOut).hasSize(100 - OrderQueue.SLICE);
    }

    @Test
    void slowTurnsDoNotKeepAFloodAlive() {
        settleIn();
        run(100, 10, 10 * OrderQueue.SLICE);
        run(10, 10, 0);
        int shedInFlood = shed.size();

        run(100, 100, 67);
        offer(1_000);

        assertThat(shed).isNotEmpty().hasSize(shedInFlood);
    }

    @Test
    void aLongQueueThatGrewAtTheUsualPaceIsWorkedOff() {
        settleIn();
        for (int tenth = 0; tenth < 25; tenth++) {
            offer(90);
            nowNs += 100 * MILLIS;
        }
        assertThat(waiting()).isGreaterThan(LIMITS.burst());

        run(100, 10, 9);

        assertThat(shed).isEmpty();
        assertThat(timedOut).isEmpty();
        assertThat(waiting()).isZero();
    }

    @Test
    void aQuietTraderBesideAFloodGoesInWithTheNextSlice() {
        settleIn();
        for (int turn = 0; turn < 200; turn++) {
            IntStream.range(0, 10 * OrderQueue.SLICE).forEach(each -> offerFrom("flooder"));
            int quiet = offeredAtNs.size();
            offerFrom("quiet");
            turn(10);
            assertThat(admitted).contains(quiet);
        }

        assertThat(shed).isNotEmpty();
        assertThat(admitted).hasSize(201 * OrderQueue.SLICE);
        assertThat(admitted.stream().filter(order -> order % (10 * OrderQueue.SLICE + 1) != 10 * OrderQueue.SLICE))
                .isSorted();
    }

    @Test
    void inAFloodVenuesReportsComeFirst() {
        settleIn();
        run(20, 10, 10 * OrderQueue.SLICE);
        admitted.clear();

        reportsBehindNs = 0;
        run(10, 1, 10 * OrderQueue.SLICE);

        assertThat(admitted).hasSize(10);
    }

    @Test
    void aColdLeaderWhoseReportsAreAlwaysBehindGetsOutOfAFlood() {
        settleIn();
        run(20, 10, 10 * OrderQueue.SLICE);
        reportsBehindNs = OrderQueue.BEHIND_NS;
        run(20, 10, 7);
        int shedInFlood = shed.size();

        run(200, 10, 7);

        assertThat(shed).hasSize(shedInFlood);
        assertThat(waiting()).isZero();
    }

    @Test
    void outsideAFloodOnlyALastingBacklogOfReportsSlowsNewOrders() {
        offer(1_000);
        reportsBehindNs = OrderQueue.BEHIND_NS - 1;
        turn(1);
        assertThat(admitted).hasSize(2 * OrderQueue.SLICE);

        reportsBehindNs = OrderQueue.BEHIND_NS;
        turn(1);
        assertThat(admitted).hasSize(2 * OrderQueue.SLICE + OrderQueue.SLICE_BEHIND);
    }

    @Test
    void aPricesFallKeepsReportsLateForSecondsAndThePeakIsStillCarried() {
        settleIn();
        reportsBehindNs = OrderQueue.VERY_LATE_NS - 1;

        run(100, 45, 30);

        assertThat(admitted).hasSize(100 * 30);
    }

    @Test
    void aQuietTraderIsNotShedBesideHundredsOfFlooders() {
        settleIn();
        Random random = new Random(1);
        List<Integer> quiet = new ArrayList<>();

        for (int turn = 1; turn <= 500; turn++) {
            int quietAt = turn % 20 == 0 ? random.nextInt(200) : -1;
            for (int order = 0; order < 200; order++) {
                if (order == quietAt) {
                    quiet.add(offeredAtNs.size());
                    offerFrom("quiet");
                }
                offerFrom("flooder" + random.nextInt(600));
            }
            turn(10);
        }

        assertThat(shed).isNotEmpty();
        assertThat(quiet).filteredOn(shed::contains).hasSizeLessThan(quiet.size() / 10);
    }

    private void settleIn() {
        run(LIMITS.backlog() / OrderQueue.SLICE + 1, 16, OrderQueue.SLICE);
        offeredAtNs.clear();
        admitted.clear();
    }

    private void run(int turns, long millis, int ordersInEach) {
        IntStream.range(0, turns).forEach(each -> {
            offer(ordersInEach);
            turn(millis);
        });
    }

    private int waiting() {
        return offeredAtNs.size() - admitted.size() - shed.size() - timedOut.size();
    }

    @Override
    public void admit(Integer order) {
        admitted.add(order);
    }

    @Override
    public void timeOut(Integer order) {
        timedOut.add(order);
    }

    @Override
    public void shed(Integer order) {
        shed.add(order);
        longestToShedNs = Math.max(longestToShedNs, nowNs - offeredAtNs.get(order));
    }

    private void offer(int orders) {
        IntStream.range(0, orders).forEach(each -> offerFrom("T" + offeredAtNs.size()));
    }

    private void offerFrom(String trader) {
        offeredAtNs.add(nowNs);
        queue.offer(
                trader, rush && offeredAtNs.size() % 4 > 0 ? "hot" : "C" + offeredAtNs.size(), offeredAtNs.size() - 1);
    }

    /** One turn of the loop, which takes this long. */
    private void turn(long millis) {
        nowNs += millis * MILLIS;
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return nowNs / 1_000;
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        timers.add(task);
        return Alarm.NONE;
    }
}
