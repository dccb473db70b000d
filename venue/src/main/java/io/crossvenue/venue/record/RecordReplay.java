package io.crossvenue.venue.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.platform.Disk;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.child.ChildHistory;
import io.crossvenue.venue.child.CorrectionLog;
import io.crossvenue.venue.child.FinishedChildren;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Quantities;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** What a venue knew when it last stopped, read back from its record. A last line that was cut short is removed. */
public final class RecordReplay {
    private static final int CHUNK_BYTES = 1 << 20;

    private final Context context;
    private final FinishedChildren finished;
    private final Account account;
    private final Witness witness;

    /** By arrival, twice the contract, plus 1 for a buy. A correction's line gives neither. */
    private final IntArrayList sides = new IntArrayList();

    private final Map<Integer, Integer> payouts = new TreeMap<>();
    private final Map<Long, VenueChild> unfinished = new LinkedHashMap<>();
    private final Map<Long, VenueChild> resting = new LinkedHashMap<>();
    private final List<String> closed = new ArrayList<>();
    private final CorrectionLog corrections = new CorrectionLog();
    private long lastArrival;
    private long lastFill;

    /** Hears of each child and fill, for a protocol that keeps a store of its own. */
    public interface Witness {
        default void arrived(VenueChild child) {}

        default void lost(VenueChild child) {}

        default void traded(VenueChild child, VenueFill fill) {}
    }

    /** Adds the children that had finished to {@code finished}, and books all that moved money in the account. */
    public RecordReplay(Context context, Disk.File file, FinishedChildren finished, Account account, Witness witness) {
        this.witness = witness;
        this.account = account;
        this.context = context;
        this.finished = finished;
        if (file.size() > 0) {
            read(file);
        }
        interrupted().stream().filter(child -> child.history().filled() == 0).forEach(witness::lost);
    }

    /** Children that were on their way to the engine, or whose last lines were not written. */
    public Collection<VenueChild> interrupted() {
        return unfinished.values().stream()
                .filter(child -> !resting.containsKey(child.arrival()))
                .toList();
    }

    /** In time priority. */
    public Collection<VenueChild> resting() {
        return resting.values();
    }

    public List<String> closedContracts() {
        return closed;
    }

    /** By contract, in ten-thousandths of a dollar. */
    public Map<Integer, Integer> payouts() {
        return payouts;
    }

    public CorrectionLog corrections() {
        return corrections;
    }

    public long lastArrival() {
        return lastArrival;
    }

    public long lastFill() {
        return lastFill;
    }

    private void read(Disk.File file) {
        ObjectMapper json = new ObjectMapper();
        ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        long position = 0;
        long number = 0;
        for (int count; (count = file.read(chunk.clear(), position)) > 0; position += count) {
            int start = 0;
            for (int i = 0; i < count; i++) {
                if (chunk.get(i) == '\n') {
                    line.write(chunk.array(), start, i - start);
                    apply(json, line.toByteArray(), ++number);
                    line.reset();
                    start = i + 1;
                }
            }
            line.write(chunk.array(), start, count - start);
        }
        file.truncate(position - line.size());
    }

