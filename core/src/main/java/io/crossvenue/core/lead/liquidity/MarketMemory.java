package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.LastMarket;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Logs each contract's {@link LastMarket} within a second of its first quote, and then every ten seconds if it has moved. */
public final class MarketMemory {
    private static final long PASS_EVERY_NS = 1_000 * Time.MILLIS;
    private static final int PASSES_PER_REFRESH = 10;
    private static final int CONTRACTS_PER_STEP = 50;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private long passes;

    public MarketMemory(Proposals proposals, Liquidity liquidity, Time time) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
    }

    /** Null if there is none, or if all the listings that it came from have been replaced or removed. */
    public static @Nullable LastMarket logged(Ledger ledger, Liquidity liquidity, String contract) {
        LastMarket last = ledger.lastMarket(contract);
        return last != null
                        && liquidity.books(contract).stream()
                                .anyMatch(book -> last.shownBy().contains(LastMarket.mark(book.listing())))
                ? last
                : null;
    }

    public void start() {
        time.after(PASS_EVERY_NS, () -> {
            boolean refresh = ++passes % PASSES_PER_REFRESH == 0;
            Iterator<Contract> contracts = proposals.ledger().desk().contracts().iterator();
            time.inSlices(() -> step(contracts, refresh));
        });
    }

    private boolean step(Iterator<Contract> contracts, boolean refresh) {
        List<LastMarket> moved = new ArrayList<>();
        for (int taken = 0; taken < CONTRACTS_PER_STEP && contracts.hasNext(); taken++) {
            String contract = contracts.next().name();
            LastMarket logged = logged(proposals.ledger(), liquidity, contract);
            if (!liquidity.books(contract).isEmpty() && (refresh || logged == null)) {
                OptionalInt toBuy = new MarketPrice(liquidity, contract, Outcome.YES, Side.BUY).seen();
                OptionalInt toSell = new MarketPrice(liquidity, contract, Outcome.YES, Side.SELL).seen();
                LastMarket now = new LastMarket(contract, toBuy.orElse(0), toSell.orElse(0), quoted(contract));
                if (toBuy.isPresent() && toSell.isPresent() && !now.equals(logged)) {
                    moved.add(now);
                }
            }
        }
        if (!moved.isEmpty()) {
            proposals.propose(new ShardCommand.RememberMarkets(moved));
        }
        if (!contracts.hasNext()) {
            start();
        }
        return contracts.hasNext();
    }

    private List<Long> quoted(String contract) {
        return liquidity.books(contract).stream()
                .filter(book -> Stream.of(Side.values())
                        .anyMatch(side -> book.bestPrice(side) != 0 || book.lastPrice(side) != 0))
                .map(book -> LastMarket.mark(book.listing()))
                .toList();
    }
}
