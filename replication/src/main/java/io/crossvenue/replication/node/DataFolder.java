package io.crossvenue.replication.node;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.replication.peer.Identity;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A router's data folder, held against other processes, and the file that says whose it is. */
final class DataFolder implements AutoCloseable {
    private static final String IDENTITY = "identity";
    private static final String VERSION_LINE = "crossvenue data folder, version 1\n";
    private static final Pattern REPLACEMENT =
            Pattern.compile("replaced router ([0-9]{1,2}): seat ([0-9]{1,18}) at (.+)\n");
    private static final Pattern CONTENTS = Pattern.compile(
            VERSION_LINE + "cluster (" + Identity.PATTERN + ")\n(.*)\nseat ([0-9]{1,18})\n(?:" + REPLACEMENT + ")*");

    private final Disk disk;
    private final Path path;
    private final String place;
    private final Disk.File lock;

    DataFolder(Disk disk, Path path, Membership membership) {
        this.disk = disk;
        this.path = path;
        this.place = "router " + membership.self() + " of " + membership.shape();
        this.lock = disk.open(path.resolve("lock"));
        if (!lock.tryLock()) {
            lock.close();
            throw new IllegalStateException(path + " is in use by another router process");
        }
    }

    boolean holdsData() {
        return disk.list(path).stream().anyMatch(name -> name.equals(IDENTITY) || name.startsWith("shard-"));
    }

    /** Empty if the folder is. */
    Optional<Identity> readIdentity() {
        Path file = path.resolve(IDENTITY);
        if (!disk.exists(file)) {
            return Optional.empty();
        }
        Matcher contents = CONTENTS.matcher(StandardCharsets.UTF_8.decode(WholeFiles.read(disk, file)));
        if (!contents.matches()) {
            throw new IllegalStateException(file + " is damaged, or was written by a later release."
                    + " If it is damaged, delete it, and this router will ask its peers.");
        }
        if (!contents.group(2).equals(place)) {
            throw new IllegalStateException(
                    path + " belongs to " + contents.group(2) + ", but the configuration says " + place);
        }
        List<Identity.Replacement> replacements = REPLACEMENT
                .matcher(contents.group())
                .results()
                .map(line -> new Identity.Replacement(
                        Integer.parseInt(line.group(1)), Long.parseLong(line.group(2)), Address.parse(line.group(3))))
                .toList();
        return Optional.of(new Identity(contents.group(1), Long.parseLong(contents.group(3)), replacements));
    }

    void write(Identity identity) {
        String contents =
                VERSION_LINE + "cluster " + identity.cluster() + "\n" + place + "\nseat " + identity.seat() + "\n"
                        + identity.replacements().stream()
                                .map(other -> "replaced router " + other.router() + ": seat " + other.seat() + " at "
                                        + other.address() + "\n")
                                .collect(Collectors.joining());
        WholeFiles.replace(disk, path, IDENTITY, contents.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void close() {
        lock.close();
    }
}
