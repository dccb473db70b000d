package io.crossvenue.replication.log;

import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.LossWarning.Kind;
import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The newest warning of each kind that a replica knows of. They come last in a record, and none takes no bytes. */
public record LossWarnings(List<LossWarning> newest) {
    public static final LossWarnings NONE = new LossWarnings(List.of());
    private static final List<Kind> KINDS = List.of(Kind.UNWITNESSED_START, Kind.LOSS);

    public static LossWarnings of(LossWarning warning) {
        return new LossWarnings(List.of(warning));
    }

    /** Reads all the bytes that remain. */
    public static LossWarnings read(ByteBuffer from) {
        List<LossWarning> read = new ArrayList<>();
        while (from.hasRemaining()) {
            read.add(new LossWarning(
                    BinaryFields.oneOf(from, KINDS), BinaryFields.naturalLong(from), BinaryFields.text(from)));
        }
        return new LossWarnings(List.copyOf(read));
    }

    public void write(ByteBuffer to) {
        for (LossWarning warning : newest) {
            BinaryFields.putText(
                    to.put((byte) KINDS.indexOf(warning.kind())).putLong(warning.serial()), warning.text());
        }
    }

    public int encodedBytes() {
        int total = 0;
        for (LossWarning warning : newest) {
            total += 1 + Long.BYTES + Integer.BYTES + warning.text().getBytes(StandardCharsets.UTF_8).length;
        }
        return total;
    }

    public long highestSerial() {
        return newest.stream().mapToLong(LossWarning::serial).max().orElse(0);
    }

    /** 0 if there has been none of that kind. */
    public long serialOf(Kind kind) {
        return newest.stream()
                .filter(warning -> warning.kind() == kind)
                .mapToLong(LossWarning::serial)
                .max()
                .orElse(0);
    }

    /** Adds only those that were raised after all of these. An earlier one that these lack is of another history. */
    public LossWarnings followedBy(LossWarnings others) {
        return merge(new LossWarnings(others.newest.stream()
                .filter(warning -> warning.serial() > highestSerial())
                .toList()));
    }

    public LossWarnings merge(LossWarnings others) {
        Map<Kind, LossWarning> merged = new EnumMap<>(Kind.class);
        Stream.concat(newest.stream(), others.newest.stream())
                .forEach(warning -> merged.merge(
                        warning.kind(), warning, (kept, next) -> next.serial() > kept.serial() ? next : kept));
        return new LossWarnings(List.copyOf(merged.values()));
    }
}
