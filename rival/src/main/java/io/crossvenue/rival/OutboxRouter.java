package io.crossvenue.rival;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.OrdStatus;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Symbol;

/**
 * Saves a parent with its children, sends the children, saves their fills, and then tells the trader. That is all it does:
 * it reads no feed, and has no books, fees, risk checks, queries or failover, so the comparison favours it.
 */
public final class OutboxRouter {
    private record OpenParent(Session trader, String key, int size, AtomicInteger filled) {}

    private final List<Outbox> outboxes;
    private final List<Session> venues;
    private final Map<Long, OpenParent> open = new ConcurrentHashMap<>();
    private long lastId;

    private OutboxRouter(String url, int venuesPort, int connections) throws ConfigError, InterruptedException {
        outboxes = Stream.generate(() -> new Outbox(url)).limit(connections).toList();
        venues = FixPorts.dial(venuesPort, FixPorts.VENUES, (report, venue) -> filled(report));
    }

    /** Takes the database's JDBC URL, the traders' port, the venues' port and the number of connections. */
    public static void main(String[] args) throws SQLException, ConfigError, InterruptedException {
        Outbox.createTables(args[0]);
        OutboxRouter router = new OutboxRouter(args[0], Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        FixPorts.listen(Integer.parseInt(args[1]), FixPorts.TRADER_SESSIONS, router::submit);
    }

    private void submit(Message order, Session trader) throws FieldNotFound {
        long id = ++lastId;
        String key = order.getString(ClOrdID.FIELD);
        String contract = order.getString(Symbol.FIELD);
        int size = order.getInt(OrderQty.FIELD);
        int limit = order.getInt(Price.FIELD);
        List<Outbox.ChildRow> children = split(id, size);
        outboxOf(id).add(new Outbox.ParentRow(id, key, contract, size, limit, children, () -> {
            open.put(id, new OpenParent(trader, key, size, new AtomicInteger()));
            children.forEach(child -> venues.get(child.venue())
                    .send(FixMessages.order(Long.toString(child.id()), contract, child.size(), limit)));
            trader.send(FixMessages.report(key, OrdStatus.NEW, 0));
        }));
    }

    /** Two parents in five get two children, which makes 1.4 a parent. A child's id is twice its parent's, or one more. */
    private static List<Outbox.ChildRow> split(long id, int size) {
        int venue = (int) (id % FixPorts.VENUES);
        return id % 5 < 2
                ? List.of(
                        new Outbox.ChildRow(2 * id, id, venue, size / 2),
                        new Outbox.ChildRow(2 * id + 1, id, (venue + 1) % FixPorts.VENUES, size - size / 2))
                : List.of(new Outbox.ChildRow(2 * id, id, venue, size));
    }

    private void filled(Message report) throws FieldNotFound {
        long child = Long.parseLong(report.getString(ClOrdID.FIELD));
        int size = report.getInt(CumQty.FIELD);
        long id = child / 2;
        outboxOf(id).add(new Outbox.FillRow(child, size, () -> {
            OpenParent parent = Objects.requireNonNull(open.get(id));
            if (parent.filled().addAndGet(size) == parent.size()) {
                open.remove(id);
                parent.trader().send(FixMessages.report(parent.key(), OrdStatus.FILLED, parent.size()));
            }
        }));
    }

    private Outbox outboxOf(long parent) {
        return outboxes.get((int) (parent % outboxes.size()));
    }
}
