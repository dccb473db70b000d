package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.MassStatus;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a logon, the venue's list stands in for a query about each resting child that it shows unchanged, and no other. */
class AfterLogonTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);
    private final ScriptedVenue venue = shard.a;
    private final List<Long> orders = new ArrayList<>();

    @BeforeEach
    void leaveOnlyA() {
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 1_000_000, 0)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyChildrenThatChangedOrAreMissingAreAskedAboutAndNothingIsFreed(boolean newLeader) {
        rest(6);
        if (newLeader) {
            shard.newLeader();
        } else {
            reconnect();
        }

        venue.lists(List.of(open(0, 0), open(1, 3)), 0, 7);
        shard.waitMillis(5);
        venue.lists(List.of(open(2, 0), open(5, 0), new ListedChild(id(3), "C.A", Side.BUY, false, false, 0)), 0, 0);
        shard.waitMillis(5);

        assertThat(venue.queried).containsOnly(id(1), id(3), id(4));
        assertThat(venue.orders).hasSize(6);
        assertThat(orders).allMatch(order -> shard.order(order).free() == 0);
    }

    /** A short term would never reach the end of the ended children, and each next leader would begin them again. */
    @Test
    void aFewThatAreMissingFromTheOpenChildrenAreAskedAboutBeforeTheListEnds() {
        rest(4);
        shard.newLeader();

        venue.lists(List.of(open(0, 0), open(1, 0)), 0, 7);
        shard.waitMillis(5);
        assertThat(venue.queried).isEmpty();
        venue.lists(List.of(open(2, 0), new ListedChild("older", "C.A", Side.BUY, false, false, 0)), 0, 8);
        shard.waitMillis(5);

        assertThat(venue.queried).containsExactly(id(3));
    }

    @Test
    void aPageFromBeforeTheLogonSparesNoQuery() {
        rest(3);
        reconnect();

        venue.lists(List.of(open(0, 0), open(1, 0), open(2, 0)), 1, 0);
        shard.waitMillis(5);

        assertThat(venue.queried).containsExactly(id(0), id(1), id(2));
    }

    @Test
    void aChildThatOneConnectionConfirmedIsInQuestionAgainOnTheNext() {
        rest(4);
        reconnect();
        venue.lists(List.of(open(0, 0)), 0, 7);

        reconnect();
        venue.lists(List.of(open(1, 0)), 0, 0);
        shard.waitMillis(5);

        assertThat(venue.queried).containsExactlyInAnyOrder(id(0), id(2), id(3));
    }

    @Test
    void aListThatStallsIsNotWaitedFor() {
        rest(3);
        reconnect();

        shard.waitMillis(499);
        assertThat(venue.queried).isEmpty();
        shard.waitMillis(1);

        assertThat(venue.queried).containsExactly(id(0), id(1), id(2));
    }

    @Test
    void afterASlowPageTheNextIsNotAskedForAgainAsSoon() {
        shard.leader.gateway("A").massStatus().read(new Collecting(new ArrayList<>(), true));
        shard.waitMillis(120);
        venue.lists(List.of(), 0, 7);
        venue.pageRequests.clear();

        shard.waitMillis(200);
        assertThat(venue.pageRequests).isEmpty();
        shard.waitMillis(200);
        assertThat(venue.pageRequests).hasSize(1);
    }

    @Test
    void anUrgentListIsWaitedForLongerPageByPage() {
        rest(4);
        venue.drop();
        shard.leader.gateway("A").massStatus().read(new Collecting(new ArrayList<>(), true));
        venue.logOn();

        shard.waitMillis(1_000);
        venue.lists(List.of(open(0, 0)), 0, 7);
        shard.waitMillis(1_000);
        assertThat(venue.queried).isEmpty();
        shard.waitMillis(2_000);

        assertThat(venue.queried).contains(id(1), id(2), id(3));
    }

    @Test
    void withNoListEveryChildIsAskedAboutAndACancelOrANewChildWaitsForNone() {
        rest(3_000);
        venue.guarantees = Guarantees.ALL.withoutLists();
        reconnect();
        shard.waitMillis(1);
        assertThat(venue.queried).hasSize(250);

        shard.cancel(orders.get(2_999));
        shard.submit(terms(Side.BUY, 10, 4_000, TimeInForce.GTC));
        assertThat(venue.cancels).hasSize(1);
        assertThat(venue.orders).hasSize(3_001);

        for (int turn = 0; turn < 15; turn++) {
            venue.answersEveryQuery();
            shard.waitMillis(5);
        }
        assertThat(venue.queried)
                .containsAll(IntStream.range(0, 2_999).mapToObj(this::id).toList());
        assertThat(venue.pageRequests).isEmpty();
    }

    @Test
    void anOrderThatAnOutagePausedWorksAgainOnceItIsListed() {
        rest(3);
        int alarms = shard.time.alarmsSet;
        venue.drop();
        assertThat(shard.time.alarmsSet - alarms).isOne();
        shard.waitMillis(1_100);
        assertThat(orders).allMatch(order -> shard.order(order).status() == Status.PAUSED);

        venue.logOn();
        venue.lists(List.of(open(0, 0), open(1, 0), open(2, 0)), 0, 0);
        shard.waitMillis(100);

        assertThat(orders).allMatch(order -> shard.order(order).status() == Status.WORKING);
        assertThat(venue.queried).isEmpty();
    }

    @Test
    void aCancelOfAPausedOrderIsFollowedUpWithQueries() {
        rest(3);
        venue.drop();
        shard.waitMillis(1_100);
        venue.logOn();

        shard.cancel(orders.get(1));
        shard.waitMillis(100);

        assertThat(venue.cancels).hasSize(1);
        assertThat(venue.queried).containsOnly(id(1));
    }

    @Test
    void anotherReaderGetsItsListNextAndThatListFindsALostFill() {
        rest(3);
        reconnect();
        List<ListedChild> read = new ArrayList<>();
        shard.leader.gateway("A").massStatus().read(new Collecting(read, false));
        venue.lists(List.of(open(0, 0), open(1, 0), open(2, 0)), 0, 0);
        shard.waitMillis(5);
        assertThat(read).isEmpty();

        venue.lists(List.of(open(0, 0), open(1, 4), open(2, 0)), 0, 0);

        assertThat(read).hasSize(3);
        assertThat(venue.queried).containsExactly(id(1));
    }

    @Test
    void aChildThatAReadersListLacksIsAskedAboutAtOnce() {
        rest(3);
        shard.waitMillis(5);
        shard.leader.gateway("A").massStatus().read(new Collecting(new ArrayList<>(), false));

        venue.lists(List.of(open(0, 0), open(2, 0)), 0, 0);

        assertThat(venue.queried).containsExactly(id(1));
    }

    @Test
    void aChildThatListsKeepShowingIsAskedAboutOnlyOnceTheyStop() {
        rest(1);
        for (int second = 0; second < 5; second++) {
            shard.leader.gateway("A").massStatus().read(new Collecting(new ArrayList<>(), false));
            venue.lists(List.of(open(0, 0)), 0, 0);
            shard.waitMillis(1_000);
        }
        assertThat(venue.queried).isEmpty();

        shard.waitMillis(1_300);

        assertThat(venue.queried).containsOnly(id(0));
    }

    private void rest(int count) {
        for (int i = 0; i < count; i++) {
            orders.add(shard.submit(terms(Side.BUY, 10, 4_000, TimeInForce.GTC)));
            venue.reports(ChildState.WORKING, 0);
        }
    }

    private void reconnect() {
        venue.drop();
        shard.waitMillis(10);
        venue.logOn();
    }

    private String id(int child) {
        return venue.orders.get(child).childId();
    }

    private ListedChild open(int child, long filled) {
        return new ListedChild(id(child), "C.A", Side.BUY, true, false, Sizes.of(filled));
    }

    private record Collecting(List<ListedChild> read, boolean urgent) implements MassStatus.Reader {
        @Override
        public long sinceMicros(long venueMicros) {
            return 0;
        }

        @Override
        public void page(List<ListedChild> children, Runnable next) {
            read.addAll(children);
            next.run();
        }

        @Override
        public void unavailable(long venueMicros) {}

        @Override
        public void ended(long asOfMicros, boolean current) {}
    }
}
