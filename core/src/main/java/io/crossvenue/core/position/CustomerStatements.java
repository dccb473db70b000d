package io.crossvenue.core.position;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Basis;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The statements of a broker's customers, which are too many to hold at once. It turns their stakes and orders into short notes.
 * The caller sorts those by account, keeping each account's in the order of their making, and then has them read back.
 * Every stake's note must be made before the first order is read.
 */
public final class CustomerStatements {
    private static final int STAKES = 0;
    private static final int FILLS = 1;
    private static final int CORRECTIONS = 2;

    private final long fromMicros;
    private final long toMicros;
    private final ByteWriter out = new ByteWriter(0);

    /** Stakes without their costs. Most customers in a contract share one for each venue. */
    private final List<VenueStake> shapes = new ArrayList<>();

    private final Map<VenueStake, Integer> placeOfShape = new HashMap<>();

    // Of the account that is being read back.
    private final Map<Statement.Place, Line> lines = new TreeMap<>(Statement.Place.ORDER);
    private final Map<String, Integer> correctionsHeard = new HashMap<>();

    /** @param version its stake counts the trades through this one */
    private record Line(StatementLine figures, long version) {}

    public CustomerStatements(long fromMicros, long toMicros) {
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
    }

    public byte[] note(List<VenueStake> stakes, long version) {
        return begin(STAKES)
                .number(version)
                .list(stakes, (to, stake) -> PositionFormat.cost(to.number(shapeOf(stake)), stake.cost(), true))
                .toBytes();
    }

    /** Once for each order. */
    public byte[] noteFills(Order order) {
        return begin(FILLS)
                .text(order.key().contract())
                .list(order.fills(), (to, fill) -> write(to, fill, Booking.of(order.terms(), fill)))
                .toBytes();
    }

    /** For each version of an order that has any. */
    public byte[] noteCorrections(Order order) {
        OrderFormat.write(begin(CORRECTIONS), order);
        return out.toBytes();
    }

    public void read(byte[] note) {
        ByteReader in = new ByteReader(note);
        switch (in.code()) {
            case STAKES -> readStakes(in);
            case FILLS -> readFills(in);
            default -> {
                Order order = OrderFormat.read(in);
                Statement.forNewCorrections(
                        order,
                        correctionsHeard,
                        (trade, posting) -> add(order.key().contract(), SpanEdge.Entry.of(trade, posting)));
            }
        }
    }

    /** As {@link Statement#rows}, of the account whose notes have been read since the last call. */
    public List<List<String>> takeRows() {
        List<List<String>> rows = new ArrayList<>(lines.size());
        for (Line line : lines.values()) {
            if (line.figures.isActive()) {
                rows.add(line.figures.cells(true, fromMicros - 1));
            }
        }
        lines.clear();
        correctionsHeard.clear();
        return rows;
    }

    private ByteWriter begin(int kind) {
        out.truncate(0);
        return out.code(kind);
    }

    private int shapeOf(VenueStake stake) {
        return placeOfShape.computeIfAbsent(stake.costing(Cost.NONE), shape -> {
            shapes.add(shape);
            return shapes.size() - 1;
        });
    }

    private void readStakes(ByteReader in) {
        long version = in.number();
        for (VenueStake stake :
                in.list(from -> shapes.get(from.intNumber()).costing(PositionFormat.cost(from, true)))) {
            lines.put(
                    new Statement.Place(stake.contract(), stake.venue()),
                    new Line(new StatementLine(fromMicros, toMicros, stake), version));
        }
    }

    private static void write(ByteWriter to, Fill fill, Booking trade) {
        to.number(fill.atMicros())
                .number(fill.version())
                .text(trade.venue())
                .signed(trade.size())
                .number(trade.price())
                .signed(trade.feeMicros())
                .optional(
                        fill.heldBefore(),
                        (same, held) -> same.signed(held.size())
                                .signed(held.micros())
                                .number(held.doubtMicros())
                                .number(held.trades()));
    }

    private void readFills(ByteReader in) {
        String contract = in.text();
        in.list(from -> new SpanEdge.Entry(
                        from.number(),
                        from.number(),
                        0,
                        Posting.of(new Booking(from.text(), from.signed(), from.intNumber(), from.signed())),
                        from.optional(held -> new Basis(held.signed(), held.signed(), held.number(), held.number()))))
                .forEach(entry -> add(contract, entry));
    }

    /** A trade with no stake came after the stakes were read, or is of a forgotten contract and so from before the span. */
    private void add(String contract, SpanEdge.Entry entry) {
        Line line =
                lines.get(new Statement.Place(contract, entry.posting().now().venue()));
        if (line != null && entry.version() <= line.version) {
            line.figures.add(entry);
        }
    }
}
