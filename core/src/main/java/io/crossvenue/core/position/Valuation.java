package io.crossvenue.core.position;

import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.money.Sizes;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A position as users see it, after payouts and at a mark, or the sum of several.
 *
 * @param name of its contract, or of what the positions have in common
 * @param carried see {@link TraderPosition}. It is still shown once it has been paid out, since its cost is still unknown.
 * @param basisMicros the size times its average cost
 * @param markMicros {@link #NO_MARK} if there is none, or if the positions are in different contracts
 * @param exposureMicros what would be lost from here if every contract went the wrong way
 * @param positions how many have been added up
 * @param uncosted how many of them have carried size or an unknown cost. The profits leave them out.
 * @param unmarked how many hold something and have no mark. The unrealized profit leaves them out.
 * @param valued how many have both a cost and a mark
 * @param carrying how many have carried size
 */
public record Valuation(
        String name,
        long size,
        Map<String, Long> byVenue,
        long carried,
        long cashMicros,
        long feesMicros,
        long basisMicros,
        long realizedMicros,
        long markMicros,
        long unrealizedMicros,
        long exposureMicros,
        long openBuy,
        long openSell,
        int positions,
        int uncosted,
        int unmarked,
        int valued,
        int carrying) {
    public static final long NO_MARK = -1;

    public static Valuation of(String contract, TraderPosition position, Resolution results, long markMicros) {
        ValuationSum sum = new ValuationSum();
        sum.add(position, results, markMicros);
        return sum.figures(contract);
    }

    /** Names some size that is still held, in all or on one venue. Empty if there is none. */
    Optional<String> unpaid() {
        return size != 0
                ? Optional.of(Sizes.text(size))
                : byVenue.entrySet().stream()
                        .filter(each -> each.getValue() != 0)
                        .map(each -> Sizes.text(each.getValue()) + " on " + each.getKey())
                        .findFirst();
    }

    /** What a contract cost before fees. Empty if nothing is held, or if some has no known cost. */
    public OptionalLong averageMicros() {
        return size == 0 || uncosted > 0
                ? OptionalLong.empty()
                : OptionalLong.of(Sizes.eachMicros(Long.signum(size) * basisMicros, Math.abs(size)));
    }
}
