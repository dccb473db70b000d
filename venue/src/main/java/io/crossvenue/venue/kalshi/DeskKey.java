package io.crossvenue.venue.kalshi;

import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyInfoFactory;

/** The desk's API key at a simulated venue. Unless the settings give one, it follows from the seed, so it is no secret. */
public final class DeskKey {
    private static final long SKEW_MAX_MILLIS = 30_000;

    private final SigningKey publicHalf;

    DeskKey(VenueConfig config) {
        String pem = config.venue().publicKey();
        publicHalf = pem == null ? new SigningKey(ofSeed(config).generatePublicKey()) : SigningKey.ofPem(pem);
        if (publicHalf.isPrivate()) {
            throw new IllegalArgumentException("publicKey must be the public half of a key");
        }
    }

    /** The private half of the key that follows from the seed. */
    public static String privatePem(VenueConfig config) {
        try {
            byte[] encoded =
                    PrivateKeyInfoFactory.createPrivateKeyInfo(ofSeed(config)).getEncoded();
            return "-----BEGIN PRIVATE KEY-----\n" + Base64.getMimeEncoder().encodeToString(encoded)
                    + "\n-----END PRIVATE KEY-----\n";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws an {@link ApiError} unless the request is signed and recent. Any id of a key is taken. */
    void check(FullHttpRequest request, long wallMicros) {
        HttpHeaders headers = request.headers();
        boolean valid;
        try {
            long millis = Long.parseLong(headers.get(SigningKey.TIME_HEADER, ""));
            byte[] signature = Base64.getDecoder().decode(headers.get(SigningKey.SIGNATURE_HEADER, ""));
            valid = headers.contains(SigningKey.ID_HEADER)
                    && Math.abs(millis - wallMicros / 1_000) <= SKEW_MAX_MILLIS
                    && publicHalf.verifies(millis, request.method().name(), request.uri(), signature);
        } catch (IllegalArgumentException e) {
            valid = false;
        }
        if (!valid) {
            throw new ApiError(401, "authentication_error");
        }
    }

    private static Ed25519PrivateKeyParameters ofSeed(VenueConfig config) {
        byte[] secret = new byte[Ed25519PrivateKeyParameters.KEY_SIZE];
        Streams.of(config.seed(), "key at " + config.name()).nextBytes(secret);
        return new Ed25519PrivateKeyParameters(secret);
    }
}
