package io.crossvenue.testkit;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** What one session has told its listener, for a test to wait for. */
final class SessionEvents implements OrderSession.Listener, FeedSession.Listener {
    private static final long PATIENCE_SEC = 60;

    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final Thread loopThread;
    private final BooleanSupplier routerIsCalling;
    private final List<Object> heard = new CopyOnWriteArrayList<>();
    private volatile String misuse = "";

    record Opened(long venueMicros) {}

    record Closed(String why) {}

    record Level(int key, boolean bid, int price, long size) {}

    record CaughtUp(long venueMicros) {}

    SessionEvents(Thread loopThread, BooleanSupplier routerIsCalling) {
        this.routerIsCalling = routerIsCalling;
        this.loopThread = loopThread;
    }

    /** Skips whatever comes before the event wanted. */
    <T> T await(Class<T> type, Predicate<T> wanted) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SEC);
        while (true) {
            Object event = events.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
            assertNotNull(event, "the adapter never gave the " + type.getSimpleName() + " that was expected");
            assertTrue(misuse.isEmpty(), misuse);
            if (type.isInstance(event) && wanted.test(type.cast(event))) {
                return type.cast(event);
            }
            if (event instanceof Closed closed) {
                fail("the session closed (" + closed.why() + ") before it gave the " + type.getSimpleName());
            }
        }
    }

    /** Every such event so far, awaited or not. */
    <T> List<T> all(Class<T> type) {
        return heard.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public void loggedOn(long venueMicros) {
        hear(new Opened(venueMicros));
    }

    @Override
    public void opened() {
        hear(new Opened(0));
    }

    @Override
    public void heartbeat(long venueMicros) {}

    @Override
    public void report(VenueReport report) {
        hear(report);
    }

    @Override
    public void statusPage(StatusPage page) {
        hear(page);
    }

    @Override
    public void correctionPage(CorrectionPage page) {
        hear(page);
    }

    @Override
    public void pageRefused(VenueReport.Trouble trouble) {}

    @Override
    public void reset(int key, FeedSession.SymbolState state) {
        hear(state);
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        hear(new Level(key, bid, price, size));
    }

    @Override
    public void terms(int key, ListingTerms terms) {}

    @Override
    public void resolved(int key, int payout) {}

    @Override
    public void halted(boolean halted) {}

    @Override
    public void caughtUp(long venueMicros) {
        hear(new CaughtUp(venueMicros));
    }

    @Override
    public void closed(String why) {
        hear(new Closed(why));
    }

    private void hear(Object event) {
        if (!Thread.currentThread().equals(loopThread)) {
            misuse = "the adapter called its listener from a thread other than its loop's";
        } else if (routerIsCalling.getAsBoolean()) {
            misuse = "the adapter called its listener during one of the router's calls";
        }
        heard.add(event);
        events.add(event);
    }
}
