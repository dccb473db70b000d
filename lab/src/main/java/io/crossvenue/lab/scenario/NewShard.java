package io.crossvenue.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What one {@code addShard} event adds.
 *
 * @param firstContract the number of the first of its contracts
 * @param share see {@link ScenarioEvent.AddShard}
 */
public record NewShard(double atSec, int shard, int firstContract, int contracts, double share) {

    private static final int CONTRACTS = 10;
    private static final double SHARE = 0.2;

    /** In the order of their events. */
    public static List<NewShard> of(Scenario scenario) {
        List<NewShard> all = new ArrayList<>();
        int next = scenario.contracts();
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.AddShard add && add.atSec() <= scenario.durationSec()) {
                int contracts = Objects.requireNonNullElse(add.contracts(), CONTRACTS);
                all.add(new NewShard(
                        add.atSec(),
                        scenario.cluster().firstShards() + all.size(),
                        next,
                        contracts,
                        Objects.requireNonNullElse(add.share(), SHARE)));
                next += contracts;
            }
        }
        return all;
    }

    public boolean has(int contract) {
        return contract >= firstContract && contract < firstContract + contracts;
    }

    public List<String> names() {
        return IntStream.range(firstContract, firstContract + contracts)
                .mapToObj(Scenario::contractName)
                .toList();
    }
}
