package io.crossvenue.rival;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** One connection, which commits all that has queued in one statement. Rows are only ever inserted, which is cheapest. */
final class Outbox {
    private static final int QUEUE_MAX = 100_000;

    private static final String COMMIT = """
            with saved as (
                insert into parent select * from unnest(?::bigint[], ?::text[], ?::text[], ?::int[], ?::int[])
                on conflict do nothing returning id),
            children as (
                insert into outbox select * from unnest(?::bigint[], ?::bigint[], ?::int[], ?::int[])
                    as child(id, parent, venue, size)
                where parent in (select id from saved)),
            fills as (
                insert into fill select * from unnest(?::bigint[], ?::int[]) on conflict do nothing)
            select id from saved""";

    sealed interface Write {}

    /** {@code saved} runs after the commit, unless the key was there already. */
    record ParentRow(long id, String key, String contract, int size, int limit, List<ChildRow> children, Runnable saved)
            implements Write {}

    record ChildRow(long id, long parent, int venue, int size) {}

    record FillRow(long child, int size, Runnable saved) implements Write {}

    private final BlockingQueue<Write> queue = new LinkedBlockingQueue<>(QUEUE_MAX);

    Outbox(String url) {
        new Thread(() -> run(url), "outbox").start();
    }

    static void createTables(String url) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    create table parent (id bigint, key text collate "C" primary key, contract text, size int, price int);
                    create table outbox (id bigint primary key, parent bigint, venue int, size int);
                    create table fill (child bigint primary key, size int)""");
        }
    }

    void add(Write write) {
        queue.add(write);
    }

    private void run(String url) {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement statement = connection.prepareStatement(COMMIT)) {
            while (true) {
                List<Write> batch = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(batch);
                commit(statement, only(ParentRow.class, batch), only(FillRow.class, batch));
            }
        } catch (SQLException | InterruptedException e) {
            throw new IllegalStateException("the outbox has stopped", e);
        }
    }

    private static <T> List<T> only(Class<T> kind, List<Write> batch) {
        return batch.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    private static void commit(PreparedStatement statement, List<ParentRow> parents, List<FillRow> fills)
            throws SQLException {
        List<ChildRow> children =
                parents.stream().flatMap(parent -> parent.children().stream()).toList();
        Object[] columns = {
            parents.stream().mapToLong(ParentRow::id).toArray(),
            parents.stream().map(ParentRow::key).toArray(String[]::new),
            parents.stream().map(ParentRow::contract).toArray(String[]::new),
            parents.stream().mapToInt(ParentRow::size).toArray(),
            parents.stream().mapToInt(ParentRow::limit).toArray(),
            children.stream().mapToLong(ChildRow::id).toArray(),
            children.stream().mapToLong(ChildRow::parent).toArray(),
            children.stream().mapToInt(ChildRow::venue).toArray(),
            children.stream().mapToInt(ChildRow::size).toArray(),
            fills.stream().mapToLong(FillRow::child).toArray(),
            fills.stream().mapToInt(FillRow::size).toArray()
        };
        for (int i = 0; i < columns.length; i++) {
            statement.setObject(i + 1, columns[i]);
        }
        Set<Long> saved = new HashSet<>();
        try (ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                saved.add(rows.getLong(1));
            }
        }
        parents.stream()
                .filter(parent -> saved.contains(parent.id()))
                .forEach(parent -> parent.saved().run());
        fills.forEach(fill -> fill.saved().run());
    }
}
