package io.crossvenue.venue.account;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The desk's balance at a prefunded venue, in millionths of a dollar. To sell YES that is not held is to buy NO: it
 * costs 1 − p, and buying the YES back returns that dollar. Positions are kept even while there is no balance.
 */
public final class Account {
    /** A price in ten-thousandths, times a size in hundredths, is millionths. */
    private static final int DOLLAR = 10_000;

    private final Map<Integer, Stake> stakes = new HashMap<>();
    private final Map<VenueChild, Hold> holds = new HashMap<>();
    private boolean funded;
    private long balanceMicros;
    private long heldMicros;

    /** What a resting child would cost if all that is left of it traded and opened a position. */
    private record Hold(long size, long costMicros) {
        static final Hold NONE = new Hold(0, 0);

        Hold plus(int sign, Hold other) {
            return new Hold(size + sign * other.size, costMicros + sign * other.costMicros);
        }

        /** Each contract that closes a position returns a dollar. */
        long needs(long closable) {
            return Math.max(0, costMicros - DOLLAR * Math.min(size, Math.max(0, closable)));
        }
    }

    /** One contract's position and resting children. */
    private static final class Stake {
        long netYes;
        Hold bids = Hold.NONE;
        Hold offers = Hold.NONE;

        @Nullable
        Integer payout;

        long heldMicros() {
            return bids.needs(-netYes) + offers.needs(netYes);
        }

        /** Its part of the balance, beside the prices and fees. */
        long valueMicros() {
            return payout == null ? DOLLAR * Math.min(0, netYes) : payout * netYes;
        }
    }

    /** Null at a venue that takes any order. What resting children hold is still in it. */
    public @Nullable BigDecimal cash() {
        return funded ? BigDecimal.valueOf(balanceMicros, 6) : null;
    }

    /** The cash, and how much of it resting children leave free. */
    public record Balance(long cashMicros, long freeMicros) {}

    /** Null at a venue that takes any order. */
    public @Nullable Balance balance() {
        return funded ? new Balance(balanceMicros, balanceMicros - heldMicros) : null;
    }

    public void setCash(BigDecimal dollars) {
        funded = true;
        balanceMicros = dollars.movePointRight(6).longValueExact();
    }

    public long netYes(int contract) {
        return stake(contract).netYes;
    }

    /** Whether the balance covers all of a new child at its limit, beside those that rest. Closing is always allowed. */
    public boolean covers(VenueChild child, long feeMicros) {
        if (!funded) {
            return true;
        }
        long before = heldMicros;
        hold(child, feeMicros);
        boolean covered = heldMicros <= Math.max(before, balanceMicros);
        release(child);
        return covered;
    }

    /** Sets aside the cost of what is left of the child, in place of what it held before. */
    public void hold(VenueChild child, long feeMicros) {
        release(child);
        int price = child.order().buy()
                ? child.order().price()
                : DOLLAR - child.order().price();
        long left = child.history().left();
        Hold hold = new Hold(left, price * left + Math.max(0, feeMicros));
        holds.put(child, hold);
        addHold(child, 1, hold);
    }

    public void release(VenueChild child) {
        Hold hold = holds.remove(child);
        if (hold != null) {
            addHold(child, -1, hold);
        }
    }

    public void book(int contract, boolean buy, VenueFill fill) {
        trade(contract, buy ? fill.size() : -fill.size(), fill.price(), fill.feeMicros());
    }

    /** Takes a fill back, with its fee. */
    public void unbook(int contract, boolean buy, VenueFill fill) {
        trade(contract, buy ? -fill.size() : fill.size(), fill.price(), -fill.feeMicros());
    }

    /** Pays out, and returns what that adds to the balance. A second payout corrects the first. */
    public long resolve(int contract, int payout) {
        long before = balanceMicros;
        Stake stake = stake(contract);
        change(stake, () -> stake.payout = payout);
        return balanceMicros - before;
    }

    private void trade(int contract, long yes, int price, long feeMicros) {
        Stake stake = stake(contract);
        balanceMicros -= price * yes + feeMicros;
        change(stake, () -> stake.netYes += yes);
    }

    private void addHold(VenueChild child, int sign, Hold hold) {
        Stake stake = stake(child.contract());
        change(stake, () -> {
            if (child.order().buy()) {
                stake.bids = stake.bids.plus(sign, hold);
            } else {
                stake.offers = stake.offers.plus(sign, hold);
            }
        });
    }

    private void change(Stake stake, Runnable change) {
        balanceMicros -= stake.valueMicros();
        heldMicros -= stake.heldMicros();
        change.run();
        balanceMicros += stake.valueMicros();
        heldMicros += stake.heldMicros();
    }

    private Stake stake(int contract) {
        return stakes.computeIfAbsent(contract, unused -> new Stake());
    }
}
