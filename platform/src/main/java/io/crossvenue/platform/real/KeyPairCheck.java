package io.crossvenue.platform.real;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;

/** Whether a key is its certificate's. It extends {@link SslContext} only to read PEM files as Netty does. */
abstract class KeyPairCheck extends SslContext {
    private KeyPairCheck() {}

    /** Netty takes any key, and then fails every handshake. */
    static void require(Path certificate, Path key) {
        String mismatch = key + " is not the key of the first certificate in " + certificate;
        try {
            PublicKey certified = toX509Certificates(certificate.toFile())[0].getPublicKey();
            // Netty may have read it with Bouncy Castle, whose keys the JDK does not sign with.
            PrivateKey secret = KeyFactory.getInstance(certified.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            toPrivateKey(key.toFile(), null).getEncoded()));
            Signature signature = Signature.getInstance(
                    switch (certified.getAlgorithm()) {
                        case "EC" -> "SHA256withECDSA";
                        case "RSA" -> "SHA256withRSA";
                        default -> certified.getAlgorithm();
                    });
            signature.initSign(secret);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            if (!signature.verify(signed)) {
                throw new IllegalArgumentException(mismatch);
            }
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException(mismatch + ": " + e.getMessage(), e);
        }
    }
}
