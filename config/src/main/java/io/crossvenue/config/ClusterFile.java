package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.router.ArchiveOptions;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the cluster's file, checked and with their defaults. docs/configuration.md says what each means.
 *
 * @param lastingWitnessDir lets a router vote at once after a power cut, as journal/planned-stops.md explains. It is off because it
 *     adds a sync to each commit, and is unsafe if it is ever restored. Turn it on where a second device is kept out of all backups.
 * @param faultHooks lets an operator cut a router's links for a drill, as the runs in journal/fault-checks.md do. It gains
 *     no speed. It is off because one call can take a router out of service; turn it on for a cluster that trades nothing real.
 * @param unsafeNoSync saves each commit its sync, which journal/log-sync.md times; the gain for an order was not measured. It is
 *     off because a power cut then loses acknowledged orders: 252 never ended in journal/fault-checks.md. Turn it on only
 *     to show that a power-cut test can fail.
 */
record ClusterFile(
        @Nullable Integer id,
        List<RouterEntry> routers,
        Integer shards,
        Integer maxShards,
        @Nullable Integer replicas,
        Map<String, VenueEntry> venues,
        List<ContractEntry> contracts,
        @Nullable String contractsFile,
        List<TraderEntry> traders,
        @Nullable String tradersFile,
        @Nullable LimitsEntry limits,
        @Nullable Boolean tls,
        String credentialsDir,
        String witnessDir,
        @Nullable String lastingWitnessDir,
        BigDecimal retentionDays,
        Integer electionTimeoutMs,
        Integer snapshotEntries,
        boolean faultHooks,
        boolean unsafeNoSync) {
    private static final int SHARDS_MAX = 256;
    private static final int MOST_REPLICAS = 5;

    /** The entries since a snapshot stay in memory. */
    private static final int SNAPSHOT_ENTRIES_MAX = 1_000_000;

    private static final BigDecimal DAY_MILLIS = BigDecimal.valueOf(86_400_000);

    ClusterFile {
        Refusal.require(!Values.required("routers", routers).isEmpty(), "routers is empty");
        Values.distinct("routers", routers.stream().map(RouterEntry::peer));
        int founders = founders(routers);
        Refusal.require(
                founders > 0 && routers.stream().limit(founders).noneMatch(RouterEntry::added),
                "routers: those with 'added: true' come after those that the cluster was made with");
        shards = Objects.requireNonNullElse(shards, 1);
        Refusal.require(shards >= 1 && shards <= SHARDS_MAX, "shards must be from 1 to " + SHARDS_MAX);
        maxShards = Objects.requireNonNullElse(maxShards, shards);
        Refusal.require(
                replicas != null || founders != 2,
                "routers: two cannot outvote a failure; list three, or say 'replicas: 1'");
        membership(0, routers, shards, replicas).withMaxShards(maxShards);
        Refusal.require(id == null || (id >= 0 && id < routers.size()), "id must be from 0 to " + (routers.size() - 1));

        Refusal.require(!Values.required("venues", venues).isEmpty(), "venues is empty");
        venues.forEach((name, venue) -> under("venues." + name, () -> venue.terms(name)));
        int sessions = maxShards;
        venues.forEach((name, venue) -> under("venues." + name, () -> venue.requireSessions(sessions, routers.size())));
        contracts = Objects.requireNonNullElse(contracts, List.of());
        traders = Objects.requireNonNullElse(traders, List.of());
        Values.distinct("contracts", contracts.stream().map(ContractEntry::name));
        Values.distinct("traders", traders.stream().map(TraderEntry::name));
        if (limits != null) {
            under("limits", limits::check);
        }

        credentialsDir = Objects.requireNonNullElse(credentialsDir, "credentials");
        witnessDir = Objects.requireNonNullElse(witnessDir, "/dev/shm");
        retentionDays = Objects.requireNonNullElse(
                retentionDays,
                BigDecimal.valueOf(ArchiveOptions.DEFAULT.retentionMillis()).divide(DAY_MILLIS));
        Refusal.require(
                retentionDays.doubleValue() >= 0.001 && retentionDays.doubleValue() <= 36_500,
                "retentionDays must be from 0.001 to 36500");
        electionTimeoutMs = Objects.requireNonNullElse(
                electionTimeoutMs, (int) Options.DEFAULT.electionTimeout().toMillis());
        Refusal.require(electionTimeoutMs >= 20, "electionTimeoutMs must be at least 20");
        snapshotEntries = Objects.requireNonNullElse(snapshotEntries, Options.DEFAULT.snapshotEntries());
        Refusal.require(
                snapshotEntries >= 10 && snapshotEntries <= SNAPSHOT_ENTRIES_MAX,
                "snapshotEntries must be from 10 to " + SNAPSHOT_ENTRIES_MAX);
    }

    /** @param made the replicas that the cluster was made with, if they are known */
    Membership membership(int self, @Nullable Integer made) {
        return membership(self, routers, shards, replicas == null ? made : replicas)
                .withMaxShards(maxShards);
    }

    /** Earlier releases gave such a cluster three replicas, and this one gives it five. */
    boolean leavesReplicasOpen() {
        return replicas == null && founders(routers) >= MOST_REPLICAS;
    }

    Options replication() {
        return Options.DEFAULT
                .withElectionTimeout(Duration.ofMillis(electionTimeoutMs))
                .withSnapshotEntries(snapshotEntries)
                .withSync(!unsafeNoSync);
    }

    long retentionMillis() {
        return retentionDays.multiply(DAY_MILLIS).longValue();
    }

    Limits deskLimits() {
        return limits == null ? Limits.DEFAULT : limits.over(Limits.DEFAULT);
    }

    private static Membership membership(int self, List<RouterEntry> routers, int shards, @Nullable Integer replicas) {
        int founders = founders(routers);
        int byDefault = founders >= MOST_REPLICAS ? MOST_REPLICAS : Math.min(3, founders);
        return new Membership(
                self,
                routers.stream().map(RouterEntry::peer).toList(),
                shards,
                Objects.requireNonNullElse(replicas, byDefault),
                founders);
    }

    private static int founders(List<RouterEntry> routers) {
        return (int) routers.stream().filter(router -> !router.added()).count();
    }

    private static void under(String key, Runnable check) {
        try {
            check.run();
        } catch (Refusal e) {
            throw new Refusal(Refusal.Kind.INVALID, key + ": " + e.detail());
        }
    }
}
