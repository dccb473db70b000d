package io.crossvenue.rival;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.ClOrdID;
import quickfix.field.OrdStatus;
import quickfix.field.OrderQty;

/** Open-loop traders, and venues that fill every child at once. An order is timed from when it was due. */
public final class OutboxLoad {
    /** The rate is full for this long before the timing starts. */
    private static final double STEADYING_SEC = 10;

    private static final double TIMED_SEC = 30;
    private static final long DRAIN_NS = TimeUnit.SECONDS.toNanos(30);
    private static final int CONTRACTS = 3_000;

    private record Due(long atNs, boolean timed) {}

    private final Map<String, Due> pending = new ConcurrentHashMap<>();
    private final Set<String> children = ConcurrentHashMap.newKeySet();
    private final Histogram doneMicros = new SynchronizedHistogram(3);
    private volatile boolean repeated;

    private OutboxLoad() {}

    /** Takes the database's JDBC URL, the traders' port, the venues' port, orders a second, a seed and the ramp's seconds. */
    public static void main(String[] args) throws ConfigError, InterruptedException, SQLException {
        OutboxLoad load = new OutboxLoad();
        FixPorts.listen(Integer.parseInt(args[2]), FixPorts.VENUES, load::fill);
        List<Session> traders =
                FixPorts.dial(Integer.parseInt(args[1]), FixPorts.TRADER_SESSIONS, (report, from) -> load.hear(report));
        long sent = load.send(
                traders,
                Double.parseDouble(args[3]),
                Double.parseDouble(args[5]),
                new SplittableRandom(Long.parseLong(args[4])));
        boolean sound = load.drained() && !load.repeated && load.matches(args[0], sent);
        System.out.printf(
                Locale.ROOT,
                "%.1f %.1f %s%n",
                load.doneMicros.getValueAtPercentile(50) / 1e3,
                load.doneMicros.getValueAtPercentile(99) / 1e3,
                sound ? "clean" : "failed");
        Runtime.getRuntime().halt(sound ? 0 : 1);
    }

    private long send(List<Session> traders, double perSec, double rampSec, SplittableRandom random) {
        long startNs = System.nanoTime();
        double warmupSec = rampSec + STEADYING_SEC;
        long sent = 0;
        double atSec = 0;
        while (atSec < warmupSec + TIMED_SEC) {
            long dueNs = startNs + (long) (atSec * 1e9);
            while (System.nanoTime() - dueNs < 0) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            String key = Long.toString(++sent);
            pending.put(key, new Due(dueNs, atSec >= warmupSec));
            traders.get(random.nextInt(traders.size()))
                    .send(FixMessages.order(key, "C" + random.nextInt(CONTRACTS), random.nextInt(2, 500), 99));
            atSec += random.nextExponential() / (perSec * Math.min(1, 0.05 + atSec / rampSec));
        }
        return sent;
    }

    private void fill(Message child, Session router) throws FieldNotFound {
        String id = child.getString(ClOrdID.FIELD);
        if (!children.add(id)) {
            repeated = true;
        }
        router.send(FixMessages.report(id, OrdStatus.FILLED, child.getInt(OrderQty.FIELD)));
    }

    private void hear(Message report) throws FieldNotFound {
        if (report.getChar(OrdStatus.FIELD) == OrdStatus.FILLED) {
            Due due = pending.remove(report.getString(ClOrdID.FIELD));
            if (due == null) {
                repeated = true;
            } else if (due.timed()) {
                doneMicros.recordValue((System.nanoTime() - due.atNs()) / 1_000);
            }
        }
    }

    private boolean drained() throws InterruptedException {
        long startNs = System.nanoTime();
        while (!pending.isEmpty() && System.nanoTime() - startNs < DRAIN_NS) {
            Thread.sleep(10);
        }
        return pending.isEmpty();
    }

    /** Whether the database holds every order that was sent, and a fill for every child that a venue saw. */
    private boolean matches(String url, long sent) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement();
                ResultSet counts =
                        statement.executeQuery("select (select count(*) from parent), (select count(*) from fill)")) {
            return counts.next() && counts.getLong(1) == sent && counts.getLong(2) == children.size();
        }
    }
}
