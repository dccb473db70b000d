package io.crossvenue.venuekalshi;

import io.crossvenue.venuekalshi.wire.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the private half of an API key. Each failure is an {@link IllegalArgumentException} that names the file. */
final class KeyFile {
    private KeyFile() {}

    static @Nullable SigningKey readIfPresent(Path file) {
        return Files.exists(file) ? read(file) : null;
    }

    static SigningKey read(Path file) {
        try {
            SigningKey key = SigningKey.ofPem(Files.readString(file));
            if (!key.isPrivate()) {
                throw new IllegalArgumentException("it holds only a public key");
            }
            return key;
        } catch (IOException e) {
            throw new IllegalArgumentException("keyFile " + file + " is missing or unreadable", e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("keyFile " + file + " cannot be used: " + e.getMessage(), e);
        }
    }
}
