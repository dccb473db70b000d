package io.crossvenue.outside.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The records of a small run that keeps every promise, and ways to spoil them. A line is named by its time. */
final class Records {
    private static final Path CLEAN = Path.of("src/test/resources/clean");

    private final List<String> client = new ArrayList<>(Files.readAllLines(CLEAN.resolve("client.jsonl")));
    private final List<String> venue = new ArrayList<>(Files.readAllLines(CLEAN.resolve("alder.jsonl")));

    Records() throws IOException {}

    void replace(long t, String from, String to) {
        String line = line(t);
        assertThat(line).contains(from);
        for (List<String> lines : List.of(client, venue)) {
            lines.replaceAll(each -> each.equals(line) ? line.replace(from, to) : each);
        }
    }

    void drop(long t) {
        replace(t, line(t), "");
    }

    void dropVenueRecord() {
        venue.clear();
    }

    History read(Path folder) throws IOException {
        return History.read(
                List.of(Files.write(folder.resolve("client.jsonl"), client)),
                List.of(Files.write(folder.resolve("alder.jsonl"), venue)),
                0);
    }

    private String line(long t) {
        List<String> both = new ArrayList<>(client);
        both.addAll(venue);
        both.removeIf(line -> !line.startsWith("{\"t\":" + t + ","));
        assertThat(both).hasSize(1);
        return both.get(0);
    }
}
