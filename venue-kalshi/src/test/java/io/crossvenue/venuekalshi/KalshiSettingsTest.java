package io.crossvenue.venuekalshi;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KalshiSettingsTest {
    @Test
    void aMistakeInTheSettingsIsNamed(@TempDir Path folder) throws IOException {
        String notAKey = Files.writeString(folder.resolve("key.pem"), "hello").toString();

        assertThatThrownBy(() -> check(Map.of("keyFile", notAKey))).hasMessageContaining("keyId");
        assertThatThrownBy(() -> check(Map.of("keyId", "k", "keyFile", "key.pem")))
                .hasMessageContaining("absolute path");
        assertThatThrownBy(() -> check(Map.of("keyId", "k", "keyFile", notAKey)))
                .hasMessageContaining("no unencrypted key");
        assertThatThrownBy(() -> check(Map.of("read", "127.0.0.1:1"))).hasMessageContaining("unknown key 'read'");
    }

    @Test
    void termsThatUnderstateKalshisRoundingAreRefused() {
        VenueTerms terms = new VenueTerms(
                "kalshi", Finality.NONE, 100, 10, 0, new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 100, Rounding.UP));

        assertThatThrownBy(() -> new KalshiAdapter().check(terms)).hasMessageContaining("sizeStep must be 0.01");
        assertThatThrownBy(() -> new KalshiAdapter().check(terms.withSizeStep(1)))
                .hasMessageContaining("rounding: cash");
    }

    private static void check(Map<String, String> settings) {
        Address unused = new Address("127.0.0.1", 1);
        new KalshiAdapter().check(new VenueAddress("kalshi", unused, unused, settings));
    }
}
