package io.crossvenue.venuekalshi.wire;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.crypto.CryptoException;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.RSABlindedEngine;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.params.RSAKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;
import org.bouncycastle.crypto.signers.PSSSigner;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PublicKeyFactory;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** One half of an API key, Ed25519 or RSA. A signature covers a request's time, its method, and its path without the query. */
public final class SigningKey {
    public static final String ID_HEADER = "KALSHI-ACCESS-KEY";
    public static final String TIME_HEADER = "KALSHI-ACCESS-TIMESTAMP";
    public static final String SIGNATURE_HEADER = "KALSHI-ACCESS-SIGNATURE";

    private static final int SALT_BYTES = 32;

    private final AsymmetricKeyParameter key;

    public SigningKey(AsymmetricKeyParameter key) {
        if (!(key instanceof RSAKeyParameters
                || key instanceof Ed25519PrivateKeyParameters
                || key instanceof Ed25519PublicKeyParameters)) {
            throw new IllegalArgumentException("it is neither an Ed25519 nor an RSA key");
        }
        this.key = key;
    }

    /** Throws {@link IllegalArgumentException}, with a message that shows nothing of the key. */
    public static SigningKey ofPem(String pem) {
        try (PEMParser parser = new PEMParser(new StringReader(pem))) {
            Object read = parser.readObject();
            if (read instanceof SubjectPublicKeyInfo info) {
                return new SigningKey(PublicKeyFactory.createKey(info));
            } else if (read instanceof PEMKeyPair pair) {
                return new SigningKey(PrivateKeyFactory.createKey(pair.getPrivateKeyInfo()));
            } else if (read instanceof PrivateKeyInfo info) {
                return new SigningKey(PrivateKeyFactory.createKey(info));
            }
        } catch (IOException | IllegalStateException e) {
            throw new IllegalArgumentException("its PEM is damaged", e);
        }
        throw new IllegalArgumentException("it holds no unencrypted key in PEM form");
    }

    public boolean isPrivate() {
        return key.isPrivate();
    }

    public String sign(long millis, String method, String uri) {
        try {
            return Base64.getEncoder()
                    .encodeToString(signerOf(millis, method, uri).generateSignature());
        } catch (CryptoException e) {
            throw new IllegalStateException("the key cannot sign", e);
        }
    }

    public boolean verifies(long millis, String method, String uri, byte[] signature) {
        return signerOf(millis, method, uri).verifySignature(signature);
    }

    private Signer signerOf(long millis, String method, String uri) {
        Signer signer = key instanceof RSAKeyParameters
                ? new PSSSigner(new RSABlindedEngine(), new SHA256Digest(), SALT_BYTES)
                : new Ed25519Signer();
        byte[] signed = (millis + method + new QueryStringDecoder(uri).rawPath()).getBytes(StandardCharsets.UTF_8);
        signer.init(key.isPrivate(), key);
        signer.update(signed, 0, signed.length);
        return signer;
    }
}
