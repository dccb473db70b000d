package io.crossvenue.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.Found;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a router relies on in an adapter. To test yours, extend this with your adapter and a mock of its venue. */
@SuppressWarnings("NullAway.Init") // JUnit calls start first.
public abstract class AdapterContract {
    private static final int OFFER_PRICE = 5_000;
    private static final int LOW_PRICE = 4_000;
    private static final long SECOND_MICROS = 1_000_000;
    private static final long MINUTE_MICROS = 60 * SECOND_MICROS;

    private RealHost host;
    private TestVenue venue;
    private VenueAdapter adapter;
    private VenueAccess access;

    /** Used only on the loop. */
    private boolean calling;

    private record Logon(OrderSession session, SessionEvents events, long venueMicros) {}

    protected abstract VenueAdapter newAdapter();

    protected abstract TestVenue startVenue() throws Exception;

    /** How long an unanswered order is watched for a second copy. Make it longer than any timeout in your adapter. */
    protected Duration retryWatch() {
        return Duration.ofSeconds(3);
    }

    @BeforeEach
    public final void start() throws Exception {
        host = new RealHost();
        venue = startVenue();
        adapter = newAdapter();
        adapter.check(venue.address());
        Loop loop = host.newLoop("router");
        access = new VenueAccess(
                venue.address(), loop, host.network(null), VenueTerms.DEFAULT_LOGON_NAME, loop::wallMicros);
    }

    @AfterEach
    public final void stop() {
        host.close();
        venue.close();
    }

    @Test
    public final void noOrderIsSentAgainAfterAReconnect() throws InterruptedException {
        Logon first = logOn();
        rest(first, "A-1");
        venue.dropConnections();
        first.events.await(SessionEvents.Closed.class, any -> true);

        rest(logOn(), "B-1");

        assertEquals(List.of("A-1", "B-1"), idsRead(), "the orders that the venue read");
    }

    @Test
    public final void anUnacknowledgedOrderIsNotSentAgainAtTheNextLogon() throws InterruptedException {
        Logon first = placeUnacknowledged("A-1");
        venue.dropConnections();
        first.events.await(SessionEvents.Closed.class, any -> true);
        venue.loseAcknowledgements(false);

        rest(logOn(), "B-1");
        Thread.sleep(retryWatch().toMillis());

        assertEquals(List.of("A-1", "B-1"), idsRead(), "the orders that the venue read");
    }

    @Test
    public final void anUnacknowledgedOrderIsNeverRetried() throws InterruptedException {
        placeUnacknowledged("A-1");

        Thread.sleep(retryWatch().toMillis());

        assertEquals(List.of("A-1"), idsRead(), "the orders that the venue read");
    }

    @Test
    public final void theVenueReadsEachOrdersSideLimitSizeAndTimeInForce() throws InterruptedException {
        Logon logon = logOn();
        List<TestVenue.Order> sent = new ArrayList<>();
        for (Side side : Side.values()) {
            for (boolean immediate : List.of(true, false)) {
                int place = sent.size() + 1;
                int price = (side == Side.BUY ? 2_000 : 6_000) + 300 * place;
                sent.add(new TestVenue.Order("A-" + place, side, price, 100 + 7L * place, immediate));
            }
        }

        for (TestVenue.Order order : sent) {
            VenueOrder child = child(logon, order, false, 0);
            run(() -> logon.session.place(child));
            awaitRead(order.id());
        }

        assertEquals(sent, venue.ordersRead(), "the orders that the venue read");
    }

    /** An adapter whose venue has no such instruction must reject the child itself. */
    @Test
    public final void aPostOnlyOrderNeverTakes() throws InterruptedException {
        venue.offer(60);
        Logon logon = logOn();
        VenueOrder child = child(logon, new TestVenue.Order("A-1", Side.BUY, OFFER_PRICE, 100, false), true, 0);

        run(() -> logon.session.place(child));

        Found outcome = logon.events.await(
                Found.class,
                report -> report.state().ended() || !report.executions().isEmpty());
        assertTrue(outcome.filled() == 0 && outcome.executions().isEmpty(), "a post-only order took: " + outcome);
    }

    @Test
    public final void aFillHasALastingIdAndTheEndHasTheCumulativeSize() throws InterruptedException {
        venue.offer(60);
        Logon logon = logOn();
        VenueOrder child = place(logon, "A-1", OFFER_PRICE, true);

        Execution fill = logon.events
                .await(Found.class, report -> !report.executions().isEmpty())
                .executions()
                .get(0);
        Found end = queryUntil(logon, child, ChildState.CANCELLED);

        assertEquals(OFFER_PRICE, fill.price());
        assertContracts(60, fill.size(), "the size of " + fill);
        assertContracts(60, end.filled(), "the filled size in " + end);
        assertEquals(
                List.of(fill.execId()),
                end.executions().stream().map(Execution::execId).toList());
    }

