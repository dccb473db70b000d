package io.crossvenue.lab.sim;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.replication.Options;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.virtual.Conditions;

/**
 * All that decides a simulated run.
 *
 * @param scenario its seed also seeds the world
 * @param keepInMemoryMillis how long a finished order stays in the ledger
 * @param varied whether the seed adds faults, amendments and orders for NO to what the scenario says
 * @param burst whether the seed has added a burst to the scenario, for a leader to stall in
 */
public record Setup(
        Scenario scenario,
        Policy policy,
        Conditions conditions,
        Options replication,
        ArchiveOptions archive,
        AnswerOptions answers,
        Batching batching,
        long keepInMemoryMillis,
        boolean varied,
        boolean burst) {
    /** The scenario as written, with a real router's settings. */
    public static Setup plain(Scenario scenario, Policy policy) {
        return new Setup(
                scenario,
                policy,
                Conditions.CALM,
                Options.DEFAULT,
                ArchiveOptions.DEFAULT,
                AnswerOptions.DEFAULT,
                Batching.DEFAULT,
                RouterSettings.KEEP_IN_MEMORY_MILLIS,
                false,
                false);
    }

    /** Everything but the policy, for a person. */
    public String describe() {
        return String.join(
                "\n",
                scenario.source().toString(),
                conditions.toString(),
                archive.toString(),
                batching.toString(),
                answers.toString(),
                replication + ", finished orders kept in memory for " + keepInMemoryMillis + " ms");
    }
}
