package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.lead.ScriptedVenue.restated;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.PlainOrderTable;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Indexes give what a scan would, and a job on many orders is done in slices. */
@Tag("slow")
class StandingStateTest {
    private static final int MANY = 4 * SlicedJobs.STEPS_PER_SLICE;
    private static final int CROWD = 3 * MANY;
    private static final int UNFINISHED_MAX = Tactics.STANDARD.unfinishedMax();
    private static final int MOVING_MAX = UNFINISHED_MAX / 2;

    private TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void indexesAgreeWithScansWhateverHappensToOrders() {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            shard = new TestShard(Finality.ORDERED);
            List<Long> orders = new ArrayList<>();
            // The indexes are built when first read, so that happens at a different time for each seed.
            for (int step = 0; step < 150; step++) {
                if (orders.isEmpty() || random.nextInt(4) == 0) {
                    orders.add(shard.leader
                            .submit(new OrderKey("T", "C", "o" + step), anyTerms(random), fresh())
                            .number());
                } else {
                    disturb(shard.order(orders.get(random.nextInt(orders.size()))), random, "e" + step);
                }
                shard.commit();
                if (step >= seed) {
                    long through = random.nextLong(shard.ledger.version() + 1);
                    PlainOrderTable.check(shard.ledger.orders(), "T", "C", through);
                    PlainOrderTable.check(shard.leader.ahead().orders(), "T", "C", through);
                    shard.market.books("C").forEach(this::checkOwnSizes);
                    checkHealth();
                }
            }
        }
    }

    @Test
    void ordersThatExpireTogetherEndAsFastAsTheirCancelsCommit() {
        long expireAtMicros = restCrowd();
        long withdrawn = withdrawEarlyUntilJustBefore(expireAtMicros);
        assertThat(withdrawn).isBetween(1L, (long) CROWD - MANY);

        shard.logStalled = true;
        shard.waitMillis(25);
        assertThat(stopping()).isEqualTo(withdrawn + UNFINISHED_MAX);

        shard.logStalled = false;
        shard.waitMillis(1);
        assertThat(stopping()).isGreaterThan(withdrawn + 4L * UNFINISHED_MAX);
        confirmCancels(4);
        assertThat(stopping()).isGreaterThanOrEqualTo(withdrawn + MANY);
        confirmCancels(100);
        assertThat(stopped(Stop.EXPIRY)).isEqualTo(CROWD);
    }

    @Test
    void everyCancelOfACrowdLeavesByItsExpiryAndNoOrderStopsBeforeIt() {
        withdrawEarlyUntilJustBefore(restCrowd());

        confirmCancels(104);

        assertThat(shard.ledger.orders().all())
                .hasSize(CROWD)
                .allMatch(order ->
                        order.stop() == null && order.children().stream().allMatch(Child::settled));
    }

    @Test
    void aVenueThatIsShortOfMessagesSetsThePaceByItsAnswers() {
        useOnlyAVenueWithALimitOf(1_200);
        restMany();
        assertThat(shard.a.orders).hasSize(MANY);

        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), true));
        shard.waitMillis(10);
        long first = stopped(Stop.KILL_SWITCH);
        shard.waitMillis(3);
        assertThat(stopped(Stop.KILL_SWITCH)).isEqualTo(first).isLessThan(MANY * 2 / 3);

        List.copyOf(shard.a.cancels).forEach(child -> shard.a.tells(child.childId(), ChildState.CANCELLED));
        shard.waitMillis(3);
        assertThat(stopped(Stop.KILL_SWITCH)).isEqualTo(first + UNFINISHED_MAX);
    }

    @Test
    void expiredOrdersGoNearestTheMarketFirst() {
        long expireAtMicros = restCrowd();
        long nearer = rest(new Terms(Side.BUY, Outcome.YES, 100_00, 4_500, TimeInForce.GTD, expireAtMicros));
        long nearest = rest(new Terms(Side.BUY, Outcome.YES, 100_00, 4_900, TimeInForce.GTD, expireAtMicros));
        shard.a.shows(true, 5_000, 10);
        shard.b.shows(true, 5_000, 10);
        long withdrawn = withdrawEarlyUntilJustBefore(expireAtMicros);
        assertThat(List.of(nearer, nearest))
                .allMatch(number -> shard.order(number).hold() == null);

        shard.logStalled = true;
        shard.waitMillis(25);

        assertThat(stopping()).isEqualTo(withdrawn + UNFINISHED_MAX);
        assertThat(List.of(nearer, nearest)).allMatch(this::isStopping);
    }

    @Test
    void anOrderThatWaitsToBeStoppedGoesNextWhenThePriceComesTowardsIt() {
        for (Stop why : List.of(Stop.EXPIRY, Stop.KILL_SWITCH)) {
            shard = new TestShard(Finality.ORDERED);
            long expireAtMicros = why == Stop.EXPIRY ? restCrowd() : restMany(MANY, 60_000_000);
            long sell = rest(new Terms(Side.SELL, Outcome.YES, 100_00, 8_000, TimeInForce.GTD, expireAtMicros));
            for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
                venue.shows(true, 5_000, 10);
                venue.shows(false, 7_950, 10);
            }
            if (why == Stop.EXPIRY) {
                withdrawEarlyUntilJustBefore(expireAtMicros);
            }
            for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
                venue.shows(false, 5_100, 10);
                venue.shows(false, 7_950, 0);
            }
            shard.waitMillis(1);
            shard.logStalled = true;
            shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), why == Stop.KILL_SWITCH));
            shard.waitMillis(why == Stop.EXPIRY ? 24 : 120);
            assertThat(isStopping(sell)).isFalse();

            for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
                venue.shows(false, 7_700, 10);
                venue.shows(false, 5_100, 0);
            }
            shard.waitMillis(26);

            assertThat(isStopping(sell)).isTrue();
            assertThat(stopping()).isLessThan(why == Stop.EXPIRY ? CROWD : MANY);
        }
    }

    @Test
    void aKillSwitchStopsAnOrderNearTheMarketBeforeMostOlderOnes() {
        restMany();
        long near = rest(new Terms(Side.BUY, Outcome.YES, 100_00, 4_900, TimeInForce.GTC, 0));
        shard.a.shows(true, 5_000, 10);
        shard.b.shows(true, 5_000, 10);

        shard.logStalled = true;
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), true));
        shard.waitMillis(10);

        assertThat(stopping()).isLessThan(MANY / 5);
        assertThat(isStopping(near)).isTrue();
    }

    @Test
    void aPriceThatFallsThroughManyOrdersMovesAFewAtATime() {
        restMany();
        ScriptedVenue used = shard.a.orders.isEmpty() ? shard.b : shard.a;
        ScriptedVenue other = used.equals(shard.a) ? shard.b : shard.a;

        other.asks(3_900, 1_000_000);
        shard.waitMillis(50);
        assertThat(used.cancels.stream().distinct()).hasSize(MOVING_MAX);

        List.copyOf(used.cancels).forEach(child -> used.tells(child.childId(), ChildState.CANCELLED));
        shard.waitMillis(5);
        assertThat(used.cancels.stream().distinct()).hasSize(MOVING_MAX);

        for (VenueOrder taker : List.copyOf(other.orders)) {
            Order order = shard.order(shard.ledger.ids().number(OrderIds.parentOf(taker.childId())));
            report(order, ChildState.FILLED, 100, new Execution(taker.childId(), 3_900, 100_00, 0));
        }
        shard.waitMillis(5);
        assertThat(used.cancels.stream().distinct()).hasSize(2 * MOVING_MAX);
    }

    @Test
    void aKillSwitchStopsOrdersAtAPaceAndANewLeaderGoesOnWithIt() {
        restMany();

        shard.logStalled = true;
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), true));
        shard.waitMillis(10);
        assertThat(stopping()).isEqualTo(UNFINISHED_MAX);

        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "T"), false));
        shard.newLeader();
        confirmCancels(60);
        assertThat(shard.ledger.orders().openCount()).isZero();
    }

    @Test
    void anExpiredOrderDoesNotWaitBehindABacklogOfDecisions() {
        restMany();
        long expiring = rest(
                new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, shard.time.wallMicros() + 105_000));
        shard.ledger
                .orders()
                .open()
                .limit(MANY)
                .toList()
                .forEach(order -> shard.leader.propose(new OrderEdit.StopOrder(order.number(), Stop.TRADER, "T")));
        shard.time.advance(6, () -> {});

        shard.leader.decide();

        assertThat(isStopping(expiring)).isTrue();
    }

    @Test
    void aTradersCancelDoesNotWaitBehindABacklogOfDecisions() {
        restMany();
        List<Order> backlog = shard.ledger.orders().open().toList();
        long cancelled = rest(new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0));
        backlog.forEach(order -> shard.leader.amend(
                order, new Amendment("a" + order.number(), 200_00, 0), fresh(), "T", ChangeDate.NONE));
        shard.leader.propose(new OrderEdit.StopOrder(cancelled, Stop.TRADER, "T"));

        shard.leader.decide();

        assertThat(isCancelling(shard.order(cancelled))).isTrue();
    }

    @Test
    void aBacklogGoesOnThoughMoreOrdersOvertakeItThanATurnDecides() {
        restMany();
        List<Order> orders = shard.ledger.orders().open().toList();
        orders.forEach(order -> shard.leader.propose(new OrderEdit.StopOrder(order.number(), Stop.TRADER, "T")));

        shard.leader.decide();

        // The first came while the queue was short, so it overtakes nothing.
        assertThat(isCancelling(orders.get(0))).isTrue();
        assertThat(isCancelling(orders.get(Decisions.PER_TURN))).isTrue();
        assertThat(isCancelling(orders.get(MANY - 1))).isFalse();
    }

    @Test
    void anExpiryFollowsAClockThatHasJumped() {
        shard.submit(
                new Terms(Side.BUY, Outcome.YES, 1_00, 4_000, TimeInForce.GTD, shard.time.wallMicros() + 60_000_000));

        shard.time.skewMicros = 60_000_000;
        shard.waitMillis(5_000);

        assertThat(stopped(Stop.EXPIRY)).isEqualTo(1);
    }

    @Test
    void aVenuesKillSwitchReachesEveryChildThoughTheVenueConfirmsNone() {
        restMany();
        ScriptedVenue used = shard.a.orders.isEmpty() ? shard.b : shard.a;
        assertThat(used.orders).hasSize(MANY);

        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, used.name), true));
        assertThat(used.cancels).hasSize(UNFINISHED_MAX);
        shard.waitMillis(400);
        assertThat(used.cancels.stream().distinct()).hasSize(MANY);
    }

    @Test
    void theLastOfALongQueueGetsAnOfferThatTheOthersPassOverWhileBooksKeepChanging() {
        restMany();
        ScriptedVenue used = shard.a.orders.isEmpty() ? shard.b : shard.a;
        ScriptedVenue other = used.equals(shard.a) ? shard.b : shard.a;
        Order small = shard.order(shard.submit(new Terms(Side.BUY, Outcome.YES, 1_00, 4_000, TimeInForce.GTC, 0)));
        report(small, ChildState.WORKING, 0);

        for (int millis = 0; millis < 400; millis++) {
            other.asks(3_900, 1 + millis % 2);
            shard.waitMillis(1);
        }

        assertThat(used.cancels.stream().map(child -> child.childId()).distinct())
                .containsExactly(small.children().get(0).id());
    }

    @Test
    void aNewLeaderInheritsOverSeveralTurnsAndKnowsEveryChildAtTheEnd() {
        restMany();
        for (int i = 0; i < 5 * MANY; i++) {
            shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTC, 0));
        }
        int onA = shard.a.orders.size();
        Leader next = new Leader(shard.ledger, shard.market, 1, 9, shard.time, Tactics.STANDARD, shard);
        Book book = shard.market.books("C").get(0);

        assertThat(next.inheriting()).isTrue();
        assertThat(next.gateway("A").waitingChildIds()).isEmpty();
        next.inheritMore();
        next.inheritMore();

        assertThat(next.inheriting()).isFalse();
        assertThat(next.gateway("A").watched()).isEqualTo(onA);
        assertThat(next.liquidity.own(book).othersSize(Side.BUY, 4_000, Sizes.of(100L * onA + 7)))
                .isEqualTo(7_00);
    }

    @Test
    void everyRestingChildThatTheListLeavesOutIsAskedAboutAfterAReconnection() {
        restMany();
        shard.a.drop();
        shard.a.logOn();
        shard.a.lists(List.of(), 0, 0);

        for (int millis = 0; millis < 50; millis++) {
            shard.waitMillis(1);
            shard.a.answersEveryQuery();
        }

        assertThat(shard.a.queried)
                .hasSize(MANY)
                .containsAll(
                        shard.a.orders.stream().map(child -> child.childId()).toList());
    }

    private void useOnlyAVenueWithALimitOf(int messagesPerSec) {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE), Outcome.YES);
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "B"), true));
    }

    private void restMany() {
        restMany(MANY, 0);
    }

    /** More orders than could be cancelled at once when they expire. Returns that time. */
    private long restCrowd() {
        useOnlyAVenueWithALimitOf(1_000_000);
        long expireAtMicros = restMany(CROWD, 10_000_000);
        shard.a.answersEveryQuery();
        return expireAtMicros;
    }

    /** Returns their expiry. With no life given, they have none. */
    private long restMany(int orders, long lifeMicros) {
        long expireAtMicros = lifeMicros == 0 ? 0 : shard.time.wallMicros() + lifeMicros;
        shard.change(new DeskChange.SetLimits("", Limits.UNSET));
        TimeInForce timeInForce = expireAtMicros == 0 ? TimeInForce.GTC : TimeInForce.GTD;
        for (int i = 0; i < orders; i++) {
            rest(new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, timeInForce, expireAtMicros));
            shard.waitMillis(1);
        }
        shard.waitMillis(1_100);
        return expireAtMicros;
    }

    /**
     * Lets the leader withdraw what it will of orders that expire together, and returns how many that was. It stops just
     * before the others' cancels are due.
     */
    private long withdrawEarlyUntilJustBefore(long expireAtMicros) {
        while (expireAtMicros - shard.time.wallMicros() > 105_000) {
            shard.a.answersEveryQuery();
            confirmCancels(1);
        }
        return shard.ledger
                .orders()
                .open()
                .filter(order -> order.hold() == Hold.EXPIRING)
                .count();
    }

    /** For this long, both venues confirm each cancel at once. */
    private void confirmCancels(int millis) {
        for (int waited = 0; waited < millis; waited++) {
            for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
                while (!venue.cancels.isEmpty()) {
                    venue.tells(venue.cancels.remove(0).childId(), ChildState.CANCELLED);
                    shard.waitMillis(0);
                }
            }
            shard.waitMillis(1);
        }
    }

    private Command.Checked fresh() {
        return new Command.Checked(shard.ledger.version(), Holding.NONE);
    }

    private long rest(Terms terms) {
        long number = shard.submit(terms);
        report(shard.order(number), ChildState.WORKING, 0);
        return number;
    }

    /** How many orders the leader has proposed to stop, or has begun to take off their venues for an expiry. */
    private long stopping() {
        return shard.leader.ahead().orders().all().stream()
                .filter(order -> isStopping(order.number()))
                .count();
    }

    private boolean isCancelling(Order order) {
        Child child = order.children().get(0);
        return shard.leader.gateway(child.venue()).cancelling(child.id());
    }

    private boolean isStopping(long number) {
        Order order = shard.leader.ahead().orders().byNumber(number);
        long expireAtMicros = order.terms().expireAtMicros();
        boolean expiring = expireAtMicros != 0 && expireAtMicros - shard.time.wallMicros() <= 100_000;
        return order.stop() != null
                || (expiring && (isCancelling(order) || order.children().get(0).settled()));
    }

    private long stopped(Stop why) {
        return shard.ledger.orders().all().stream()
                .filter(order -> order.stop() == why)
                .count();
    }

    private static Terms anyTerms(Random random) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int limit = (side == Side.BUY ? 4_000 : 6_000) + 100 * random.nextInt(2);
        return new Terms(
                side,
                random.nextBoolean() ? Outcome.YES : Outcome.NO,
                Sizes.of(10 + random.nextInt(90)),
                limit,
                TimeInForce.GTC,
                0);
    }

    private void disturb(Order order, Random random, String id) {
        Child child = order.children().isEmpty()
                ? null
                : order.children().get(order.children().size() - 1);
        int choice = random.nextInt(20);
        if (choice == 0) {
            shard.archive();
        } else if (choice == 1) {
            shard.newLeader();
        } else if (choice == 2) {
            shard.waitMillis(random.nextInt(2_500));
        } else if (choice < 5 && !order.isFinal()) {
            shard.cancel(order.number());
        } else if (choice < 7 && !order.isFinal() && order.stop() == null) {
            shard.leader.amend(
                    order,
                    new Amendment(id, order.filled() + 1_00 + Sizes.of(random.nextInt(100)), 0),
                    fresh(),
                    "T",
                    ChangeDate.NONE);
        } else if (choice < 10 && child != null && child.filled() > 0) {
            Execution first = execution(child, "first", 1);
            report(order, child.state(), Sizes.whole(child.filled()), restated(first, new Restatement(id, true, 5)));
        } else if (child != null && !child.state().ended()) {
            long size = child.filled() == 0 ? 1 : 1 + random.nextLong(Sizes.whole(child.atRisk()));
            ChildState state = Sizes.of(size) == child.atRisk()
                    ? ChildState.FILLED
                    : choice < 14 ? ChildState.CANCELLED : ChildState.WORKING;
            report(
                    order,
                    state,
                    Sizes.whole(child.filled() + Sizes.of(size)),
                    execution(child, child.filled() == 0 ? "first" : id, size));
        }
    }

    private static Execution execution(Child child, String id, long size) {
        return fill(child.id() + id, size).withPrice(child.intent().price());
    }

    private void report(Order order, ChildState state, long filled, Execution... fills) {
        Child child = order.children().get(order.children().size() - 1);
        ScriptedVenue venue = child.venue().equals("A") ? shard.a : shard.b;
        List<Execution> listed = List.of(fills).stream()
                .map(fill -> fill.withPrice(order.terms().outcome().price(fill.price(), Outcome.YES)))
                .toList();
        venue.says(new VenueReport.Found(
                child.id(),
                venue.now(),
                0,
                venue.now(),
                state,
                Sizes.of(filled),
                listed,
                VenueReport.Trouble.NONE,
                ""));
    }

    private void checkHealth() {
        ShardHealth health = HealthCheck.of(shard.ledger, shard.leader, shard.market, 0, shard.time.wallMicros());

        assertThat(health.oldestUnknown())
                .map(ShardHealth.UnknownChild::childId)
                .containsExactlyInAnyOrderElementsOf(shard.ledger
                        .orders()
                        .open()
                        .flatMap(order -> order.children().stream())
                        .filter(child -> !child.settled()
                                && shard.leader.gateway(child.venue()).waitedNs(child.id()) >= 100_000_000)
                        .map(Child::id)
                        .toList());
    }

    private void checkOwnSizes(Book book) {
        for (Side side : Side.values()) {
            for (int price : List.of(3_900, 4_000, 4_100, 5_900, 6_000, 6_100)) {
                List<Child> ours = shard.ledger.orders().all().stream()
                        .filter(order -> order.terms().yesSide() == side)
                        .flatMap(order -> order.children().stream()
                                .filter(child -> child.venue().equals(book.venue())
                                        && Liquidity.ownChild(order, child).price() == price))
                        .toList();
                List<String> large = new ArrayList<>();
                OwnLevel level = shard.leader.liquidity.own(book).restingAt(side, price);
                if (level != null) {
                    level.eachOver(30_00, large::add);
                }

                assertThat(shard.leader.liquidity.own(book).othersSize(side, price, 100_000_00))
                        .isEqualTo(100_000_00
                                - ours.stream().mapToLong(Child::atRisk).sum());
                assertThat(large)
                        .containsExactlyInAnyOrderElementsOf(ours.stream()
                                .filter(child -> child.atRisk() > 30_00)
                                .map(Child::id)
                                .toList());
            }
        }
    }
}
