package io.crossvenue.lab;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The repository's {@code scenarios/} and {@code jvm/} folders, as the build packed them into this jar. */
public final class Packaged {
    private Packaged() {}

    public static String text(String path) {
        try (InputStream in = Objects.requireNonNull(Packaged.class.getResourceAsStream("/" + path), path)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
