package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;

/** The other firms' behaviour. Rates are for all venues and contracts together. With no updates the market is still. */
public record MarketSettings(
        double updatesPerSec,
        double skew,
        double movesPerSec,
        double rivalTakesPerSec,
        double listedShare,
        @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal spread,
        @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal venueGap,
        double topSize,
        int levels,
        double refillMs) {
    /** Empty books that only the control API and children change. */
    public static final MarketSettings STILL =
            new MarketSettings(0, 1, 0, 0, 1, new BigDecimal("0.03"), new BigDecimal("0.01"), 685, 15, 250);

    public MarketSettings {
        Checks.within("updatesPerSec", updatesPerSec, 0, 1e8);
        Checks.within("skew", skew, 0, 10);
        Checks.within("movesPerSec", movesPerSec, 0, 1e6);
        Checks.within("rivalTakesPerSec", rivalTakesPerSec, 0, 1e7);
        Checks.within("listedShare", listedShare, 0, 1);
        Checks.decimal("spread", spread, 4, 0, 0.9);
        Checks.decimal("venueGap", venueGap, 4, 0, 0.5);
        Checks.within("topSize", topSize, 1, 1e7);
        Checks.within("levels", levels, 1, 100);
        Checks.millis("refillMs", refillMs);
    }

    public boolean still() {
        return updatesPerSec == 0;
    }
}
