package io.crossvenue.rival;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.NoopStoreFactory;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;

/** QuickFIX/J on loopback at its cheapest: no dictionary, no message store and no log. */
final class FixPorts {
    static final int TRADER_SESSIONS = 32;
    static final int VENUES = 6;

    /** Hears each application message, and the session that it came on. */
    interface Receiver {
        void receive(Message message, Session from) throws FieldNotFound;
    }

    private FixPorts() {}

    static void listen(int port, int sessions, Receiver receiver) throws ConfigError {
        SessionSettings settings = settings("acceptor", ids(port, sessions, true));
        settings.setString("SocketAcceptAddress", "127.0.0.1");
        settings.setLong("SocketAcceptPort", port);
        new SocketAcceptor(
                        application(receiver, new CountDownLatch(0)),
                        new NoopStoreFactory(),
                        settings,
                        new ScreenLogFactory(false, false, false),
                        new DefaultMessageFactory())
                .start();
    }

    /** Returns once every session has logged on. */
    static List<Session> dial(int port, int sessions, Receiver receiver) throws ConfigError, InterruptedException {
        List<SessionID> ids = ids(port, sessions, false);
        SessionSettings settings = settings("initiator", ids);
        settings.setString("SocketConnectHost", "127.0.0.1");
        settings.setLong("SocketConnectPort", port);
        settings.setLong("ReconnectInterval", 1);
        CountDownLatch logons = new CountDownLatch(sessions);
        new SocketInitiator(
                        application(receiver, logons),
                        new NoopStoreFactory(),
                        settings,
                        new ScreenLogFactory(false, false, false),
                        new DefaultMessageFactory())
                .start();
        logons.await();
        return ids.stream().map(Session::lookupSession).toList();
    }

    private static List<SessionID> ids(int port, int sessions, boolean listening) {
        return IntStream.range(0, sessions)
                .mapToObj(i -> listening
                        ? new SessionID("FIX.4.4", "S" + port, "C" + i)
                        : new SessionID("FIX.4.4", "C" + i, "S" + port))
                .toList();
    }

    private static SessionSettings settings(String type, List<SessionID> ids) {
        SessionSettings settings = new SessionSettings();
        settings.setLong("HeartBtInt", 30);
        List.of("NonStopSession", "SocketTcpNoDelay", "SocketReuseAddress").forEach(key -> settings.setBool(key, true));
        List.of("UseDataDictionary", "PersistMessages", "CheckLatency").forEach(key -> settings.setBool(key, false));
        ids.forEach(id -> settings.setString(id, "ConnectionType", type));
        return settings;
    }

    private static Application application(Receiver receiver, CountDownLatch logons) {
        return new ApplicationAdapter() {
            @Override
            public void onLogon(SessionID id) {
                logons.countDown();
            }

            @Override
            public void fromApp(Message message, SessionID id) throws FieldNotFound {
                receiver.receive(message, Session.lookupSession(id));
            }
        };
    }
}
