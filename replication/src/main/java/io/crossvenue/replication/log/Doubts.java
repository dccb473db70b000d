package io.crossvenue.replication.log;

import io.crossvenue.replication.HistoryDoubt;
import io.crossvenue.replication.HistoryDoubt.Kind;
import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The newest doubt of each kind that a replica knows of. They come last in a record, and none takes no bytes. */
public record Doubts(List<HistoryDoubt> newest) {
    public static final Doubts NONE = new Doubts(List.of());
    private static final List<Kind> KINDS = List.of(Kind.UNWITNESSED_START, Kind.LOSS);

    public static Doubts of(HistoryDoubt doubt) {
        return new Doubts(List.of(doubt));
    }

    /** Reads all the bytes that remain. */
    public static Doubts read(ByteBuffer from) {
        List<HistoryDoubt> read = new ArrayList<>();
        while (from.hasRemaining()) {
            read.add(new HistoryDoubt(
                    BinaryFields.oneOf(from, KINDS), BinaryFields.naturalLong(from), BinaryFields.text(from)));
        }
        return new Doubts(List.copyOf(read));
    }

    public void write(ByteBuffer to) {
        for (HistoryDoubt doubt : newest) {
            BinaryFields.putText(to.put((byte) KINDS.indexOf(doubt.kind())).putLong(doubt.serial()), doubt.text());
        }
    }

    public int encodedBytes() {
        int total = 0;
        for (HistoryDoubt doubt : newest) {
            total += 1 + Long.BYTES + Integer.BYTES + doubt.text().getBytes(StandardCharsets.UTF_8).length;
        }
        return total;
    }

    public long highestSerial() {
        return newest.stream().mapToLong(HistoryDoubt::serial).max().orElse(0);
    }

    /** 0 if there has been none of that kind. */
    public long serialOf(Kind kind) {
        return newest.stream()
                .filter(doubt -> doubt.kind() == kind)
                .mapToLong(HistoryDoubt::serial)
                .max()
                .orElse(0);
    }

    public Doubts merge(Doubts others) {
        Map<Kind, HistoryDoubt> merged = new EnumMap<>(Kind.class);
        Stream.concat(newest.stream(), others.newest.stream())
                .forEach(doubt ->
                        merged.merge(doubt.kind(), doubt, (kept, next) -> next.serial() > kept.serial() ? next : kept));
        return new Doubts(List.copyOf(merged.values()));
    }
}
