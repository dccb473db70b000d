package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Tls;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.RouterSettings;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file that describes a whole cluster, the same on every machine. Paths in it are relative to its folder. A mistake
 * in it is an {@link IllegalArgumentException} that says where.
 */
public final class RouterConfig {
    private static final List<String> IN_MEMORY = List.of("tmpfs", "ramfs");

    private final Path path;
    private final ClusterFile file;
    private final Adapters adapters = new Adapters();
    private @Nullable Integer madeReplicas;

    private RouterConfig(Path path) {
        this.file = YamlFile.read(path, ClusterFile.class);
        this.path = path.toAbsolutePath().normalize();
        checkHostsUnderTls();
        venues().forEach((name, venue) -> endpoint(name, venue, null, null));
    }

    public static RouterConfig read(Path path) {
        return new RouterConfig(path);
    }

    /** Writes a file with these keys, and reads it back. Values may be maps, lists, addresses, paths or records. */
    public static RouterConfig write(Path path, Map<String, ?> keys) {
        YamlFile.write(path, keys);
        return read(path);
    }

    public List<RouterEntry> routers() {
        return file.routers();
    }

    public Map<String, VenueEntry> venues() {
        return file.venues();
    }

    /** Which router this is: by the flag, else by the file's {@code id}, else the only one. */
    public int self(@Nullable Integer flag) {
        Integer id = flag != null ? flag : file.id();
        if (id == null && routers().size() > 1) {
            throw new IllegalArgumentException(
                    "say which of the " + routers().size() + " routers this is, with --id or with 'id' in " + path);
        }
        return membership(Objects.requireNonNullElse(id, 0)).self();
    }

    public Membership membership(int id) {
        return file.membership(id, madeReplicas);
    }

    /** Where the file does not say how many replicas a shard has, asks the cluster. That may wait for another router. */
    public void adoptReplicas(int id, Host host) {
        if (file.leavesReplicasOpen()) {
            madeReplicas = Replication.firstReplicas(host, host.network(peerTls(id)), membership(id), dataDir(id))
                    .join();
        }
    }

    /** By router. It is empty for one that names no zone. */
    public List<String> zones() {
        return routers().stream()
                .map(router -> Objects.requireNonNullElse(router.zone(), ""))
                .toList();
    }

    public Path dataDir(int id) {
        return resolve(routers().get(id).dataDir());
    }

    /** What a router reads at each start, outside its data folder. */
    public List<Path> startFiles(int id) {
        RouterEntry router = routers().get(id);
        Stream<String> named = Stream.concat(
                Stream.of(file.credentialsDir(), router.certificate(), router.key()),
                venues().values().stream().flatMap(venue -> Stream.of(venue.authority(), venue.jar())));
        return Stream.concat(Stream.of(path), named.filter(Objects::nonNull).map(this::resolve))
                .toList();
    }

    public Path witnessDir() {
        return resolve(file.witnessDir());
    }

    /** A witness that came back with a machine's snapshot would vouch for the old disk beside it. */
    public void requireWitnessInMemory() {
        String type = storeOf("witnessDir", witnessDir()).type();
        if (!IN_MEMORY.contains(type)) {
            throw new IllegalArgumentException("witnessDir " + witnessDir() + " is on " + type
                    + ", which outlives a reboot, so a restored disk could pass for a current one."
                    + " Next: set witnessDir to a folder on a tmpfs, such as /dev/shm");
        }
    }

    /** A witness on the data's device would be restored with it. One that is not mounted would land on another device. */
    public void requireLastingWitnessApart(int id) {
        Path folder = lastingWitnessDir();
        if (folder == null) {
            return;
        }
        FileStore store = storeOf("lastingWitnessDir", folder);
        String fault = !Files.isDirectory(folder) || !Files.isWritable(folder)
                ? "is not a folder that this router can write to"
                : IN_MEMORY.contains(store.type())
                        ? "is in memory, which a reboot empties"
                        : store.name().equals(storeOf("dataDir", dataDir(id)).name())
                                ? "is on " + store.name() + " with the data folder, so a restore would bring back both"
                                : "";
        if (!fault.isEmpty()) {
            throw new IllegalArgumentException("lastingWitnessDir " + folder + " " + fault
                    + ". Next: mount a second device there, and keep it out of every backup");
        }
    }

    private @Nullable Path lastingWitnessDir() {
        return file.lastingWitnessDir() == null ? null : resolve(file.lastingWitnessDir());
    }

    private static FileStore storeOf(String key, Path folder) {
        Path existing = folder.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        try {
            return Files.getFileStore(existing);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot tell what holds " + key + " " + folder + ": " + e, e);
        }
    }

    public Credentials credentials() {
        return new Credentials(resolve(file.credentialsDir()));
    }

    /** Whether the routers serve the calls by which tests cut them off. */
    public boolean faultHooks() {
        return file.faultHooks();
    }

    /** The peer address of a router that the file marks as added. */
    public String peerOfAdded(int id) {
        Refusal.require(id >= 0 && id < routers().size(), "the file has no router " + id);
        Refusal.require(routers().get(id).added(), "router " + id + " needs 'added: true' in the file");
        return routers().get(id).peer().toString();
    }

    /** Where traders reach a router's HTTP API. */
    public String httpUrl(int id) {
        RouterEntry router = routers().get(id);
        boolean https = router.certificate() != null || secured(router.http());
        return (https ? "https://" : "http://") + router.publicHost() + ":"
                + router.http().port();
    }

