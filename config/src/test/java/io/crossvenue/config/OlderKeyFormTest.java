package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is here because only this module puts Bouncy Castle on the class path, as a router has it. */
class OlderKeyFormTest {
    @TempDir
    Path folder;

    @Test
    void aKeyInOpenSslsOlderFormIsReadAndCheckedAgainstItsCertificate() throws Exception {
        Authority ours = Authority.create("OURS", Stream.of("alder"));
        Path certificate =
                Files.writeString(folder.resolve("ours.pem"), ours.own().certificate());
        Path key = inOlderForm(ours, "ours.key");
        Path otherKey = inOlderForm(Authority.create("OTHER", Stream.of("alder")), "other.key");

        try (RealHost host = new RealHost()) {
            assertThat(host.newTlsPort(new Tls(certificate, certificate, key, false)))
                    .isNotNull();
            assertThatThrownBy(() -> host.newTlsPort(new Tls(certificate, certificate, otherKey, false)))
                    .hasMessageContaining("is not the key of");
        }
    }

    private Path inOlderForm(Authority authority, String name) throws IOException {
        PrivateKeyInfo key =
                (PrivateKeyInfo) new PEMParser(new StringReader(authority.own().key())).readObject();
        X509CertificateHolder certificate = (X509CertificateHolder)
                new PEMParser(new StringReader(authority.own().certificate())).readObject();
        ECPrivateKey withCurve = new ECPrivateKey(
                256,
                ECPrivateKey.getInstance(key.parsePrivateKey()).getKey(),
                certificate.getSubjectPublicKeyInfo().getPublicKeyData(),
                key.getPrivateKeyAlgorithm().getParameters());
        Path file = folder.resolve(name);
        try (PemWriter out = new PemWriter(Files.newBufferedWriter(file))) {
            out.writeObject(new PemObject("EC PRIVATE KEY", withCurve.getEncoded()));
        }
        return file;
    }
}
