package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;

/** Traders' and operators' keys. Only their hashes are stored. */
public final class Keys {
    private static final int RANDOM_BYTES = 24;
    public static final int LENGTH_MIN = 16;
    public static final int LENGTH_MAX = 128;
    private static final String NOBODYS = "-".repeat(64);

    private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(Keys::newDigest);

    private Keys() {}

    /** 192 random bits, in characters that need no quoting in a header, a FIX field, a shell or a spreadsheet. */
    public static String newKey() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return "cv_" + HexFormat.of().formatHex(bytes);
    }

    /** SHA-256 in hex. It needs no salt or stretching, because keys are long and random. */
    public static String hash(String key) {
        return HexFormat.of().formatHex(DIGESTS.get().digest(key.getBytes(StandardCharsets.UTF_8)));
    }

    /** The {@link #hash} of a part of a text, as bytes. */
    public static byte[] digest(byte[] text, int from, int to) {
        MessageDigest digest = DIGESTS.get();
        digest.update(text, from, to - from);
        return digest.digest();
    }

    /** The hash by which a caller's key is looked up. A key that is too short gets nobody's, even if the desk has its own. */
    public static String hashOfPresented(String key) {
        return key.length() < LENGTH_MIN ? NOBODYS : hash(key);
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The hash of a key that someone else chose, or a {@link Refusal} that does not show it. */
    public static String hashOfChosen(String key) {
        Refusal.require(
                key.length() >= LENGTH_MIN && key.length() <= LENGTH_MAX && key.matches("[!-~]+"),
                "key must be " + LENGTH_MIN + " to " + LENGTH_MAX + " ASCII characters without spaces");
        return hash(key);
    }

    public static String checkedHash(String hash) {
        Refusal.require(hash.matches("[0-9a-fA-F]{64}"), "keyHash must be a key's SHA-256, as 64 hex digits");
        Refusal.require(
                Stream.of("", "\n", "\r\n").map(Keys::hash).noneMatch(hash::equalsIgnoreCase),
                "keyHash is the SHA-256 of an empty key; check that the key was set before it was hashed");
        return hash.toLowerCase(Locale.ROOT);
    }
}
