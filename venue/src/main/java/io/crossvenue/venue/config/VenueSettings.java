package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a scenario's {@code venues}. By default a venue is ordered, instant and free, with a tick of a cent.
 *
 * @param messagesPerSec absent for no limit
 * @param queriesPerSec absent for no limit of their own
 * @param faults overrides the scenario's
 * @param listings by symbol, for those whose terms are not the venue's own
 * @param feedEveryMs the least time between two batches of changes on the feed
 * @param reportLagMs how long reports are held before they leave, so that the feed can show a trade first
 * @param sizeStep 1 or 0.01, in contracts
 * @param cash the desk's opening balance; absent for a venue that takes any order
 * @param sessions the most order sessions at once, and the most feeds; absent for no limit
 * @param password what a logon must give; absent for none
 * @param expiry what it makes of an order's own expiry
 * @param reduces whether an order can be made smaller and keep its place
 * @param protocol what it speaks. Kalshi's brings that venue's rules with it, in place of the settings that would break them.
 * @param publicKey the PEM of the key that signs requests in Kalshi's protocol; absent for the one that follows from the seed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record VenueSettings(
        Finality finality,
        @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal tick,
        Fee fee,
        Latency latencyMs,
        double feedLagMs,
        double statusLagMs,
        @Nullable Double messagesPerSec,
        @Nullable Double queriesPerSec,
        SecondLogon secondLogon,
        boolean cancelOnDisconnect,
        double clockOffsetMs,
        Faults faults,
        SelfTrade selfTrade,
        SelfTradeScope selfTradeScope,
        Map<String, ListingSettings> listings,
        double feedEveryMs,
        Expiry expiry,
        boolean reduces,
        double reportLagMs,
        @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal sizeStep,

        @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
        BigDecimal cash,

        @Nullable Integer sessions,
        @Nullable String password,
        Protocol protocol,
        @Nullable String publicKey) {
    public VenueSettings {
        finality = Objects.requireNonNullElse(finality, Finality.ORDERED);
        tick = Objects.requireNonNullElse(tick, new BigDecimal("0.01"));
        fee = Objects.requireNonNullElse(fee, Fee.FREE);
        latencyMs = Objects.requireNonNullElse(latencyMs, Latency.NONE);
        secondLogon = Objects.requireNonNullElse(secondLogon, SecondLogon.REPLACES);
        faults = Objects.requireNonNullElse(faults, Faults.NONE);
        selfTrade = Objects.requireNonNullElse(selfTrade, SelfTrade.CANCEL_NEW);
        selfTradeScope = Objects.requireNonNullElse(selfTradeScope, SelfTradeScope.DESK);
        listings = Objects.requireNonNullElse(listings, Map.of());
        expiry = Objects.requireNonNullElse(expiry, Expiry.NONE);
        sizeStep = Objects.requireNonNullElse(sizeStep, BigDecimal.ONE);
        Checks.require(
                sizeStep.compareTo(BigDecimal.ONE) == 0 || sizeStep.compareTo(new BigDecimal("0.01")) == 0,
                "sizeStep must be 1 or 0.01, not " + sizeStep);
        protocol = Objects.requireNonNullElse(protocol, Protocol.FIX);
        if (protocol == Protocol.KALSHI) {
            finality = Finality.NONE;
            sizeStep = new BigDecimal("0.01");
            fee = new Fee(fee.taker(), fee.maker(), new BigDecimal("0.0001"), Fee.Rounding.CASH);
            selfTrade = SelfTrade.CANCEL_NEW;
            selfTradeScope = SelfTradeScope.DESK;
            expiry = Expiry.SECONDS;
            reduces = false;
            cancelOnDisconnect = false;
        }
        Checks.cash(cash);
        Checks.password(password);
        Checks.within("sessions", sessions, 1, 1000);
        Checks.decimal("tick", tick, 4, 0.0001, 0.25);
        Checks.millis("feedLagMs", feedLagMs);
        Checks.within("feedEveryMs", feedEveryMs, 0, 100);
        Checks.millis("statusLagMs", statusLagMs);
        Checks.millis("reportLagMs", reportLagMs);
        Checks.within("messagesPerSec", messagesPerSec, 0, 1e9);
        Checks.within("queriesPerSec", queriesPerSec, 0, 1e9);
        Checks.within("clockOffsetMs", clockOffsetMs, -1e9, 1e9);
    }

    public VenueSettings(
            Finality finality,
            BigDecimal tick,
            Fee fee,
            Latency latencyMs,
            double feedLagMs,
            double statusLagMs,
            @Nullable Double messagesPerSec,
            @Nullable Double queriesPerSec,
            SecondLogon secondLogon,
            boolean cancelOnDisconnect,
            double clockOffsetMs,
            Faults faults) {
        this(
                finality,
                tick,
                fee,
                latencyMs,
                feedLagMs,
                statusLagMs,
                messagesPerSec,
                queriesPerSec,
                secondLogon,
                cancelOnDisconnect,
                clockOffsetMs,
                faults,
                SelfTrade.CANCEL_NEW,
                SelfTradeScope.DESK,
                Map.of(),
                0,
                Expiry.NONE,
                false,
                0,
                BigDecimal.ONE,
                null,
                null,
                null,
                Protocol.FIX,
                null);
    }

    /** The size step, in hundredths of a contract. */
    public long step() {
        return Quantities.of(sizeStep);
    }

    /** These settings, with the keys that the change gives replaced. The opening balance stays. */
    public VenueSettings with(SettingsChange change) {
        return new VenueSettings(
                finality,
                tick,
                Objects.requireNonNullElse(change.fee(), fee),
                Objects.requireNonNullElse(change.latencyMs(), latencyMs),
                Objects.requireNonNullElse(change.feedLagMs(), feedLagMs),
                Objects.requireNonNullElse(change.statusLagMs(), statusLagMs),
                change.messagesPerSec() == null ? messagesPerSec : change.messagesPerSec(),
                queriesPerSec,
                secondLogon,
                cancelOnDisconnect,
                clockOffsetMs,
                faults,
                selfTrade,
                selfTradeScope,
                listings,
                feedEveryMs,
                expiry,
                reduces,
                Objects.requireNonNullElse(change.reportLagMs(), reportLagMs),
                sizeStep,
                cash,
                change.sessions() == null ? sessions : change.sessions(),
                change.password() == null ? password : change.password(),
                protocol,
                publicKey);
    }

    /** What the venue speaks to the desk. */
    public enum Protocol {
        @JsonProperty("fix")
        FIX,
        @JsonProperty("kalshi")
        KALSHI
    }

    /** When the venue's "not found" is final. */
    public enum Finality {
        @JsonProperty("ordered")
        ORDERED,
        @JsonProperty("deadline")
        DEADLINE,
        @JsonProperty("none")
        NONE
    }

    /** The expiries that a venue takes. It rejects any other as invalid. */
    public enum Expiry {
        @JsonProperty("none")
        NONE(0),
        /** An order that arrives after its expiry is rejected. */
        @JsonProperty("exact")
        EXACT(1),
        /** Whole seconds. An order that arrives after its expiry runs as an immediate one. */
        @JsonProperty("seconds")
        SECONDS(1_000_000);

        private final long stepMicros;

        Expiry(long stepMicros) {
            this.stepMicros = stepMicros;
        }

        public long stepMicros() {
            return stepMicros;
        }

        public boolean takes(long expireMicros) {
            return expireMicros == 0 || (stepMicros != 0 && expireMicros % stepMicros == 0);
        }
    }

    /** What an ordered venue does with a logon for a session that is already connected. */
    public enum SecondLogon {
        @JsonProperty("replaces")
        REPLACES,
        @JsonProperty("refused")
        REFUSED
    }

    /** Which of the desk's orders are kept from trading with each other. */
    public enum SelfTradeScope {
        @JsonProperty("desk")
        DESK,
        /** All but two that name different accounts. */
        @JsonProperty("account")
        ACCOUNT
    }

    /** Which of the desk's orders is cancelled when one reaches another. */
    public enum SelfTrade {
        @JsonProperty("cancel-new")
        CANCEL_NEW,
        @JsonProperty("cancel-resting")
        CANCEL_RESTING
    }
}
