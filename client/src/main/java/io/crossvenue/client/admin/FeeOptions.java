package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.Refusal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parts of a fee schedule, as typed. */
final class FeeOptions {
    @Option(
            names = "--taker",
            split = ",",
            paramLabel = "TERM=RATE",
            description = "The whole formula, such as quadratic=0.07,flat=0.001.")
    @Nullable
    Map<String, String> taker;

    @Option(
            names = "--maker",
            split = ",",
            paramLabel = "TERM=RATE",
            description = "The same, for resting children; flat=0 if they are free.")
    @Nullable
    Map<String, String> maker;

    @Option(names = "--round-to", paramLabel = "DOLLARS", description = "The step to which each fill's fee is rounded.")
    @Nullable
    String roundTo;

    @Option(names = "--rounding", paramLabel = "up|down|half-up|half-even|cash", description = "Which way.")
    @Nullable
    String rounding;

    boolean given() {
        return taker != null || maker != null || roundTo != null || rounding != null;
    }

    ObjectNode into(ObjectNode fee) {
        Refusal.require(
                (taker == null || !taker.isEmpty()) && (maker == null || !maker.isEmpty()),
                "--taker and --maker need a term, such as quadratic=0.07; for no fee, give flat=0");
        return fee.putPOJO("taker", taker)
                .putPOJO("maker", maker)
                .put("roundTo", roundTo)
                .put("rounding", rounding);
    }
}
