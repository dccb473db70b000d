package io.crossvenue.lab.audit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Brings together the lines that share a label, for records of any length. With one pile they stay in memory. With more
 * they are dealt into scratch files, and only one pile is in memory at a time.
 */
final class LinePartitions implements AutoCloseable {
    private final Function<Line, String> label;
    private final List<Line> inMemory = new ArrayList<>();
    private final List<Pile> onDisk = new ArrayList<>();

    LinePartitions(int count, Path scratch, Function<Line, String> label) throws IOException {
        this.label = label;
        for (int i = 0; count > 1 && i < count; i++) {
            onDisk.add(new Pile(Files.createTempFile(scratch, "audit", ".tmp")));
        }
    }

    void add(Line line) {
        if (onDisk.isEmpty()) {
            inMemory.add(line);
            return;
        }
        Pile pile =
                onDisk.get(Math.floorMod((label.apply(line).hashCode() * 0x9E3779B97F4A7C15L) >>> 32, onDisk.size()));
        try {
            line.writeTo(pile.out);
            pile.lines++;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives up each label's lines, in the order in which they were added. */
    void drain(Consumer<List<Line>> groups) throws IOException {
        group(inMemory, groups);
        for (Pile pile : onDisk) {
            pile.out.flush();
            try (DataInputStream in =
                    new DataInputStream(new BufferedInputStream(Channels.newInputStream(pile.file.position(0))))) {
                for (long i = 0; i < pile.lines; i++) {
                    inMemory.add(Line.readFrom(in));
                }
            }
            group(inMemory, groups);
        }
    }

    private void group(List<Line> lines, Consumer<List<Line>> groups) {
        Map<String, List<Line>> byLabel = new LinkedHashMap<>();
        for (Line line : lines) {
            byLabel.computeIfAbsent(label.apply(line), first -> new ArrayList<>(4))
                    .add(line);
        }
        lines.clear();
        byLabel.values().forEach(groups);
    }

    @Override
    public void close() throws IOException {
        for (Pile pile : onDisk) {
            pile.file.close();
        }
    }

    private static final class Pile {
        final FileChannel file;
        final DataOutputStream out;
        long lines;

        Pile(Path path) throws IOException {
            file = FileChannel.open(
                    path, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
            out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16));
        }
    }
}
