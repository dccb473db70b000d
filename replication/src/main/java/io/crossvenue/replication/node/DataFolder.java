package io.crossvenue.replication.node;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.replication.peer.Identity;
import io.crossvenue.replication.placement.PlacementFormat;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A router's data folder, held against other processes, and the file that says whose it is. */
final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String IDENTITY = "identity";
    private static final String PLACEMENT = "placement";
    private static final String HEADING = "crossvenue data folder, version ";
    private static final int VERSION = 8;
    private static final int FIRST_CHECKED_VERSION = 4;
    private static final Pattern REPLACEMENT =
            Pattern.compile("replaced router ([0-9]{1,2}): seat ([0-9]{1,18}) at (.+)\n");
    private static final Pattern CONTENTS = Pattern.compile(HEADING + "(?<version>[1-9][0-9]{0,8})\ncluster (?<cluster>"
            + Identity.PATTERN + ")\n(?<place>.*)\nseat (?<seat>[0-9]{1,18})\n(?:peers (?<peers>.+)\n)?(?:"
            + REPLACEMENT + ")*(?<check>check [0-9a-f]{8}\n)?");

    private final Disk disk;
    private final Path path;
    private final Membership membership;
    private final String place;
    private final Disk.Lock lock;

    DataFolder(Disk disk, Path path, Membership membership) {
        this.disk = disk;
        this.path = path;
        this.membership = membership;
        this.place = "router " + membership.self() + " of " + membership.shape();
        this.lock = disk.tryLock(path.resolve("lock"))
                .orElseThrow(
                        () -> new IllegalStateException(path + " is in use by another router process. Stop that one,"
                                + " or give this one its own dataDir."));
    }

    /** What the identity says, unless it is missing or damaged. It needs no lock. */
    static OptionalInt replicasIn(Disk disk, Path path, Membership listed) {
        Matcher contents =
                CONTENTS.matcher(StandardCharsets.UTF_8.decode(WholeFiles.read(disk, path.resolve(IDENTITY))));
        return contents.matches() && passesItsCheck(contents)
                ? listed.replicasIn(contents.group("place"))
                : OptionalInt.empty();
    }

    /** Hands the mark of a backup on to the shards, each of which drops it once it has recovered. */
    void passOnRestoredMark() {
        Path mark = path.resolve(LogFolder.RESTORED);
        if (disk.exists(mark)) {
            LOG.warn("{} is marked as restored, so its logs count as old", path);
            disk.list(path).stream()
                    .filter(name -> name.startsWith("shard-"))
                    .forEach(name -> LogFolder.markRestored(disk, path.resolve(name)));
            disk.delete(mark);
            disk.syncFolder(path);
        }
    }

    boolean holdsData() {
        return disk.list(path).stream().anyMatch(name -> name.equals(IDENTITY) || name.startsWith("shard-"));
    }

    /**
     * Reads the identity, and marks a folder of an earlier version as this one before anything else is written to it. The
     * release that wrote it would misread what this one adds, and refuses a version that it does not know.
     *
     * @param onMoved told what to store, if the configuration's addresses have changed
     * @return empty if the folder is
     */
    Optional<Identity> openIdentity(long wallMicros, Consumer<Identity> onMoved) {
        Path file = path.resolve(IDENTITY);
        if (!disk.exists(file)) {
            return Optional.empty();
        }
        Matcher contents = parse(file);
        if (contents == null) {
            setDamagedIdentityAside(file);
            return Optional.empty();
        }
        List<Identity.Replacement> replacements = REPLACEMENT
                .matcher(contents.group())
                .results()
                .map(line -> new Identity.Replacement(
                        Integer.parseInt(line.group(1)), Long.parseLong(line.group(2)), Address.parse(line.group(3))))
                .toList();
        Identity stored = new Identity(contents.group("cluster"), Long.parseLong(contents.group("seat")), replacements);
        int version = Integer.parseInt(contents.group("version"));
        String peers = version == 1 ? addresses() : String.valueOf(contents.group("peers"));
        if (version < VERSION) {
            write(stored, peers);
        }
        if (!addresses().equals(peers)) {
            Identity moved = moved(stored, List.of(peers.split(" ")), wallMicros);
            onMoved.accept(moved);
            return Optional.of(moved);
        }
        return Optional.of(stored);
    }

    /** The peers tell the identity again. A log of another cluster then reads as damaged, so none is taken for this one's. */
    private void setDamagedIdentityAside(Path file) {
        if (membership.others().isEmpty()) {
            throw new IllegalStateException(file + " is damaged, and no other router knows the cluster's identity."
                    + " Next: put back that file from any backup of this folder");
        }
        LOG.error("{} is damaged. Asking the other routers for the cluster's identity. Check the disk", file);
        disk.rename(file, path.resolve(IDENTITY + ".damaged"));
        disk.syncFolder(path);
    }

    /** Null if it is damaged. */
    private @Nullable Matcher parse(Path file) {
        CharSequence text = StandardCharsets.UTF_8.decode(WholeFiles.read(disk, file));
        Matcher heading = Pattern.compile(HEADING + "([0-9]{1,9})\n").matcher(text);
        if (heading.lookingAt() && Integer.parseInt(heading.group(1)) > VERSION) {
            throw new IllegalStateException(path + " was written by a later release, in version " + heading.group(1)
                    + " of the format. Start this router with that release.");
        }
        Matcher contents = CONTENTS.matcher(text);
        if (!contents.matches() || !passesItsCheck(contents)) {
            return null;
        }
        if (!contents.group("place").equals(place)) {
            throw new IllegalStateException(path + " belongs to " + contents.group("place")
                    + ", but the configuration says " + place + ". A router that is listed later needs 'added: true'.");
        }
        return contents;
    }

    private static boolean passesItsCheck(Matcher contents) {
        String check = contents.group("check");
        return check == null
                ? Integer.parseInt(contents.group("version")) < FIRST_CHECKED_VERSION
                : check.equals(checkOf(contents.group().substring(0, contents.start("check"))));
    }

    private static String checkOf(String lines) {
        CRC32C sum = new CRC32C();
        sum.update(lines.getBytes(StandardCharsets.UTF_8));
        return "check " + HexFormat.of().toHexDigits((int) sum.getValue()) + "\n";
    }

    /**
     * An address that has changed in the configuration is newer than any that was learned. If it is this router's own,
     * the folder is on another machine, and a new seat makes its peers follow.
     */
    private Identity moved(Identity stored, List<String> before, long wallMicros) {
        List<Address> now = membership.routers();
        IntPredicate changed = router -> router < now.size()
                && (router >= before.size() || !now.get(router).toString().equals(before.get(router)));
        Identity updated = new Identity(
                stored.cluster(),
                stored.seat(),
                stored.replacements().stream()
                        .map(other -> changed.test(other.router())
                                ? new Identity.Replacement(other.router(), other.seat(), now.get(other.router()))
                                : other)
                        .toList());
        return changed.test(membership.self()) ? updated.seatedAbove(0, wallMicros) : updated;
    }

    private String addresses() {
        return membership.routers().stream().map(Address::toString).collect(Collectors.joining(" "));
    }

    /** Empty until an operator has changed the cluster. */
    Optional<Placement> readPlacement() {
        Path file = path.resolve(PLACEMENT);
        if (!disk.exists(file)) {
            return Optional.empty();
        }
        PlacementFormat.Revision stored = PlacementFormat.next(WholeFiles.read(disk, file));
        if (stored == null) {
            throw new IllegalStateException(
                    file + " is damaged. Empty the whole data folder, and this router will copy all from its peers.");
        }
        return Optional.of(stored.placement());
    }

    void write(Placement placement) {
        WholeFiles.replace(disk, path, PLACEMENT, PlacementFormat.encode(placement));
    }

    /** Renames the folder of a replica that has moved away, so that one which comes later starts empty. */
    void setAside(int shard, long epoch) {
        if (holdsReplica(shard)) {
            Path aside = setAsideAt(shard, epoch);
            // A backup may have brought back a folder that was set aside before.
            while (disk.exists(aside)) {
                aside = aside.resolveSibling(aside.getFileName() + "-again");
            }
            disk.rename(path.resolve("shard-" + shard), aside);
            disk.syncFolder(path);
        }
    }

    Path setAsideAt(int shard, long epoch) {
        return path.resolve("moved-shard-" + shard + "-" + epoch);
    }

    /** The shard's folder, or else the one that was last set aside. It need not exist. */
    Path lastFolderOf(int shard) {
        Pattern aside = Pattern.compile("moved-shard-" + shard + "-([0-9]{1,18})(-again)*");
        return disk.list(path).stream()
                .map(aside::matcher)
                .filter(name -> name.matches() && !holdsReplica(shard))
                .max(Comparator.comparingLong((Matcher name) -> Long.parseLong(name.group(1)))
                        .thenComparing(name -> name.group()))
                .map(name -> path.resolve(name.group()))
                .orElse(path.resolve("shard-" + shard));
    }

    boolean holdsReplica(int shard) {
        return disk.exists(path.resolve("shard-" + shard).resolve("raft"));
    }

    void write(Identity identity) {
        write(identity, addresses());
    }

    private void write(Identity identity, String peers) {
        String contents = HEADING + VERSION + "\ncluster " + identity.cluster() + "\n" + place + "\nseat "
                + identity.seat() + "\npeers " + peers + "\n"
                + identity.replacements().stream()
                        .map(other -> "replaced router " + other.router() + ": seat " + other.seat() + " at "
                                + other.address() + "\n")
                        .collect(Collectors.joining());
        WholeFiles.replace(disk, path, IDENTITY, (contents + checkOf(contents)).getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void close() {
        lock.close();
    }
}
