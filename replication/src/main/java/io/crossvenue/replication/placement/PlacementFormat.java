package io.crossvenue.replication.placement;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Lineage;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.Seal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bytes of a placement: in its file, in shard 0's log and snapshots, and between routers. */
public final class PlacementFormat {
    private static final Seal SEAL = new Seal(0x4356504C, "the placement"); // CVPL
    private static final int ITEM_BYTES_MAX = 4096;

    /** A placement, and the version from which it was made. Outside the log and proposals, that is its own. */
    public record Revision(long base, Placement placement) {
        /** @param changed still has the version from which it was made */
        static Revision of(Placement changed, long version) {
            return new Revision(changed.version(), changed.decidedIn(version));
        }
    }

    private PlacementFormat() {}

    public static byte[] encode(Placement placement) {
        return encode(new Revision(placement.version(), placement));
    }

    static byte[] encode(Revision revision) {
        Placement placement = revision.placement();
        int items = 1 + placement.routers().size() + placement.shards().size();
        int lineageBytes = placement.lineage().versions().size() * Long.BYTES;
        return SEAL.wrap(items * ITEM_BYTES_MAX + lineageBytes, to -> {
            to.putLong(revision.base())
                    .putLong(placement.version())
                    .putInt(placement.routers().size());
            for (Placement.Member router : placement.routers()) {
                BinaryFields.putText(to, router.peer().host());
                BinaryFields.putText(to.putChar((char) router.peer().port()), router.url());
                to.put(BinaryFields.flag(router.retired()));
            }
            to.putInt(placement.shards().size());
            for (ShardPlacement shard : placement.shards()) {
                to.putLong(shard.epoch());
                for (List<Integer> routers : List.of(shard.routers(), shard.joining(), shard.goal())) {
                    to.putInt(routers.size());
                    routers.forEach(to::putInt);
                }
                to.putInt(shard.firstChoice());
            }
            to.putInt(placement.lineage().versions().size());
            placement.lineage().versions().forEach(to::putLong);
            boolean grown = placement.shards().stream().anyMatch(shard -> shard.added() != null);
            if (grown
                    || placement.routers().stream()
                            .anyMatch(router -> !router.zone().isEmpty())) {
                placement.routers().forEach(router -> BinaryFields.putText(to, router.zone()));
            }
            if (grown) {
                placement.shards().forEach(shard -> putAdded(to, shard.added()));
            }
        });
    }

    private static void putAdded(ByteBuffer to, ShardPlacement.@Nullable Added added) {
        to.put(BinaryFields.flag(added != null));
        if (added != null) {
            to.putLong(added.version())
                    .put(BinaryFields.flag(added.reserved()))
                    .put(BinaryFields.flag(added.founded()));
        }
    }

    private static ShardPlacement.@Nullable Added added(ByteBuffer from) {
        return BinaryFields.flag(from)
                ? new ShardPlacement.Added(
                        BinaryFields.naturalLong(from), BinaryFields.flag(from), BinaryFields.flag(from))
                : null;
    }

    /** Steps past the placement that comes next. Returns null, and stays put, if none does. */
    public static @Nullable Revision next(ByteBuffer bytes) {
        return SEAL.open(bytes, from -> new Revision(BinaryFields.naturalLong(from), read(from)));
    }

    private static Placement read(ByteBuffer from) {
        long version = BinaryFields.naturalLong(from);
        List<Placement.Member> routers = list(
                from,
                () -> new Placement.Member(
                        new Address(BinaryFields.text(from), from.getChar()),
                        BinaryFields.text(from),
                        BinaryFields.flag(from)));
        Supplier<Integer> router = () -> {
            int number = BinaryFields.natural(from);
            BinaryFields.require(number < routers.size(), "a replica is on an unknown router");
            return number;
        };
        List<ShardPlacement> shards = list(
                from,
                () -> new ShardPlacement(
                        BinaryFields.naturalLong(from),
                        list(from, router),
                        list(from, router),
                        list(from, router),
                        router.get()));
        // Releases before 0.4.0 stored no lineage.
        List<Long> versions = from.hasRemaining() ? list(from, from::getLong) : List.of(version);
        BinaryFields.require(
                !versions.isEmpty() && versions.get(versions.size() - 1) == version, "the lineage is another's");
        List<Placement.Member> zoned = from.hasRemaining()
                ? routers.stream()
                        .map(member -> member.in(BinaryFields.text(from)))
                        .toList()
                : routers;
        List<ShardPlacement> grown = from.hasRemaining()
                ? shards.stream().map(shard -> shard.with(added(from))).toList()
                : shards;
        return new Placement(new Lineage(versions), zoned, grown);
    }

    private static <T> List<T> list(ByteBuffer from, Supplier<T> item) {
        return Stream.generate(item).limit(BinaryFields.natural(from)).toList();
    }
}
