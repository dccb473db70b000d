package io.crossvenue.core.position;

import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Side;
import java.util.List;

/**
 * All traders' positions in one contract, added up.
 *
 * @param traders those who have traded it
 */
public record DeskHolding(long size, long openBuy, long openSell, List<String> traders) {
    static final DeskHolding NONE = new DeskHolding(0, 0, 0, List.of());

    public long open(Side side) {
        return side == Side.BUY ? openBuy : openSell;
    }

    DeskHolding after(String trader, TraderPosition was, TraderPosition now) {
        return new DeskHolding(
                size + now.size() - was.size(),
                openBuy + now.openBuy() - was.openBuy(),
                openSell + now.openSell() - was.openSell(),
                now.hasTraded() && !was.hasTraded() ? GrowingList.plus(traders, trader) : traders);
    }

    DeskHolding onlyOpenOrders() {
        return new DeskHolding(0, openBuy, openSell, List.of());
    }

    boolean isEmpty() {
        return traders.isEmpty() && openBuy == 0 && openSell == 0;
    }
}
