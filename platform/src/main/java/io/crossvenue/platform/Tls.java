package io.crossvenue.platform;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One end's TLS settings, as PEM files.
 *
 * @param authority the certificate that must have signed the other end's
 * @param certificate this end's certificate; a client needs one only if the server is {@code mutual}
 * @param mutual whether a server demands a certificate of its clients
 */
public record Tls(
        Path authority,
        @Nullable Path certificate,
        @Nullable Path key,
        boolean mutual) {}
