package io.crossvenue.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class PrinterTest {
    @Test
    void aLargeFractionHasNoExponent() throws IOException {
        StringWriter out = new StringWriter();

        new Printer(new PrintWriter(out)).line(new ObjectMapper().readTree("{\"size\":12000000.25}"), "{size}");

        assertThat(out.toString().lines()).containsExactly("12000000.25");
    }

    @Test
    void aZeroThatStandsForNoneIsADash() throws IOException {
        StringWriter out = new StringWriter();
        String rows = "[{'roundTripMs':0.0,'open':0},{'roundTripMs':0.05,'open':3}]".replace('\'', '"');

        new Printer(new PrintWriter(out)).table(new ObjectMapper().readTree(rows), "roundTripMs? open");

        assertThat(out.toString().lines())
                .containsExactly("ROUND TRIP MS  OPEN", "            -     0", "         0.05     3");
    }
}
