package io.crossvenue.server;

import io.crossvenue.adapter.MarketList;
import io.crossvenue.core.desk.Contract;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.csv.CSVFormat;

/** A venue's markets as a sheet of contracts. Each is named for its symbol, as nearly as a contract's name allows. */
final class MarketSheet implements MarketList {
    private static final int NAME_LENGTH_MAX = 64;

    /** The whole sheet. A list that fails gives no part of it. */
    final CompletableFuture<String> text = new CompletableFuture<>();

    private final StringBuilder rows = new StringBuilder();

    MarketSheet(String venue) {
        add("name", "title", "event", "closesAt", venue);
    }

    @Override
    public void market(String symbol, String title, String event, long closesAtMicros) {
        // A spreadsheet would run a title that begins like a formula.
        String plain = title.replaceAll("\\s+", " ").replaceFirst("^[-=+@ ]+", "");
        add(
                name(symbol),
                plain.substring(0, Math.min(plain.length(), Contract.TITLE_LENGTH_MAX)),
                name(event),
                closesAtMicros == 0 ? "" : Instant.EPOCH.plus(closesAtMicros, ChronoUnit.MICROS),
                symbol);
    }

    @Override
    public void ended() {
        text.complete(rows.toString());
    }

    @Override
    public void failed(String why) {
        text.completeExceptionally(new IOException(why));
    }

    private void add(Object... cells) {
        rows.append(CSVFormat.DEFAULT.format(cells)).append('\n');
    }

    private static String name(String text) {
        return text.substring(0, Math.min(text.length(), NAME_LENGTH_MAX)).replaceAll("[^\\w.:@+-]", "_");
    }
}
