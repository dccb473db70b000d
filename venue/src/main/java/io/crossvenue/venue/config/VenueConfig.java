package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Tls;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that one venue needs. Venues of one market share the seed, the start, the contracts and the market settings.
 *
 * @param name also its FIX CompID
 * @param startMicros when fair prices began to move, since the epoch; 0 for when this venue starts, and
 *     {@code Long.MAX_VALUE} to wait for a {@link VenueEvent.Start}
 * @param contracts how many there are, named C0 (the busiest) onward, unless {@code contractNames} lists them
 * @param venueIndex this venue's place among the {@code venueCount}, from 0
 * @param faults the scenario's, which those of {@code venue} override
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record VenueConfig(
        String name,
        long seed,
        long startMicros,

        @JsonSerialize(using = ToStringSerializer.class) @JsonDeserialize(converter = ToAddress.class)
        Address fix,

        @JsonSerialize(using = ToStringSerializer.class) @JsonDeserialize(converter = ToAddress.class)
        Address feed,

        @JsonSerialize(using = ToStringSerializer.class) @JsonDeserialize(converter = ToAddress.class)
        Address control,

        @Nullable Tls tls,
        @JsonSerialize(using = ToStringSerializer.class) Path record,
        int contracts,
        @Nullable List<String> contractNames,
        int venueCount,
        int venueIndex,
        MarketSettings market,
        VenueSettings venue,
        Faults faults) {
    public VenueConfig {
        Checks.present("name", name);
        Checks.require(name.matches("[\\w.-]{1,32}"), "name must be 1 to 32 letters, digits, '.', '_' or '-'");
        Checks.present("fix", fix);
        Checks.present("feed", feed);
        Checks.present("record", record);
        Checks.present("venue", venue);
        control = Objects.requireNonNullElse(control, new Address("127.0.0.1", 0));
        market = Objects.requireNonNullElse(market, MarketSettings.STILL);
        faults = Objects.requireNonNullElse(faults, Faults.NONE);
        venueCount = venueCount == 0 ? 1 : venueCount;
        if (contractNames != null) {
            contracts = contractNames.size();
            Checks.require(
                    contractNames.stream().allMatch(symbol -> symbol != null && symbol.matches("[ -~]{1,254}")),
                    "each of contractNames must be 1 to 254 printable ASCII characters");
            Checks.require(new HashSet<>(contractNames).size() == contracts, "contractNames has a name twice");
        }
        Checks.within("contracts", contracts, 1, 1_000_000);
        Checks.within("venueCount", venueCount, 1, 64);
        Checks.within("venueIndex", venueIndex, 0, venueCount - 1);
    }

    public String contractName(int contract) {
        return contractNames == null ? "C" + contract : contractNames.get(contract);
    }

    static final class ToAddress extends StdConverter<String, Address> {
        @Override
        public Address convert(String text) {
            return Address.parse(text);
        }
    }
}
