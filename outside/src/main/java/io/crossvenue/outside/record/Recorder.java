package io.crossvenue.outside.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes the client's record, from any thread. */
public final class Recorder implements AutoCloseable {
    private final Writer out;
    private boolean closed;

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    /** What is heard after the record has closed is no part of the run. */
    public synchronized void write(Event event) {
        if (closed) {
            return;
        }
        try {
            out.write(Json.write(event) + "\n");
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        out.close();
    }
}