    private void apply(ObjectMapper json, byte[] line, long number) {
        try {
            apply(json.readTree(line));
        } catch (IOException | IllegalArgumentException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "cannot read line " + number + " of " + context.config().record() + ": " + e.getMessage(), e);
        }
    }

    private void apply(JsonNode line) {
        long atMicros = context.clock().fromTrue(line.path("t").asLong());
        switch (text(line, "event")) {
            case "start" -> {
                if (line.required("version").asInt() > RecordFormat.VERSION) {
                    throw new IllegalArgumentException("it was written by a later version");
                }
            }
            case "order" -> order(line, atMicros);
            case "rest" -> resting.put(child(line).arrival(), child(line));
            case "reduce" -> child(line).history().reduceTo(size(line));
            case "fill" -> fill(line, atMicros);
            case "bust", "correct" -> correction(line, atMicros);
            case "done" ->
                done(child(line), text(line, "status"), line.path("reason").asText(), atMicros);
            case "close" -> closed.add(text(line, "contract"));
            case "resolve" -> resolve(line);
            case "cash" -> account.setCash(new BigDecimal(text(line, "cash")));
            default -> {}
        }
    }

    private void order(JsonNode line, long atMicros) {
        Request.NewOrder order = new Request.NewOrder(
                text(line, "id"),
                text(line, "contract"),
                text(line, "side").equals("buy"),
                price(line),
                size(line),
                text(line, "timeInForce").equals("ioc"),
                0,
                false,
                line.path("expireTime").asLong(),
                line.path("account").asText());
        lastArrival = line.required("arrival").asLong();
        VenueChild child = new VenueChild(
                lastArrival, text(line, "session"), VenueChild.NO_CONNECTION, order, context.contract(order.symbol()));
        child.history().enter(atMicros);
        unfinished.put(lastArrival, child);
        witness.arrived(child);
        sides.addInt(2 * child.contract() + (order.buy() ? 1 : 0));
    }

    private void fill(JsonNode line, long atMicros) {
        VenueFill fill = fillIn(line, atMicros);
        lastFill = fill.number();
        VenueChild child = child(line);
        child.history().add(fill);
        finished.traded(child, fill);
        witness.traded(child, fill);
        account.book(child.contract(), child.order().buy(), fill);
    }

    private void correction(JsonNode line, long atMicros) {
        VenueFill corrected = fillIn(line, line.required("tradedAt").asLong());
        rebook(line, corrected);
        Reply.Trade trade = corrected
                .asTrade(context.config())
                .corrected(new Reply.Correction(
                        text(line, "correctionId"), text(line, "event").equals("bust"), atMicros));
        corrections.add(text(line, "session"), new CorrectionLog.Entry(text(line, "id"), trade, atMicros));
    }

    private void rebook(JsonNode line, VenueFill corrected) {
        long arrival = line.required("arrival").asLong();
        if (arrival < 1 || arrival > sides.size()) {
            throw new IllegalArgumentException("its child is not known");
        }
        int side = sides.getInt((int) arrival - 1);
        VenueChild open = unfinished.get(arrival);
        ChildHistory history = open == null ? finished.find(text(line, "id")) : open.history();
        // A later child with the same id hides the one that traded. Only a new price then leaves the balance a little
        // off.
        VenueFill original = Stream.ofNullable(history)
                .flatMap(found -> found.fillsAsOf(Long.MAX_VALUE).stream())
                .filter(fill -> fill.number() == corrected.number())
                .findFirst()
                .orElse(corrected);
        account.unbook(side >> 1, (side & 1) == 1, original);
        if (text(line, "event").equals("correct")) {
            account.book(side >> 1, (side & 1) == 1, corrected);
        }
    }

    private void resolve(JsonNode line) {
        int contract = context.contract(text(line, "contract"));
        if (contract >= 0) {
            int payout = Math.toIntExact(RecordFormat.scaled(text(line, "payout"), 4));
            payouts.put(contract, payout);
            account.resolve(contract, payout);
        }
    }

    private static VenueFill fillIn(JsonNode line, long atMicros) {
        String execId = text(line, "execId");
        return new VenueFill(
                Long.parseLong(execId.substring(execId.lastIndexOf('-') + 1)),
                atMicros,
                price(line),
                size(line),
                RecordFormat.scaled(text(line, "fee"), 6),
                text(line, "liquidity").equals("maker"));
    }

    private void done(VenueChild child, String status, String reason, long atMicros) {
        unfinished.remove(child.arrival());
        resting.remove(child.arrival());
        if (!status.equals("lost")) {
            Reason why = reason.equals(RecordFormat.of(Reason.REQUESTED)) ? Reason.REQUESTED : Reason.NONE;
            child.history().end(Reply.State.valueOf(status.toUpperCase(Locale.ROOT)), why, atMicros);
            finished.add(child);
        } else {
            witness.lost(child);
        }
    }

    private VenueChild child(JsonNode line) {
        VenueChild child = unfinished.get(line.required("arrival").asLong());
        if (child == null) {
            throw new IllegalArgumentException("its child is not open");
        }
        return child;
    }

    private static long size(JsonNode line) {
        return Quantities.of(new BigDecimal(text(line, "size")));
    }

    private static int price(JsonNode line) {
        return Math.toIntExact(RecordFormat.scaled(text(line, "price"), 4));
    }

    private static String text(JsonNode line, String key) {
        return line.required(key).asText();
    }
}