    /** The rest of a child is routed again as soon as its end is reported, so too small a total would overfill. */
    @Test
    public final void everyReportOfAnEndHasTheWholeFilledSize() throws InterruptedException {
        venue.offer(60);
        Logon logon = logOn();
        VenueOrder child = place(logon, "A-1", OFFER_PRICE, false);
        logon.events.await(Found.class, report -> !report.executions().isEmpty());

        run(() -> logon.session.cancel(child));
        queryUntil(logon, child, ChildState.CANCELLED);

        logon.events.all(Found.class).stream()
                .filter(report -> report.state().ended())
                .forEach(end -> assertContracts(60, end.filled(), "the filled size in " + end));
    }

    @Test
    public final void aSuccessorFindsAndCancelsAChildByTheRoutersIdAlone() throws InterruptedException {
        Logon first = logOn();
        VenueOrder child = rest(first, "A-1");
        run(first.session::close);
        adapter = newAdapter();
        Logon successor = logOn();

        queryUntil(successor, child, ChildState.WORKING);
        run(() -> successor.session.cancel(child));

        assertEquals(0, queryUntil(successor, child, ChildState.CANCELLED).filled());
    }

    @Test
    public final void aVenueThatIsSaidToReduceFillsNoMoreThanTheSmallerSize() throws InterruptedException {
        Logon logon = logOn();
        assumeTrue(call(logon.session::guarantees).reduces());
        VenueOrder child = child(logon, new TestVenue.Order("A-1", Side.BUY, 6_000, 100, false), false, 0);
        venue.offer(10);
        run(() -> logon.session.place(child));
        logon.events.await(Found.class, Found::tellsOfTrade);

        run(() -> logon.session.reduce(child, Sizes.of(40)));

        assertContracts(
                40, logon.events.await(VenueReport.Reduced.class, any -> true).size(), "its whole size");
        venue.offer(500);
        assertContracts(40, queryUntil(logon, child, ChildState.FILLED).filled(), "its filled size");
        assertEquals(List.of("A-1"), idsRead(), "the orders that the venue read");
    }

    @Test
    public final void aVenueThatIsSaidToKeepExpiriesEndsAChildUnaskedAndNoSooner() throws InterruptedException {
        Logon logon = logOn();
        long step = call(logon.session::guarantees).expiryStepMicros();
        assumeTrue(step != 0);
        long expiry = (logon.venueMicros + 3 * SECOND_MICROS) / step * step;
        VenueOrder child = child(logon, "A-1", LOW_PRICE, false, expiry);

        run(() -> logon.session.place(child));

        Found end = logon.events.await(Found.class, report -> report.state().ended());
        assertEquals(ChildState.CANCELLED, end.state());
        assertFalse(end.cancelledOnRequest(), "an expiry was reported as the desk's own cancel");
        assertTrue(end.atMicros() >= expiry, "it ended " + (expiry - end.atMicros()) + " microseconds early");
        assertFalse(queryUntil(logon, child, ChildState.CANCELLED).cancelledOnRequest(), "the same, in its status");
    }

    @Test
    public final void aVenueThatIsSaidToExpireImmediateOrdersTradesOnlyOneThatIsInTime() throws InterruptedException {
        Logon logon = logOn();
        Guarantees kept = call(logon.session::guarantees);
        long step = kept.expiryStepMicros();
        assumeTrue(step != 0 && kept.expiresImmediate());
        venue.offer(60);
        VenueOrder late = child(logon, "A-1", OFFER_PRICE, true, (logon.venueMicros - 1) / step * step);
        VenueOrder timely = child(logon, "A-2", OFFER_PRICE, true, (logon.venueMicros + MINUTE_MICROS) / step * step);

        run(() -> logon.session.place(late));
        Found end = logon.events.await(Found.class, report -> report.state().ended());
        assertEquals(0, end.filled(), "an immediate order traded after its expiry");

        run(() -> logon.session.place(timely));
        assertContracts(60, queryUntil(logon, timely, ChildState.CANCELLED).filled(), "the one that was in time");
    }

    @Test
    public final void aQueryNeverCreatesOrEndsAnOrder() throws InterruptedException {
        Logon logon = logOn();
        VenueOrder unsent = child(logon, "A-1", LOW_PRICE, false, 0);

        run(() -> logon.session.query(unsent, 7, 0));
        VenueReport answer =
                logon.events.await(VenueReport.class, report -> report.childId().equals("A-1"));

        assertFalse(answer instanceof Found, "an order that was never sent was reported as " + answer);
        assertTrue(!(answer instanceof VenueReport.NotFound notFound) || notFound.queryId() == 7, "the query's id");
        assertEquals(List.of(), idsRead());
    }

