package io.crossvenue.core.position;

/**
 * What a trader made in the contracts that have retired. It is stored.
 *
 * @param realizedMicros the cash, without that of the {@code uncosted} positions
 * @param uncosted how many positions retired with no known cost or payout
 */
public record RetiredTotal(long cashMicros, long feesMicros, long realizedMicros, long uncosted) {
    public static final RetiredTotal NONE = new RetiredTotal(0, 0, 0, 0);

    static RetiredTotal of(Valuation last) {
        boolean known = last.uncosted() == 0 && last.byVenue().values().stream().allMatch(size -> size == 0);
        return new RetiredTotal(last.cashMicros(), last.feesMicros(), known ? last.cashMicros() : 0, known ? 0 : 1);
    }

    RetiredTotal negated() {
        return new RetiredTotal(-cashMicros, -feesMicros, -realizedMicros, -uncosted);
    }

    public RetiredTotal plus(RetiredTotal other) {
        return new RetiredTotal(
                cashMicros + other.cashMicros,
                feesMicros + other.feesMicros,
                realizedMicros + other.realizedMicros,
                uncosted + other.uncosted);
    }
}
