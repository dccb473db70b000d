package io.crossvenue.lab.history;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.RouterSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One virtual router's settings: the usual ones, and a test's edits to them. */
final class RouterFile {
    /** From its next start, its file gives closed ports for its peers. */
    boolean cannotDial;

    /** From its next start, its file gives this router another peer port. */
    int movedPeer = -1;

    /** From its next start. */
    Path lastingWitnessDir;

    boolean lacksFirstDesk;

    /** From its next start, in place of the usual one. */
    DeskChange firstDesk;

    /** From its next start, its file gives its venues this logonName. */
    String logonName;

    /** From its next start, it logs on to its venues with this password. */
    String password;

    /** From its next start, in place of the usual number. */
    Integer maxShards;

    /** From its next start, it keeps its whole log, as a quiet shard does. */
    boolean takesNoSnapshots;

    static RouterSettings forgetful(
            int id,
            Finality finality,
            ArchiveOptions archive,
            int shards,
            int count,
            VenueAdapter adapter,
            String... venues) {
        return forgetful(id, archive, shards, count, freeVenues(finality, adapter, venues));
    }

    static List<RouterSettings.VenueEndpoint> freeVenues(Finality finality, VenueAdapter adapter, String... names) {
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        return Stream.of(names)
                .map(name -> new RouterSettings.VenueEndpoint(
                        new VenueTerms(name, finality, 100, 100_000, 0, free),
                        adapter,
                        new VenueAddress(name, new Address(name, 1), new Address(name, 2), Map.of()),
                        null))
                .toList();
    }

    static RouterSettings forgetful(
            int id, ArchiveOptions archive, int shards, int count, List<RouterSettings.VenueEndpoint> venues) {
        Stream<String> contracts = shards == 1 ? Stream.of("C0") : Stream.of("C0", Routers.onAnotherShard(shards));
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutContracts(
                        contracts.map(name -> new Contract(name, "", List.of())).toList()),
                new DeskChange.PutTraders(List.of(Routers.ANN))));
        return new RouterSettings(
                new Membership(
                        id,
                        IntStream.range(0, count)
                                .mapToObj(router -> new Address("r" + router, 1))
                                .toList(),
                        shards,
                        shards == 1 && count == 5 ? 5 : Math.min(count, 3)),
                Path.of("/data"),
                Path.of("/shm"),
                null,
                Options.DEFAULT.withSnapshotEntries(20).withSegmentBytes(16 << 10),
                venues,
                () -> desk,
                0,
                archive,
                AnswerOptions.DEFAULT,
                Batching.DEFAULT);
    }

    RouterSettings edited(RouterSettings all) {
        Membership listed = all.membership();
        int id = listed.self();
        Options replication = takesNoSnapshots ? all.replication().withSnapshotEntries(1_000_000) : all.replication();
        List<Address> peers = IntStream.range(0, listed.routers().size())
                .mapToObj(peer -> peer == movedPeer || (cannotDial && peer != id)
                        ? new Address("r" + peer, 2)
                        : listed.routers().get(peer))
                .toList();
        return new RouterSettings(
                new Membership(id, peers, listed.shards(), listed.replicas(), listed.founders())
                        .withMaxShards(maxShards == null ? listed.maxShards() : maxShards),
                all.dataDir(),
                all.witnessDir(),
                all.peerTls(),
                lastingWitnessDir == null ? replication : replication.withLastingWitnessDir(lastingWitnessDir),
                all.venues().stream()
                        .map(venue -> new RouterSettings.VenueEndpoint(
                                logonName == null
                                        ? venue.terms()
                                        : venue.terms().loggingOnAs(logonName),
                                venue.adapter(),
                                new VenueAddress(
                                        venue.address().name(),
                                        venue.address().orders(),
                                        venue.address().feed(),
                                        venue.address().settings(),
                                        password),
                                venue.tls()))
                        .toList(),
                lacksFirstDesk || firstDesk != null ? () -> firstDesk : all.firstDesk(),
                all.keepInMemoryMillis(),
                all.archive(),
                all.answers(),
                all.batching());
    }
}
