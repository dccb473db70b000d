package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.ShardChooser;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.router.Codec;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a new cluster starts with. {@code init} checks it and stores it in every data folder, so the files of contracts
 * and traders, which may hold keys, never have to reach a router.
 */
final class FirstDesk {
    /** The name of the operator that {@code init} makes. */
    static final String OPERATOR = "operator";

    private static final String FILE = "first-desk";

    /** It becomes one entry of the log, which takes 16 MiB at most. */
    private static final int BYTES_MAX = 15_000_000;

    private FirstDesk() {}

    static DeskChange of(RouterConfig config, String operatorKeyHash) {
        ClusterFile file = config.file();
        List<VenueTerms> venues = new ArrayList<>();
        file.venues().forEach((name, venue) -> venues.add(venue.terms(name)));
        List<Contract> contracts = new ArrayList<>();
        file.contracts().forEach(entry -> contracts.add(entry.contract()));
        contracts.addAll(sheet(
                config,
                file.contractsFile(),
                csv -> DeskCsv.contracts(csv, file.venues().keySet())));
        List<Trader> traders = new ArrayList<>();
        traders.add(new TraderEntry(OPERATOR, "operator", operatorKeyHash, null).trader());
        file.traders().forEach(entry -> traders.add(read("the limits of " + entry.name() + ":", entry::trader)));
        traders.addAll(sheet(config, file.tradersFile(), DeskCsv::traders));
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(venues),
                new DeskChange.PutContracts(contracts),
                new DeskChange.PutTraders(traders),
                new DeskChange.SetLimits("", read("limits:", file::deskLimits))));
        try {
            Values.distinct("the list of contracts", contracts.stream().map(Contract::name));
            Values.distinct(
                    "the list of traders, to which init adds '" + OPERATOR + "',",
                    traders.stream().map(Trader::name));
            Desk.EMPTY.after(new Revision(1, 0, "", 0, desk));
            contracts.forEach(contract -> ShardChooser.requireOpen(new Shards(file.shards(), Desk.EMPTY), contract));
        } catch (Refusal e) {
            throw new IllegalArgumentException("the contracts and traders do not fit together: " + e.detail(), e);
        }
        int bytes = Codec.encode(desk).length;
        if (bytes > BYTES_MAX) {
            throw new IllegalArgumentException(
                    "the contracts and traders take " + bytes + " bytes, and a cluster can start with " + BYTES_MAX
                            + "; add the rest afterwards with 'admin upload'");
        }
        return desk;
    }

    static Path fileIn(Path dataDir) {
        return dataDir.resolve(FILE);
    }

    /** A router whose file is missing or damaged has none, so it leaves the first term to another. */
    static @Nullable DeskChange read(Path dataDir) {
        try {
            return Files.exists(fileIn(dataDir)) ? Codec.decode(Text.bytesOf(fileIn(dataDir)), DeskChange.class) : null;
        } catch (UncheckedIOException damaged) {
            return null;
        }
    }

    private static <T> List<T> sheet(RouterConfig config, @Nullable String name, Function<byte[], List<T>> reader) {
        return name == null ? List.of() : read(name, () -> reader.apply(Text.bytesOf(config.resolve(name))));
    }

    private static <T> T read(String name, Supplier<T> reader) {
        try {
            return reader.get();
        } catch (Refusal e) {
            throw new IllegalArgumentException(name + " " + e.detail(), e);
        }
    }
}
