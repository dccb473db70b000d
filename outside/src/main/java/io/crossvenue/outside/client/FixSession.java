package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldMap;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** A trader's FIX session. It has no recovery code: whatever is missed must come back by FIX's own session rules. */
final class FixSession extends ApplicationAdapter {
    private static final int PASSWORD = 554;
    /** An order that a router may have refused is rejected only once it is stale, two minutes after it was sent. */
    private static final long ANSWER_MAX = 135 * Micros.SECOND;

    private final Caller caller;
    private final SocketInitiator initiator;
    private final Session session;
    private final Map<String, Long> unansweredSince = new ConcurrentHashMap<>();
    private final Set<String> endsHeard = ConcurrentHashMap.newKeySet();
    /** By ExecID, the client's id of the order. */
    private final Map<String, String> bustsHeard = new ConcurrentHashMap<>();

    private final AtomicInteger logons = new AtomicInteger();
    private final CountDownLatch loggedOn = new CountDownLatch(1);

    FixSession(Caller caller, List<String> addresses, @Nullable Trust trust) throws ConfigError {
        this.caller = caller;
        SessionID id = new SessionID("FIX.4.4", caller.trader(), "CROSSVENUE");
        SessionSettings settings = FixSettings.of(id, caller.key(), addresses, trust);
        initiator = new SocketInitiator(
                this, new MemoryStoreFactory(), settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
        session = Session.lookupSession(id);
    }

    void awaitLogon() throws InterruptedException {
        if (!loggedOn.await(2, TimeUnit.MINUTES)) {
            throw new IllegalStateException("No router took the FIX logon of " + caller.trader());
        }
    }

    /** While the session is down, the engine stores each message and replays it when the next router asks. */
    void play(Terms terms) throws InterruptedException {
        unansweredSince.put(terms.clientOrderId(), Micros.now());
        session.send(FixRequests.newOrder(terms));
        if (terms.timeInForce().equals("gtc")) {
            Chance.pause(0, Chance.percent(20) ? 0 : 5000);
            session.send(FixRequests.cancel(terms));
        }
    }

    void awaitAnswers() throws InterruptedException {
        while (unansweredSince.values().stream().anyMatch(sent -> Micros.now() - sent < ANSWER_MAX)) {
            Thread.sleep(200);
        }
    }

    /** Whether the end and every bust of each order has come. */
    boolean hasHeard(List<OrderView> orders) {
        return orders.stream()
                .allMatch(order -> endsHeard.contains(order.clientOrderId())
                        && Collections.frequency(bustsHeard.values(), order.clientOrderId())
                                >= order.corrections().size());
    }

    /** Closes the connection with no Logout. The engine dials the next router. */
    void drop() {
        try {
            session.disconnect("Dropped on purpose", false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void stop() {
        initiator.stop(true);
    }

    @Override
    public void onLogon(SessionID id) {
        logons.incrementAndGet();
        loggedOn.countDown();
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        record(true, message);
    }

    @Override
    public void fromAdmin(Message message, SessionID id) {
        record(false, message);
    }

    @Override
    public void toApp(Message message, SessionID id) {
        record(true, message);
    }

    @Override
    public void fromApp(Message message, SessionID id) {
        record(false, message);
    }

    private void record(boolean outgoing, Message message) {
        Map<Integer, String> tags = new TreeMap<>();
        for (FieldMap part : List.of(message.getHeader(), message)) {
            part.iterator()
                    .forEachRemaining(
                            field -> tags.put(field.getTag(), field.getObject().toString()));
        }
        tags.remove(PASSWORD);
        Fix fix = new Fix(Micros.now(), caller.trader(), outgoing, logons.get(), tags);
        caller.record(fix);
        if (fix.reportsOrder() && fix.reportsEnd()) {
            endsHeard.add(fix.clientOrderId());
        }
        if (fix.reportsOrder() && fix.has(150, "H")) {
            bustsHeard.put(fix.tag(17), fix.clientOrderId());
        }
        if (fix.answersOrder()) {
            unansweredSince.remove(fix.clientOrderId());
        }
    }
}
