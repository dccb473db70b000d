package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.FeedSession;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One market's book. Kalshi sends changes and the router wants totals. The router sees it only while the market trades, and once its fee has been read or is in doubt. */
final class MarketBook {
    final String ticker;
    final MarketNews news = new MarketNews();
    boolean subscribed;

    private final FeedSession.Listener router;
    private final Map<Integer, Long> bids = new HashMap<>();
    private final Map<Integer, Long> asks = new HashMap<>();
    private int key;
    private boolean described;
    private @Nullable KalshiMarket market;
    private boolean hasSnapshot;

    /** Its last snapshot, or a change since, could not be read, so it counts as paused. */
    private boolean malformed;

    private boolean feeRead;

    /** Its fee may have changed unseen, so the router sees its prices and sends it no child. */
    private boolean feeInDoubt;

    private @Nullable FeeSchedule fee;

    private record Level(boolean bid, int price, long size) {}

    MarketBook(String ticker, FeedSession.Listener router) {
        this.ticker = ticker;
        this.router = router;
    }

    /** The router hears everything afresh under this key, once the market has been read again. */
    void rekey(int newKey) {
        key = newKey;
        described = false;
    }

    boolean described() {
        return described;
    }

    int exchange() {
        return market == null ? 0 : market.exchangeOrFirst();
    }

    /** The market is null if the venue has none of that name. */
    void describe(@Nullable KalshiMarket latest) {
        if (!described || !Objects.equals(market, latest)) {
            described = true;
            market = latest;
            show();
        }
    }

    /** The fee is null if the venue has been asked, and gives no rates. */
    void charge(@Nullable FeeSchedule latest) {
        if (!feeRead) {
            feeRead = true;
            feeInDoubt = false;
            fee = latest;
            if (shown()) {
                show();
            }
        } else if (!Objects.equals(fee, latest)) {
            fee = latest;
            if (market != null && shown()) {
                router.terms(key, new ListingTerms(market.tick(), 0, fee), market.grid());
            }
        }
    }

    /** It lasts until the next {@link #charge}. */
    void doubtFee() {
        if (!feeInDoubt) {
            feeInDoubt = true;
            feeRead = false;
            if (shown()) {
                show();
            }
        }
    }

    void snapshot(JsonNode body) {
        malformed = Malformed.or(true, ticker, () -> {
            read(body.path("yes_dollars_fp"), bids);
            read(body.path("no_dollars_fp"), asks);
            return false;
        });
        hasSnapshot = !malformed;
        if (shown() || (described && malformed)) {
            show();
        }
    }

    /** Returns false if the change has spoiled the book, which then needs a new snapshot. */
    boolean change(JsonNode body) {
        if (malformed) {
            return true;
        }
        Level level = Malformed.or(Optional.<Level>empty(), ticker, () -> Optional.of(apply(body)))
                .orElse(null);
        malformed = level == null;
        if (level == null) {
            hasSnapshot = false;
            if (described) {
                show();
            }
        } else if (shown()) {
            router.level(key, level.bid, level.price, level.size);
        }
        return !malformed;
    }

    private Level apply(JsonNode change) {
        String outcome = KalshiJson.text(change, "side");
        Map<Integer, Long> side = switch (outcome) {
            case "yes" -> bids;
            case "no" -> asks;
            default -> throw new IllegalArgumentException(outcome + " is not a side");
        };
        int price = KalshiJson.price(change, "price_dollars");
        long size = side.merge(price, KalshiJson.size(change, "delta_fp"), Long::sum);
        side.remove(price, 0L);
        if (size < 0) {
            throw new IllegalArgumentException("a level went below zero");
        }
        return new Level(outcome.equals("yes"), price, size);
    }

    private boolean shown() {
        return described
                && hasSnapshot
                && (feeRead || feeInDoubt)
                && market != null
                && market.state() == FeedSession.SymbolState.OPEN;
    }

    private void show() {
        if (market == null) {
            router.reset(key, FeedSession.SymbolState.UNLISTED);
        } else if (market.state() != FeedSession.SymbolState.OPEN) {
            router.reset(key, market.state());
            if (market.payout() != null) {
                router.resolved(key, market.payout());
            }
        } else if (malformed) {
            router.reset(key, FeedSession.SymbolState.PAUSED);
        } else if (shown()) {
            router.reset(key, feeInDoubt ? FeedSession.SymbolState.FEE_UNKNOWN : FeedSession.SymbolState.OPEN);
            bids.forEach((price, size) -> router.level(key, true, price, size));
            asks.forEach((price, size) -> router.level(key, false, price, size));
            if (feeRead) {
                router.terms(key, new ListingTerms(market.tick(), 0, fee), market.grid());
            }
        }
    }

    private static void read(JsonNode levels, Map<Integer, Long> side) {
        side.clear();
        levels.forEach(level -> side.put(
                KalshiJson.price(level.path(0).asText()),
                KalshiJson.scaled(level.path(1).asText(), 2)));
    }
}