    @Test
    public final void aVenueThatIsSaidToListOrdersListsARestingOne() throws InterruptedException {
        Logon logon = logOn();
        assumeTrue(call(logon.session::guarantees).listsOrders());
        queryUntil(logon, rest(logon, "A-1"), ChildState.WORKING);

        run(() -> logon.session.list("L1", logon.venueMicros, ""));

        List<ListedChild> listed = logon.events
                .await(StatusPage.class, page -> page.requestId().equals("L1"))
                .children();
        boolean sized =
                call(logon.session::guarantees).reduces() || listed.stream().anyMatch(child -> child.size() != 0);
        assertEquals(
                List.of(new ListedChild("A-1", venue.symbol(), Side.BUY, true, false, 0, sized ? Sizes.of(100) : 0)),
                listed);
    }

    /** The rest of such a child is routed again with no query, so too small a total would overfill. */
    @Test
    public final void aVenueThatIsSaidToListTotalsListsAnEndedChildWithItsFilledSize() throws InterruptedException {
        venue.offer(60);
        Logon logon = logOn();
        assumeTrue(call(logon.session::guarantees).listsTotals());
        VenueOrder child = place(logon, "A-1", OFFER_PRICE, false);
        logon.events.await(Found.class, Found::tellsOfTrade);
        run(() -> logon.session.cancel(child));
        queryUntil(logon, child, ChildState.CANCELLED);

        run(() -> logon.session.list("L1", logon.venueMicros, ""));

        List<ListedChild> listed = logon.events
                .await(StatusPage.class, page -> page.requestId().equals("L1"))
                .children();
        assertEquals(
                List.of(List.of("A-1", false, 60_00L)),
                listed.stream()
                        .map(each -> List.of(each.childId(), each.open(), each.filled()))
                        .toList(),
                "each listed child's id, whether it is open, and its filled size");
    }

    /** After a restore, only this shows a cancel that the log has lost. */
    @Test
    public final void aListHasAnOlderChildThatEndedAfterItsStart() throws InterruptedException {
        Logon logon = logOn();
        Guarantees guarantees = call(logon.session::guarantees);
        assumeTrue(guarantees.listsOrders());
        VenueOrder child = rest(logon, "A-1");
        Thread.sleep(2_000); // A venue may count whole seconds.
        long stillOpenMicros = queryUntil(logon, child, ChildState.WORKING).asOfMicros();
        run(() -> logon.session.cancel(child));
        queryUntil(logon, child, ChildState.CANCELLED);

        long sinceMicros = guarantees.listsByCreation() ? logon.venueMicros : stillOpenMicros - 500_000;
        run(() -> logon.session.list("L1", sinceMicros, ""));

        assertTrue(
                logon.events.await(StatusPage.class, page -> page.requestId().equals("L1")).children().stream()
                        .anyMatch(each -> each.childId().equals("A-1") && !each.open()),
                "the child was not listed. If the venue selects by when an order was made, say withListsByCreation(true)");
    }

    @Test
    public final void aVenueThatIsSaidToListFillsShowsASuccessorOneThatItMissed() throws InterruptedException {
        venue.offer(60);
        Logon first = logOn();
        assumeTrue(call(first.session::guarantees).listsFills());
        VenueOrder child = place(first, "A-1", OFFER_PRICE, false);
        first.events.await(Found.class, Found::tellsOfTrade);
        run(first.session::close);
        adapter = newAdapter();
        Logon successor = logOn();

        run(() -> successor.session.listFills("F1", first.venueMicros, ""));

        StatusPage page = successor.events.await(
                StatusPage.class, each -> each.requestId().equals("F1"));
        boolean listed =
                page.children().stream().anyMatch(each -> each.childId().equals(child.childId()) && each.filled() > 0);
        assertTrue(
                listed || successor.events.all(Found.class).stream().anyMatch(Found::tellsOfTrade),
                "the fill was neither listed nor reported");
    }

    @Test
    public final void aVenueThatIsSaidToReportBustsAnswersForThem() throws InterruptedException {
        Logon logon = logOn();
        assumeTrue(call(logon.session::guarantees).reportsBusts());

        run(() -> logon.session.corrections("C1", ""));

        CorrectionPage first = logon.events.await(
                CorrectionPage.class, page -> page.requestId().equals("C1"));
        assertEquals(List.of(), first.reports());

        run(() -> logon.session.corrections("C2", first.cursor()));

        CorrectionPage next = logon.events.await(
                CorrectionPage.class, page -> page.requestId().equals("C2"));
        assertEquals(List.of(), next.reports());
    }

