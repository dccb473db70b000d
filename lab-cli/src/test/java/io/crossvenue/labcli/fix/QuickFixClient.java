package io.crossvenue.labcli.fix;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.FileStoreFactory;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** QuickFIX/J with its default validation, set up as {@code docs/fix.md} says. It knows nothing of cursors. */
final class QuickFixClient extends ApplicationAdapter implements AutoCloseable {
    final List<Message> heard = new CopyOnWriteArrayList<>();
    /** Rejects and logouts, whichever end sent them. */
    final List<String> complaints = new CopyOnWriteArrayList<>();
    /** LastQty by ExecID, from execution reports. */
    final Map<String, Integer> fills = new ConcurrentHashMap<>();

    final AtomicInteger logons = new AtomicInteger();

    private final SocketInitiator initiator;

    QuickFixClient(String trader, String key, int port, int sparePort, String setting) throws ConfigError {
        this(trader, key, port, sparePort, setting, null);
    }

    /** With a folder, it keeps its numbers and messages in QuickFIX/J's file store there. */
    QuickFixClient(String trader, String key, int port, int sparePort, String setting, Path store) throws ConfigError {
        String settings = """
                [SESSION]
                ConnectionType=initiator
                BeginString=FIX.4.4
                SenderCompID=%s
                TargetCompID=CROSSVENUE
                LogonTag=554=%s
                HeartBtInt=10
                ReconnectInterval=1
                NonStopSession=Y
                SocketConnectHost=127.0.0.1
                SocketConnectPort=%d
                SocketConnectHost1=127.0.0.1
                SocketConnectPort1=%d
                %s
                """.formatted(trader, key, port, sparePort, setting);
        SessionSettings parsed =
                new SessionSettings(new ByteArrayInputStream(settings.getBytes(StandardCharsets.UTF_8)));
        if (store != null) {
            parsed.setString(FileStoreFactory.SETTING_FILE_STORE_PATH, store.toString());
        }
        initiator = new SocketInitiator(
                this,
                store == null ? new MemoryStoreFactory() : new FileStoreFactory(parsed),
                parsed,
                new CompositeLogFactory(new LogFactory[0]),
                new DefaultMessageFactory());
        initiator.start();
    }

    /** The field's value, in the body or the header; empty if it has none. */
    static String field(Message message, int tag) {
        return message.getOptionalString(tag)
                .or(() -> message.getHeader().getOptionalString(tag))
                .orElse("");
    }

    /** Takes fields as {@code 35=D|11=a}. */
    void send(String fields) throws InterruptedException {
        await("a logon", initiator::isLoggedOn);
        store(fields);
    }

    /** The same without waiting for a logon. Until there is one, the engine only numbers and stores the message. */
    void store(String fields) {
        Message message = new Message();
        for (String field : fields.split("\\|", 0)) {
            String[] parts = field.split("=", 2);
            int tag = Integer.parseInt(parts[0]);
            (Set.of(35, 50, 97).contains(tag) ? message.getHeader() : message).setString(tag, parts[1]);
        }
        session().send(message);
    }

    /** Waits for a message with all of these fields. */
    void expect(String fields) throws InterruptedException {
        List<String> wanted = List.of(fields.split("\\|", 0));
        await(
                fields,
                () -> heard.stream()
                        .anyMatch(message -> wanted.stream()
                                .allMatch(field -> message.toString().contains("\u0001" + field + "\u0001"))));
    }

    /** Logs out, and stays so until {@link #logOn}. */
    void logOut() throws InterruptedException {
        session().logout();
        await("a logout", () -> !initiator.isLoggedOn());
    }

    void logOn() {
        session().logon();
    }

    private Session session() {
        return Session.lookupSession(initiator.getSessions().get(0));
    }

    int filled() {
        return fills.values().stream().mapToInt(Integer::intValue).sum();
    }

    void await(String what, BooleanSupplier condition) throws InterruptedException {
        await(what, condition, () -> ", after " + heard + " and " + complaints);
    }

    static void await(String what, BooleanSupplier condition, Supplier<String> context) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadlineNs) {
                throw new AssertionError("never got " + what + context.get());
            }
            Thread.sleep(10);
        }
    }

    @Override
    public void onLogon(SessionID session) {
        logons.incrementAndGet();
    }

    @Override
    public void fromApp(Message message, SessionID session) throws FieldNotFound {
        if (field(message, 35).equals("8") && field(message, 150).equals("F")) {
            fills.put(message.getString(17), message.getInt(32));
        }
        heard.add(message);
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        toAdmin(message, session);
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        if (List.of("3", "5").contains(field(message, 35))) {
            complaints.add(message.toString());
        }
    }

    @Override
    public void close() {
        initiator.stop(true);
    }
}
