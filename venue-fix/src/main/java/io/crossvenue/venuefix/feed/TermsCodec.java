package io.crossvenue.venuefix.feed;

import static io.crossvenue.venuefix.feed.FeedStream.require;

import io.crossvenue.venuefix.feed.sbe.BatchDecoder.TermsDecoder;
import io.crossvenue.venuefix.feed.sbe.BatchEncoder.TermsEncoder;
import io.crossvenue.venuefix.feed.sbe.RatesDecoder;
import io.crossvenue.venuefix.feed.sbe.RatesEncoder;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.RoundingMode;
import java.util.List;

/** {@link ListedTerms} as an entry of a batch. */
final class TermsCodec {
    private static final List<RoundingMode> ROUNDINGS =
            List.of(RoundingMode.CEILING, RoundingMode.FLOOR, RoundingMode.HALF_UP, RoundingMode.HALF_EVEN);
    private static final ListedTerms.Rates FREE = new ListedTerms.Rates(0, 0, 0);
    private static final ListedTerms.Fee USUAL = new ListedTerms.Fee(FREE, FREE, 0, RoundingMode.CEILING);
    private static final int DOLLAR_MICROS = 1_000_000;
    private static final int TICK_MAX = 5_000;

    private TermsCodec() {}

    static void write(TermsEncoder out, ListedTerms terms) {
        ListedTerms.Fee fee = terms.fee() == null ? USUAL : terms.fee();
        out.tick(terms.tick())
                .minSize(terms.minSize() / Quantities.ONE)
                .roundTo(fee.roundToMicros())
                .rounding((short) ROUNDINGS.indexOf(fee.rounding()));
        write(out.taker(), fee.taker());
        write(out.maker(), fee.maker());
    }

    static ListedTerms read(TermsDecoder in) {
        require(
                in.tick() >= 1
                        && in.tick() <= TICK_MAX
                        && in.minSize() >= 0
                        && in.roundTo() >= 0
                        && in.roundTo() <= DOLLAR_MICROS
                        && in.rounding() < ROUNDINGS.size(),
                "impossible terms");
        return new ListedTerms(
                in.tick(),
                Math.min(in.minSize(), Quantities.MAX / Quantities.ONE) * Quantities.ONE,
                in.roundTo() == 0
                        ? null
                        : new ListedTerms.Fee(
                                read(in.taker()), read(in.maker()), in.roundTo(), ROUNDINGS.get(in.rounding())));
    }

    private static void write(RatesEncoder out, ListedTerms.Rates rates) {
        out.quadratic(rates.quadratic()).notional(rates.notional()).flat(rates.flat());
    }

    private static ListedTerms.Rates read(RatesDecoder in) {
        return new ListedTerms.Rates(rate(in.quadratic()), rate(in.notional()), rate(in.flat()));
    }

    private static int rate(int micros) {
        require(micros >= -DOLLAR_MICROS && micros <= DOLLAR_MICROS, "an impossible fee");
        return micros;
    }
}