    @Test
    public final void theFeedGivesASnapshotAndThenChanges() throws InterruptedException {
        venue.offer(60);
        SessionEvents events = newListener();
        FeedSession feed = call(() -> adapter.openFeed(access, events));
        events.await(SessionEvents.Opened.class, any -> true);

        run(() -> feed.subscribe(Map.of(3, venue.symbol())));
        assertEquals(FeedSession.SymbolState.OPEN, events.await(FeedSession.SymbolState.class, any -> true));
        assertEquals(
                new SessionEvents.Level(3, false, OFFER_PRICE, Sizes.of(60)),
                events.await(SessionEvents.Level.class, any -> true));
        events.await(SessionEvents.CaughtUp.class, any -> true);
        place(logOn(), "A-1", OFFER_PRICE, true);

        assertEquals(
                new SessionEvents.Level(3, false, OFFER_PRICE, 0),
                events.await(SessionEvents.Level.class, any -> true));
    }

    @Test
    public final void aQuietFeedGoesOnSayingThatItIsCaughtUp() throws InterruptedException {
        SessionEvents events = newListener();
        FeedSession feed = call(() -> adapter.openFeed(access, events));
        events.await(SessionEvents.Opened.class, any -> true);
        run(() -> feed.subscribe(Map.of(0, venue.symbol())));

        long first = events.await(SessionEvents.CaughtUp.class, any -> true).venueMicros();

        events.await(SessionEvents.CaughtUp.class, later -> later.venueMicros() > first + SECOND_MICROS / 4);
    }

    private SessionEvents newListener() {
        return new SessionEvents(call(Thread::currentThread), () -> calling);
    }

    private Logon logOn() throws InterruptedException {
        SessionEvents events = newListener();
        OrderSession session = call(() -> adapter.openOrders(access, 0, events));
        return new Logon(
                session,
                events,
                events.await(SessionEvents.Opened.class, any -> true).venueMicros());
    }

    private VenueOrder child(Logon logon, String id, int price, boolean immediate, long expireMicros) {
        return child(logon, new TestVenue.Order(id, Side.BUY, price, 100, immediate), false, expireMicros);
    }

    private VenueOrder child(Logon logon, TestVenue.Order order, boolean postOnly, long expireMicros) {
        return new VenueOrder(
                order.id(),
                venue.symbol(),
                order.side(),
                order.price(),
                Sizes.of(order.size()),
                order.immediate(),
                logon.venueMicros + MINUTE_MICROS,
                postOnly,
                call(() -> logon.session.fence(venue.symbol(), !order.immediate())),
                expireMicros,
                access.clockMicros().getAsLong());
    }

    private Logon placeUnacknowledged(String id) throws InterruptedException {
        Logon logon = logOn();
        venue.loseAcknowledgements(true);
        place(logon, id, LOW_PRICE, false);
        awaitRead(id);
        return logon;
    }

    private List<String> idsRead() {
        return venue.ordersRead().stream().map(TestVenue.Order::id).toList();
    }

    private void awaitRead(String id) throws InterruptedException {
        for (int tries = 0; !idsRead().contains(id); tries++) {
            assertTrue(tries < 6_000, "the venue never read " + id);
            Thread.sleep(10);
        }
    }

    private VenueOrder place(Logon logon, String id, int price, boolean immediate) {
        VenueOrder child = child(logon, id, price, immediate, 0);
        run(() -> logon.session.place(child));
        return child;
    }

    private VenueOrder rest(Logon logon, String id) throws InterruptedException {
        VenueOrder child = place(logon, id, LOW_PRICE, false);
        logon.events.await(Found.class, report -> report.childId().equals(id) && report.state() == ChildState.WORKING);
        return child;
    }

    /** A venue's status may lag, so it asks as a router would. */
    private Found queryUntil(Logon logon, VenueOrder child, ChildState state) throws InterruptedException {
        for (long queryId = 1; queryId <= 100; queryId++) {
            long asked = queryId;
            run(() -> logon.session.query(child, asked, 0));
            VenueReport answer = logon.events.await(
                    VenueReport.class, report -> !(report instanceof Found found) || found.queryId() == asked);
            if (answer instanceof Found found && found.state() == state) {
                return found;
            }
            Thread.sleep(100);
        }
        throw new AssertionError(child.childId() + " was never found " + state);
    }

    private <T> T call(Supplier<T> onLoop) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            calling = true;
                            try {
                                return onLoop.get();
                            } finally {
                                calling = false;
                            }
                        },
                        access.loop())
                .join();
    }

    private void run(Runnable onLoop) {
        call(() -> {
            onLoop.run();
            return true;
        });
    }

    /** A failure counts in contracts, so an adapter that does not convert its sizes sees a hundredth of what it meant. */
    private static void assertContracts(long contracts, long size, String what) {
        assertEquals(Long.toString(contracts), Sizes.text(size), what);
    }
}
