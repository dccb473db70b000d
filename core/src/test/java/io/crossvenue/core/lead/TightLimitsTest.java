package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.MessageCosts;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A standing book rests on a venue that takes 100 messages a second, of which 20 may be queries. */
class TightLimitsTest {
    private static final int BOOK = 600;

    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 100, 20, Fees.FREE), Outcome.YES);
    private final ScriptedVenue venue = shard.a;
    private final List<Long> book = new ArrayList<>();
    private int cancelsRead;

    @BeforeEach
    void restABookFarFromTheMarket() {
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 1_000_000, 0)));
        venue.guarantees = Guarantees.ALL.withListedTotals(true);
        venue.shows(true, 5_000, 10);
        IntStream.range(0, BOOK).forEach(i -> book.add(rest(terms(Side.BUY, 10, 3_000, TimeInForce.GTC))));
    }

    /** No time passes, so the venue takes one second's messages at most. */
    @Test
    @ExpectedToFail(
            value = "a new leader starts with half a burst, whatever the last one has spent",
            withExceptions = MultipleFailuresError.class)
    void aHandoverInAMassCancelKeepsToTheLimit() {
        shard.waitMillis(2_000);
        book.forEach(shard::cancel);
        assertThat(venue.cancels).hasSizeBetween(50, 100);

        shard.newLeader();

        assertSoftly(promise -> promise.assertThat(venue.cancels.size()).isLessThanOrEqualTo(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiringChildIsCancelledInTimeDuringAMassCancel(boolean cancelledByItsTraderToo) {
        long expiry = shard.time.wallMicros() + 2_000_000;
        long expiring = rest(new Terms(Side.BUY, Outcome.YES, 10_00, 2_000, TimeInForce.GTD, expiry));
        book.forEach(shard::cancel);
        if (cancelledByItsTraderToo) {
            shard.cancel(expiring);
        }

        confirmCancelsFor((expiry - shard.time.wallMicros()) / 1_000 - 50, cancel -> true);

        assertThat(venue.cancels).hasSizeLessThan(BOOK / 2).contains(venue.child());
    }

    @Test
    @ExpectedToFail(
            value = "no child passes a cancel that waits for a message",
            withExceptions = MultipleFailuresError.class)
    void anImmediateOrderTradesDuringAMassCancel() {
        venue.asks(6_000, 10);
        book.forEach(shard::cancel);
        confirmCancelsFor(500, cancel -> true);

        shard.submit(terms(Side.BUY, 10, 6_000, TimeInForce.IOC));
        confirmCancelsFor(2_000, cancel -> true);

        assertSoftly(promise -> promise.assertThat(venue.orders.size()).isGreaterThan(BOOK));
    }

    @Test
    void cancelsThatCostAFifthOfAnOrderLeaveFiveTimesAsFast() {
        venue.costs = new MessageCosts(0.2, 0, 1);
        venue.drop();
        venue.logOn();
        book.forEach(shard::cancel);
        confirmCancelsFor(100, cancel -> true);
        int burst = venue.cancels.size();

        confirmCancelsFor(400, cancel -> true);

        assertThat(venue.cancels.size() - burst).isBetween(180, 200);
    }

    @Test
    void aCancelThatTheVenueDoesNotExplainEndsItsOrderAndNoOther() {
        VenueOrder child = venue.child();

        venue.says(new VenueReport.Found(
                child.childId(),
                venue.now(),
                0,
                venue.now(),
                ChildState.CANCELLED,
                0,
                List.of(),
                VenueReport.Trouble.NONE,
                VenueReport.Found.UNEXPLAINED));
        shard.waitMillis(2_000);

        assertThat(book).filteredOn(number -> shard.order(number).isFinal()).containsExactly(book.get(BOOK - 1));
        assertThat(venue.child()).isEqualTo(child);
        assertThat(shard.ledger.history().loss()).isEmpty();
    }

    @Test
    void aChildNearTheMarketIsCancelledAheadOfThoseFarFromIt() {
        long near = rest(terms(Side.BUY, 10, 4_900, TimeInForce.GTC));
        book.forEach(shard::cancel);
        shard.cancel(near);

        confirmCancelsFor(300, cancel -> true);

        assertThat(shard.order(near).isFinal()).isTrue();
    }

    @Test
    void aCancelWhoseAnswerIsLostIsAskedAboutBeforeTheMassCancelEnds() {
        venue.queried.clear();
        book.forEach(shard::cancel);

        confirmCancelsFor(2_000, cancel -> cancel != 100);

        assertThat(venue.cancels).hasSizeBetween(101, BOOK / 2);
        assertThat(venue.queried).contains(venue.cancels.get(100).childId());
    }

    @Test
    void aListSettlesTheChildrenThatTheVenueCancelledWhenTheSessionClosed() {
        long listedThrough = venue.now();
        shard.leader.propose(new HistoryCommand.Listed("A", listedThrough));
        shard.waitMillis(5_000);
        shard.newLeader();
        IntStream.range(0, 20).forEach(i -> shard.leader.gateway("A").suspect(id(i)));

        listAllAsEnded();

        assertThat(venue.listedSince).containsOnly(listedThrough);
        assertThat(book).allMatch(order -> firstChildOf(order) == ChildState.CANCELLED);
        assertThat(venue.orders).hasSizeGreaterThan(BOOK);
    }

    @Test
    void aListIsReadWhenManyCancelsFindNothingToCancel() {
        book.forEach(shard::cancel);
        shard.waitMillis(1_000);

        listAllAsEnded();

        assertThat(book).map(shard::order).allMatch(Order::isFinal);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a fill that the ledger lacks", "no guarantee", "an impossible size"})
    void aListFreesNothingThatItCannotVouchFor(String doubt) {
        venue.guarantees = Guarantees.ALL.withListedTotals(!doubt.equals("no guarantee"));
        shard.newLeader();
        if (doubt.equals("an impossible size")) {
            shard.leader.gateway("A").impossibleFigures().inList(id(0));
        }

        venue.lists(List.of(ended(0, doubt.equals("a fill that the ledger lacks") ? 3 : 0)), 0, 0);
        shard.waitMillis(500);

        assertThat(firstChildOf(book.get(0))).isEqualTo(ChildState.WORKING);
        assertThat(venue.queried).contains(id(0));
    }

    @Test
    void correctionsAreReadInTimeWhileOperatorsSettleChildren() {
        shard.waitMillis(2_000);
        for (int child = 400; child < BOOK; child++) {
            Order order = shard.order(book.get(child));
            shard.leader
                    .gateway("A")
                    .askIfLive(
                            order.terms(),
                            order.children().get(0),
                            () -> order.children().get(0),
                            obstacle -> {});
        }
        shard.waitMillis(600);
        venue.polls.clear();

        shard.waitMillis(2_500);
        assertThat(venue.polls).isNotEmpty();

        venue.queried.clear();
        shard.waitMillis(2_000);
        assertThat(venue.queried)
                .as("once the operators have had their answers")
                .doesNotContainAnyElementsOf(
                        IntStream.range(400, BOOK).mapToObj(this::id).toList());
    }

    private long rest(Terms terms) {
        long order = shard.submit(terms);
        venue.reports(ChildState.WORKING, 0);
        venue.answersEveryQuery();
        shard.waitMillis(15);
        return order;
    }

    /** The venue answers those cancels, by their number. */
    private void confirmCancelsFor(long millis, IntPredicate answered) {
        for (long waited = 0; waited < millis; waited += 5) {
            for (; cancelsRead < venue.cancels.size(); cancelsRead++) {
                if (answered.test(cancelsRead)) {
                    venue.tells(venue.cancels.get(cancelsRead).childId(), ChildState.CANCELLED);
                }
            }
            shard.waitMillis(5);
        }
    }

    private void listAllAsEnded() {
        for (int page = 1; page <= BOOK / 200; page++) {
            assertThat(venue.pageRequests).isNotEmpty();
            List<ListedChild> listed = IntStream.range(200 * (page - 1), 200 * page)
                    .mapToObj(child -> ended(child, 0))
                    .toList();
            venue.lists(listed, 0, page == BOOK / 200 ? 0 : page);
            shard.waitMillis(300);
        }
    }

    private ListedChild ended(int child, long filled) {
        return new ListedChild(id(child), "C.A", Side.BUY, false, false, Sizes.of(filled));
    }

    private ChildState firstChildOf(long order) {
        return shard.order(order).children().get(0).state();
    }

    private String id(int child) {
        return venue.orders.get(child).childId();
    }
}
