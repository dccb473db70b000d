package io.crossvenue.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes the lines of {@link Audit#POSITION_RECORD}. Each has an {@code event}:
 *
 * <ul>
 * <li>{@code page}: a {@code trader}, with the fields of an answer to {@code GET /v1/positions}.
 * <li>{@code settlements}: some {@code rows} of {@code GET /v1/admin/settlements}. Only the simulator reads them.
 * <li>{@code resolve}: an operator gave the {@code contract} this {@code payout} on all venues.
 * <li>{@code retire}: the {@code contract} has retired.
 * <li>{@code unread}: no router gave some trader's positions, for this {@code reason}.
 * </ul>
 */
public final class PositionRecord implements AutoCloseable {
    private final PrintWriter out;

    public PositionRecord(Path folder) throws IOException {
        out = new PrintWriter(Files.newBufferedWriter(folder.resolve(Audit.POSITION_RECORD)));
    }

    public void page(String trader, JsonNode page) {
        out.println(line("page").put("trader", trader).<JsonNode>setAll((ObjectNode) page));
    }

    public void settlements(JsonNode rows) {
        out.println(line("settlements").<JsonNode>set("rows", rows));
    }

    public void resolved(String contract, String payout) {
        out.println(line("resolve").put("contract", contract).put("payout", payout));
    }

    public void retired(String contract) {
        out.println(line("retire").put("contract", contract));
    }

    public void unread(String reason) {
        out.println(line("unread").put("reason", reason));
    }

    @Override
    public void close() throws IOException {
        out.close();
        if (out.checkError()) {
            throw new IOException("cannot write " + Audit.POSITION_RECORD);
        }
    }

    private static ObjectNode line(String event) {
        return JsonNodeFactory.instance.objectNode().put("event", event);
    }
}
