package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.CustomerStatements;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;

/** The rows of a statement that are of one broker's customers. It takes no more memory for a million of them than for a few. */
final class CustomerRows {
    private static final int BYTES_IN_MEMORY = 8 << 20;
    private static final int ACCOUNTS_AT_ONCE = 1_000;

    private final CustomerStatements statements;
    private final ExternalSort notes = new ExternalSort(BYTES_IN_MEMORY);
    private String account = "";

    CustomerRows(StatementReader.Span span) {
        statements = new CustomerStatements(span.fromMicros(), span.toMicros());
    }

    void add(CustomerStakes page) throws IOException {
        for (CustomerStakes.OfAccount each : page.accounts()) {
            notes.add(each.account(), statements.note(each.stakes(), page.version()));
        }
    }

    /** @param isNew no other version of the order has been added */
    void add(Order order, boolean isNew) throws IOException {
        if (isNew && !order.fills().isEmpty()) {
            notes.add(order.terms().options().account(), statements.noteFills(order));
        }
        if (!order.corrections().isEmpty()) {
            notes.add(order.terms().options().account(), statements.noteCorrections(order));
        }
    }

    /** Gives the next accounts' rows, each with its account. Returns false once it has given the last. */
    boolean take(BiConsumer<String, List<String>> rows) throws IOException {
        for (int taken = 0; taken < ACCOUNTS_AT_ONCE; ) {
            ExternalSort.Item note = notes.take();
            if (note == null || !note.key().equals(account)) {
                statements.takeRows().forEach(cells -> rows.accept(account, cells));
                taken++;
            }
            if (note == null) {
                return false;
            }
            account = note.key();
            statements.read(note.value());
        }
        return true;
    }

    void close() throws IOException {
        notes.close();
    }
}
