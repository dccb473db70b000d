package io.crossvenue.core.desk;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.OrderOptions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Someone with a key.
 *
 * @param keyHashes SHA-256 of each valid key, in hex; with none, nobody can act as this trader
 * @param payForSpeed the price that applies to each of this trader's orders that gives none of its own
 * @param loss null until it has broken a limit on its daily loss
 */
public record Trader(
        String name,
        Role role,
        List<String> keyHashes,
        Limits limits,
        int payForSpeed,
        @Nullable LossCount loss) {
    public Trader(String name, Role role, List<String> keyHashes, Limits limits, int payForSpeed) {
        this(name, role, keyHashes, limits, payForSpeed, null);
    }

    public Trader(String name, Role role, List<String> keyHashes, Limits limits) {
        this(name, role, keyHashes, limits, 0);
    }

    /** Throws a {@link io.crossvenue.core.Refusal} unless it is valid as input. Stored data is never checked. */
    public Trader checked() {
        Names.check("trader", name);
        limits.checked();
        OrderOptions.checkPayForSpeed(payForSpeed);
        return this;
    }

    /** Whether this trader may see every order and change the desk. */
    public boolean operator() {
        return role == Role.OPERATOR;
    }

    public boolean broker() {
        return role == Role.BROKER;
    }

    /** Whether this trader may read every order and the whole desk. */
    public boolean seesAll() {
        return role == Role.OPERATOR || role == Role.AUDITOR;
    }

    public LossCount lossCount() {
        return loss == null ? LossCount.FIRST : loss;
    }

    /** When it broke its limit on daily loss; 0 unless that breach is in force. */
    public long breachedAtMicros() {
        return loss == null ? 0 : loss.breachedAtMicros();
    }

    /** Whether a breach that was found by this count is news. */
    public boolean canBreach(LossCount count) {
        return loss == null || (loss.breachedAtMicros() == 0 && loss.liftedAtMicros() <= count.liftedAtMicros());
    }

    Trader withLoss(@Nullable LossCount count) {
        return new Trader(name, role, keyHashes, limits, payForSpeed, count);
    }

    /** For an alert or a refusal, while a breach is in force. */
    public String describeBreach() {
        return name + " has lost "
                + Dollars.moneyText(Objects.requireNonNull(loss).breachMicros())
                + " in a day, and is past its limit on daily loss. It may only close, with reduceOnly, until an operator runs 'admin unkill trader "
                + name + "'";
    }

    public Trader with(Role other) {
        return new Trader(name, other, keyHashes, limits, payForSpeed, loss);
    }

    public Trader with(Limits other) {
        return new Trader(name, role, keyHashes, other, payForSpeed, loss);
    }

    public Trader withKeyHashes(List<String> other) {
        return new Trader(name, role, other, limits, payForSpeed, loss);
    }

    public Trader withPayForSpeed(int price) {
        return new Trader(name, role, keyHashes, limits, price, loss);
    }
}
