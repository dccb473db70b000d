package io.crossvenue.lab.cluster;

import java.util.List;

/** The contents of {@code cluster.json}: how to reach a local cluster. */
public record ClusterInfo(List<Router> routers, List<Venue> venues, List<Trader> traders, String operatorKey) {
    /** {@code command} starts it again, from any folder. */
    public record Router(int id, String http, int fixPort, long pid, String dataDir, List<String> command) {}

    /** {@code record} is the path of its JSON Lines file. */
    public record Venue(String name, String control, String record, long pid) {}

    /** One of the scenario's traders. */
    public record Trader(String name, String key) {}
}