    public @Nullable Tls httpTls(int id) {
        return tradersTls(id, routers().get(id).http());
    }

    public @Nullable Tls fixTls(int id) {
        return tradersTls(id, routers().get(id).fix());
    }

    /** Whether anything that the routers serve or dial is inside TLS. */
    public boolean usesTls() {
        return routers().stream()
                        .flatMap(router -> Stream.of(router.peer(), router.http(), router.fix()))
                        .anyMatch(this::secured)
                || venues().values().stream().anyMatch(venue -> venue.secured(file.tls()));
    }

    public RouterSettings settings(int id) {
        Membership membership = membership(id);
        List<RouterSettings.VenueEndpoint> venues = new ArrayList<>();
        venues().forEach((name, venue) -> {
            Tls tls = venue.secured(file.tls()) ? readable(venueTls(id, venue)) : null;
            venues.add(endpoint(
                    name, venue, tls, venue.passwordFile() == null ? null : password(resolve(venue.passwordFile()))));
        });
        return new RouterSettings(
                membership,
                dataDir(id),
                witnessDir(),
                peerTls(id),
                file.replication().withLastingWitnessDir(lastingWitnessDir()),
                List.copyOf(venues),
                () -> FirstDesk.read(dataDir(id)),
                RouterSettings.KEEP_IN_MEMORY_MILLIS,
                ArchiveOptions.DEFAULT.withRetentionMillis(file.retentionMillis()),
                AnswerOptions.DEFAULT,
                Batching.DEFAULT);
    }

    private static String password(Path file) {
        String password = Text.read(file).strip();
        if (!password.matches("[ -~]{1,256}")) {
            throw new IllegalArgumentException(
                    file + " must hold only a password: one line of 1 to 256 ASCII characters");
        }
        return password;
    }

    /** Refuses what the venue's adapter cannot work with. */
    private RouterSettings.VenueEndpoint endpoint(
            String name, VenueEntry venue, @Nullable Tls tls, @Nullable String password) {
        try {
            return venue.endpoint(name, adapters, venue.jar() == null ? null : resolve(venue.jar()), tls, password);
        } catch (Refusal | IllegalArgumentException e) {
            throw new IllegalArgumentException(path + ": venues." + name + ": " + e.getMessage(), e);
        }
    }

    ClusterFile file() {
        return file;
    }

    /** A cluster that was made without TLS has no certificates, and a public venue asks for none. */
    private Tls venueTls(int id, VenueEntry venue) {
        Tls own = credentials().router(id, false);
        if (venue.authority() == null) {
            return own;
        }
        return Files.exists(own.authority())
                ? new Tls(resolve(venue.authority()), own.certificate(), own.key(), false)
                : new Tls(resolve(venue.authority()), null, null, false);
    }

    private @Nullable Tls peerTls(int id) {
        return routers().stream().map(RouterEntry::peer).anyMatch(this::secured)
                ? readable(credentials().router(id, true))
                : null;
    }

    private @Nullable Tls tradersTls(int id, Address address) {
        RouterEntry router = routers().get(id);
        if (router.certificate() != null && router.key() != null) {
            Path certificate = resolve(router.certificate());
            return readable(new Tls(certificate, certificate, resolve(router.key()), false));
        }
        return secured(address) ? readable(credentials().router(id, false)) : null;
    }

    /** The hosts that somebody checks against a certificate from the cluster's own authority. */
    Stream<String> hostsOfTheAuthority() {
        return Stream.concat(
                routers().stream()
                        .flatMap(router -> router.certificate() == null
                                ? router.hosts().stream()
                                : Stream.of(router.peer().host())),
                venues().values().stream()
                        .filter(venue -> venue.authority() == null && venue.secured(file.tls()))
                        .flatMap(venue -> venue.addresses().map(Address::host)));
    }

    /** TLS has no host names with an underscore, and would fail only at the first handshake. */
    private void checkHostsUnderTls() {
        Stream<String> routers = routers().stream()
                .filter(router ->
                        Stream.of(router.peer(), router.http(), router.fix()).anyMatch(this::secured))
                .flatMap(router -> router.hosts().stream());
        Stream<String> venues = venues().values().stream()
                .filter(venue -> venue.secured(file.tls()))
                .flatMap(venue -> venue.addresses().map(Address::host));
        Stream.concat(routers, venues)
                .filter(host -> host.contains("_"))
                .findFirst()
                .ifPresent(host -> {
                    throw new IllegalArgumentException(path + ": TLS allows no '_' in the host name " + host
                            + "; use another name, or its IP address");
                });
    }

    private boolean secured(Address address) {
        return Objects.requireNonNullElse(file.tls(), !Values.loopback(address));
    }

    private static Tls readable(Tls tls) {
        for (Path needed : Arrays.asList(tls.authority(), tls.certificate(), tls.key())) {
            if (needed != null && !Files.isReadable(needed)) {
                throw new IllegalArgumentException("TLS needs " + needed
                        + ", which is missing or unreadable; copy this router's credentials from where init made them");
            }
        }
        return tls;
    }

    Path resolve(String name) {
        return path.resolveSibling(name).normalize();
    }

    public void requireFinishedInit(int id) {
        new UnfinishedInit(dataDir(id)).refuseRouter();
    }
}
