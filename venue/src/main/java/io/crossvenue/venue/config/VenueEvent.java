package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Something that happens to a venue, its feed or its market. It reads straight from a scenario's event, whose timing,
 * choice of venue and order rate are the scenario player's business. Without {@code forSec}, an event lasts.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "do")
@JsonIgnoreProperties({"atSec", "venue", "perSec"})
@JsonSubTypes({
    @JsonSubTypes.Type(name = "rate", value = VenueEvent.Rate.class),
    @JsonSubTypes.Type(name = "jump", value = VenueEvent.Jump.class),
    @JsonSubTypes.Type(name = "faults", value = VenueEvent.SetFaults.class),
    @JsonSubTypes.Type(name = "settings", value = VenueEvent.SetSettings.class),
    @JsonSubTypes.Type(name = "listing", value = VenueEvent.SetListing.class),
    @JsonSubTypes.Type(name = "close", value = VenueEvent.Close.class),
    @JsonSubTypes.Type(name = "resolve", value = VenueEvent.Resolve.class),
    @JsonSubTypes.Type(name = "venueCut", value = VenueEvent.Cut.class),
    @JsonSubTypes.Type(name = "venueStall", value = VenueEvent.Stall.class),
    @JsonSubTypes.Type(name = "venueHalt", value = VenueEvent.Halt.class),
    @JsonSubTypes.Type(name = "resend", value = VenueEvent.Resend.class),
    @JsonSubTypes.Type(name = "feedGap", value = VenueEvent.FeedGap.class),
    @JsonSubTypes.Type(name = "feedFreeze", value = VenueEvent.FeedFreeze.class),
    @JsonSubTypes.Type(name = "phantom", value = VenueEvent.Phantom.class),
    @JsonSubTypes.Type(name = "cancelByHand", value = VenueEvent.CancelByHand.class),
    @JsonSubTypes.Type(name = "start", value = VenueEvent.Start.class),
    @JsonSubTypes.Type(name = "undo", value = VenueEvent.Undo.class)
})
public sealed interface VenueEvent {
    private static void lasting(@Nullable Double forSec) {
        Checks.within("forSec", forSec, 0, 1e7);
    }

    /** An event that is in force until it is undone. */
    sealed interface Lasting extends VenueEvent {
        @Nullable
        Double forSec();
    }

    /** Changes the feed's rate, given for all venues together. */
    record Rate(@Nullable Double updatesPerSec) implements VenueEvent {
        public Rate {
            Checks.within("updatesPerSec", updatesPerSec, 0, 1e8);
        }
    }

    /** Moves the fair price of the busiest contracts. */
    record Jump(
            int contracts,
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal by) implements VenueEvent {
        public Jump {
            Checks.within("contracts", contracts, 1, Integer.MAX_VALUE);
            Checks.decimal("by", by, 4, -1, 1);
        }
    }

    /** Changes fault shares. */
    record SetFaults(Faults set, @Nullable Double forSec) implements Lasting {
        public SetFaults {
            Checks.present("set", set);
            lasting(forSec);
        }
    }

    /** Changes settings. */
    record SetSettings(SettingsChange set, @Nullable Double forSec) implements Lasting {
        public SetSettings {
            Checks.present("set", set);
            lasting(forSec);
        }
    }

    /** Changes a contract's terms for good. */
    record SetListing(String contract, ListingSettings set) implements VenueEvent {
        public SetListing {
            Checks.present("contract", contract);
            Checks.present("set", set);
        }
    }

    /** Closes a contract for good. */
    record Close(String contract) implements VenueEvent {
        public Close {
            Checks.present("contract", contract);
        }
    }

    /** Closes a contract, and pays so much for each YES. A second one corrects the payout. */
    record Resolve(
            String contract,
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal payout) implements VenueEvent {
        public Resolve {
            Checks.present("contract", contract);
            Checks.decimal("payout", payout, 4, 0, 1);
        }
    }

    /** Drops order connections and refuses logons. */
    record Cut(@Nullable Double forSec) implements Lasting {
        public Cut {
            lasting(forSec);
        }
    }

    /** Leaves order messages unread. */
    record Stall(@Nullable Double forSec) implements Lasting {
        public Stall {
            lasting(forSec);
        }
    }

    /**
     * Rejects orders and cancels, and stops all trading.
     *
     * @param exchange on Kalshi's protocol, the only exchange shard that is paused
     */
    record Halt(@Nullable Double forSec, @Nullable Integer exchange) implements Lasting {
        public Halt {
            lasting(forSec);
            Checks.within("exchange", exchange, 0, ExchangeShards.COUNT - 1);
        }

        public Halt(@Nullable Double forSec) {
            this(forSec, null);
        }
    }

    /** Asks each connection for its last 1,000 messages again. */
    record Resend() implements VenueEvent {}

    /** Skips some of the feed's deltas. */
    record FeedGap() implements VenueEvent {}

    /** Silences the feed. */
    record FeedFreeze(@Nullable Double forSec) implements Lasting {
        public FeedFreeze {
            lasting(forSec);
        }
    }

    /**
     * Shows an order on the feed that is in no book, so that nobody can trade with it.
     *
     * @param price absent for a tick better than the best on its side, or for that best if the spread has no room
     * @param size in contracts
     */
    record Phantom(
            String contract,
            String side,

            @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
            BigDecimal price,

            long size,
            @Nullable Double forSec)
            implements Lasting {
        public Phantom {
            Checks.present("contract", contract);
            Checks.require("buy".equals(side) || "sell".equals(side), "side must be buy or sell");
            if (price != null) {
                Checks.decimal("price", price, 4, 0.0001, 0.9999);
            }
            Checks.within("size", size, 1, 1e9);
            lasting(forSec);
        }

        public boolean bid() {
            return side.equals("buy");
        }
    }

    /**
     * Cancels the desk's oldest resting child, as one of its people might on the venue's own site.
     *
     * @param contract absent for any
     */
    record CancelByHand(@Nullable String contract) implements VenueEvent {}

    /** Says when fair prices begin to move, since the epoch, to a venue that was configured to wait for it. */
    record Start(long startMicros) implements VenueEvent {
        public Start {
            Checks.within("startMicros", startMicros, 1e15, 1e17);
        }
    }

    /** Ends every event still in force. Jumps, closes, payouts, balances and listings' terms stay. */
    record Undo() implements VenueEvent {}
}
