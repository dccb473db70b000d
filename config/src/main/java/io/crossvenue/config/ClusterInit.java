package io.crossvenue.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.router.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates a new cluster: its identity, its data folders, its first operator and, if it uses TLS, its certificates. */
public final class ClusterInit {
    private final RouterConfig config;
    private final @Nullable Path out;

    /** The operator's key is stored nowhere. */
    public record Result(String identity, String operatorKey) {
        @Override
        public String toString() {
            return "cluster " + identity;
        }
    }

    /** @param out where to put a folder for each router, to be copied to its machine; null for the file's own paths */
    public ClusterInit(RouterConfig config, @Nullable Path out) {
        this.config = config;
        this.out = out;
    }

    /** For routers that all run on this machine. */
    public static Result inPlace(RouterConfig config) {
        return new ClusterInit(config, null).create();
    }

    public Result create() {
        return create(shownByTheCaller -> {});
    }

    /**
     * Checks everything before it writes anything.
     *
     * @param show must hand the key over, or throw. Until it returns no router starts, and a second run begins afresh.
     */
    public Result create(Consumer<Result> show) {
        return create(show, () -> {});
    }

    /** @param betweenWrites where a test stops it */
    Result create(Consumer<Result> show, Runnable betweenWrites) {
        Result result = new Result(Replication.newIdentity(new SecureRandom()), Keys.newKey());
        byte[] desk = Codec.encode(FirstDesk.of(config, Keys.hash(result.operatorKey())));
        try (RealHost host = new RealHost()) {
            Disk disk = host.disk();
            List<UnfinishedInit> folders = IntStream.range(0, config.routers().size())
                    .mapToObj(id -> new UnfinishedInit(dataDir(id)))
                    .toList();
            refuseFoldersInUse(disk);
            if (config.usesTls()) {
                removeUnfinishedAuthority(disk, folders);
            }
            for (UnfinishedInit folder : folders) {
                betweenWrites.run();
                folder.mark(disk, result.identity());
            }
            if (config.usesTls()) {
                betweenWrites.run();
                Authority authority = Authority.create(
                        result.identity(), hostsByHolder().values().stream().flatMap(List::stream));
                save(credentials(), Credentials.AUTHORITY, authority.own());
                issueAll(authority);
            }
            for (int id = 0; id < config.routers().size(); id++) {
                betweenWrites.run();
                Replication.create(disk, dataDir(id), result.identity(), config.membership(id), config.zones());
                betweenWrites.run();
                write(FirstDesk.fileIn(dataDir(id)), desk, true);
                if (out != null) {
                    // Without TLS it stays empty, so that a machine is installed in the same way.
                    Files.createDirectories(bundle(out, id).resolve("credentials"));
                }
            }
            show.accept(result);
            folders.forEach(folder -> folder.unmark(disk));
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot make certificates: " + e.getMessage(), e);
        }
    }

    /** Issues every certificate again, for the addresses now in the file. The old ones stay valid, and data untouched. */
    public void renew() {
        try {
            Authority authority = Authority.read(credentials());
            authority.requireInDomains(config.hostsOfTheAuthority());
            issueAll(authority);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot make certificates: " + e.getMessage(), e);
        }
    }

    public Path dataDir(int id) {
        return out == null ? config.dataDir(id) : bundle(out, id).resolve("data");
    }

    /** The folder with everything, the authority's key included. */
    public Credentials credentials() {
        return out == null ? config.credentials() : new Credentials(out.resolve("credentials"));
    }

    private static Path bundle(Path out, int id) {
        return out.resolve(Credentials.routerName(id));
    }

    private void refuseFoldersInUse(Disk disk) {
        for (int id = 0; id < config.routers().size(); id++) {
            Path folder = dataDir(id);
            for (int other = 0; other < id; other++) {
                if (folder.startsWith(dataDir(other)) || dataDir(other).startsWith(folder)) {
                    throw new IllegalArgumentException("routers " + other + " and " + id + " would share " + folder
                            + "; for separate machines, add --out to get a folder to copy to each");
                }
            }
            if (Files.isRegularFile(folder)
                    || (!new UnfinishedInit(folder).isMarked()
                            && disk.list(folder).stream().anyMatch(name -> !name.equals("lost+found")))) {
                throw new IllegalStateException(folder + " is in use. A cluster is created only once:"
                        + " to replace a router, start it with an empty data folder");
            }
        }
    }

    /** Any other is refused. */
    private void removeUnfinishedAuthority(Disk disk, List<UnfinishedInit> folders) throws IOException {
        Path certificate = credentials().authority();
        if (!Files.exists(certificate)) {
            return;
        }
        for (UnfinishedInit folder : folders) {
            if (folder.isMarked() && Authority.isOf(certificate, folder.identity(disk))) {
                disk.delete(certificate);
                disk.syncFolder(credentials().folder());
                return;
            }
        }
        throw new IllegalStateException(credentials().folder()
                + " is in use: it holds another cluster's certificates. Move it, or set credentialsDir");
    }

    private void issueAll(Authority authority) throws IOException, GeneralSecurityException {
        List<String> routers = IntStream.range(0, config.routers().size())
                .mapToObj(Credentials::routerName)
                .toList();
        for (Map.Entry<String, List<String>> holder : hostsByHolder().entrySet()) {
            String name = holder.getKey();
            Authority.Pem issued = authority.issue(name, holder.getValue(), routers.contains(name));
            save(credentials(), name, issued);
            if (out != null && routers.contains(name)) {
                Credentials own =
                        new Credentials(bundle(out, routers.indexOf(name)).resolve("credentials"));
                save(own, name, issued);
                write(own.authority(), authority.own().certificate().getBytes(US_ASCII), false);
            }
        }
    }

    /** All who get a certificate. Some of their hosts need none yet, but an authority's domains cannot be added to later. */
    private Map<String, List<String>> hostsByHolder() {
        Map<String, List<String>> hosts = new LinkedHashMap<>();
        for (int id = 0; id < config.routers().size(); id++) {
            hosts.put(Credentials.routerName(id), config.routers().get(id).hosts());
        }
        config.venues().forEach((name, venue) -> {
            if (venue.authority() == null) {
                hosts.put(
                        Credentials.venueName(name),
                        venue.addresses().map(Address::host).distinct().toList());
            }
        });
        return hosts;
    }

    private static void save(Credentials in, String holder, Authority.Pem pem) throws IOException {
        write(in.key(holder), pem.key().getBytes(US_ASCII), true);
        write(in.certificate(holder), pem.certificate().getBytes(US_ASCII), false);
    }

    /** Whole or not at all, synced, and never readable by others if it is secret. */
    private static void write(Path file, byte[] bytes, boolean secret) throws IOException {
        Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(folder, null, null);
        Files.write(draft, bytes, StandardOpenOption.SYNC);
        if (!secret) {
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }
}
