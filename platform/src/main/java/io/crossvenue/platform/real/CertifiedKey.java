package io.crossvenue.platform.real;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A private key, and the chain of certificates whose first is for that key. */
record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
    private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

    /** Netty would take any key, and then fail every handshake. */
    static CertifiedKey read(Path certificate, Path key) {
        String mismatch = key + " is not the key of the first certificate in " + certificate;
        try {
            List<X509Certificate> chain = NettyPem.chain(certificate);
            PublicKey certified = chain.get(0).getPublicKey();
            PrivateKey secret = KeyFactory.getInstance(certified.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(pkcs8(key)));
            Signature signature = Signature.getInstance(
                    switch (certified.getAlgorithm()) {
                        case "EC" -> "SHA256withECDSA";
                        case "RSA" -> "SHA256withRSA";
                        default -> certified.getAlgorithm();
                    });
            signature.initSign(secret);
            // The JDK fails to verify an EdDSA signature of nothing.
            signature.update(certified.getEncoded());
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            signature.update(certified.getEncoded());
            if (!signature.verify(signed)) {
                throw new IllegalArgumentException(mismatch);
            }
            return new CertifiedKey(secret, chain);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException(mismatch + ": " + e.getMessage(), e);
        }
    }

    /** Only OpenSSL's older forms go to Netty, which first loads Bouncy Castle: that is a fifth of a router's start. */
    private static byte[] pkcs8(Path key) throws GeneralSecurityException, IOException {
        Matcher block = PKCS8.matcher(Files.readString(key, StandardCharsets.ISO_8859_1));
        return block.find() ? Base64.getMimeDecoder().decode(block.group(1)) : NettyPem.pkcs8(key);
    }

    /** Netty lends its readers only to subclasses. */
    private abstract static class NettyPem extends SslContext {
        static List<X509Certificate> chain(Path file) throws GeneralSecurityException {
            return List.of(toX509Certificates(file.toFile()));
        }

        static byte[] pkcs8(Path file) throws GeneralSecurityException, IOException {
            return toPrivateKey(file.toFile(), null).getEncoded();
        }
    }
}
