package io.crossvenue.api.http;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.Settlement;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Settlements as CSV, a shard at a time. Its cursor has two numbers for each shard, which make a {@link SettlementMark}. */
final class SettlementRows implements ExportRows {
    private static final int NAMES_AT_ONCE = 1_000;

    private final Front front;
    private final String trader;
    private final String account;

    /** How far each shard has been read. */
    private final List<SettlementMark> places;

    /** Where each shard's rows ended when the export began. */
    private final List<SettlementMark> ends;

    /** For each shard, see {@link Settlements.Part}. */
    private final List<Long> freedAtStart;

    private final boolean namesCovered;
    private Iterator<String> covered = Collections.emptyIterator();
    private int shard;
    private List<Settlement> unsent = List.of();

    private SettlementRows(
            Front front,
            String trader,
            String account,
            List<Settlements.Run> starts,
            boolean fromStart,
            boolean namesCovered) {
        this.namesCovered = namesCovered;
        freedAtStart = starts.stream()
                .map(start -> fromStart ? start.freed() : Settlements.BY_CURSOR)
                .toList();
        this.front = front;
        this.trader = trader;
        this.account = account;
        places = new ArrayList<>(starts.stream().map(Settlements.Run::through).toList());
        ends = starts.stream().map(Settlements.Run::end).toList();
    }

    /**
     * It fails here if the cursor is of no use, or a shard is out of reach, while the answer can still say why.
     *
     * An empty name stands for any.
     *
     * @param namesCovered whether a read from the start ends with an empty row for each contract whose rows it has in full
     */
    static CompletableFuture<SettlementRows> open(
            Front front, String trader, String account, Cursor after, boolean namesCovered) {
        List<Long> numbers = after.positions();
        Refusal.require(
                !namesCovered || numbers.isEmpty(), "covered is for a read from the start, so give no cursor in after");
        Refusal.require(numbers.size() % 2 == 0, "after is not a cursor of settlements");
        return front.settlementsAt(IntStream.range(0, numbers.size() / 2)
                        .mapToObj(shard -> new SettlementMark(numbers.get(2 * shard), numbers.get(2 * shard + 1)))
                        .toList())
                .thenApply(
                        starts -> new SettlementRows(front, trader, account, starts, numbers.isEmpty(), namesCovered));
    }

    /** Where the next export takes up. */
    Cursor end() {
        return new Cursor(ends.stream()
                .flatMap(end -> Stream.of(end.number(), end.hash()))
                .toList());
    }

    /** Fetches the rows that {@link #add} then gives. One that failed may be asked for again. */
    CompletableFuture<Front.Page> page() {
        while (shard < ends.size()
                && places.get(shard).number() >= ends.get(shard).number()) {
            shard++;
        }
        if (shard == ends.size()) {
            CompletableFuture<?> last = namesCovered
                    ? front.confirmDesk().thenAccept(this::cover)
                    : CompletableFuture.completedFuture(null);
            return last.thenApply(unused -> new Front.Page(List.of(), null));
        }
        return front.settlements(
                        shard,
                        trader,
                        account,
                        places.get(shard),
                        ends.get(shard).number(),
                        freedAtStart.get(shard))
                .thenApply(run -> {
                    if (run.through().equals(places.get(shard))) {
                        throw new Refusal(
                                Refusal.Kind.CONFLICT, "shard " + shard + " has been restored during the export");
                    }
                    unsent = run.rows();
                    places.set(shard, run.through());
                    return new Front.Page(List.of(), Cursor.START);
                });
    }

    /** No shard had freed a name that the desk still has once all of them have been read. */
    private void cover(Desk desk) {
        covered = Stream.concat(
                        desk.contracts().stream().map(Contract::name),
                        desk.ends().retired().stream().map(Retired::contract))
                .iterator();
    }

    @Override
    public String takeHeld() {
        StringBuilder rows = new StringBuilder();
        for (int taken = 0; taken < NAMES_AT_ONCE && covered.hasNext(); taken++) {
            rows.append(",,,").append(covered.next()).append(",,0,0.00,0.00\r\n");
        }
        return rows.toString();
    }

    @Override
    public String fileName() {
        return "settlements.csv";
    }

    @Override
    public String header() {
        return "id,trader,account,contract,venue,size,payout,cash\r\n";
    }

    /** An id has a letter in it, so that a spreadsheet keeps it as text. */
    @Override
    public String add(List<Order> none) {
        StringBuilder rows = new StringBuilder();
        for (Settlement row : unsent) {
            rows.append(String.join(
                            ",",
                            "s" + shard + "-" + row.number(),
                            Holders.trader(row.holder()),
                            FillRows.cell(Holders.account(row.holder())),
                            row.contract(),
                            row.venue(),
                            Sizes.text(row.size()),
                            Dollars.priceText(row.payout()),
                            Dollars.moneyText(row.cashMicros())))
                    .append("\r\n");
        }
        unsent = List.of();
        return rows.toString();
    }
}
