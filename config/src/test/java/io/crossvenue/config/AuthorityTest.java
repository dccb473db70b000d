package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.junit.jupiter.api.Test;

class AuthorityTest {
    @Test
    void itMayVouchOnlyForTheClustersOwnDomains() throws Exception {
        Authority authority = Authority.create(
                "TEST", Stream.of("r0.desk.example", "r1.desk.example", "alder", "desk.test", "192.0.2.1", "[::1]"));

        X509CertificateHolder own = (X509CertificateHolder)
                new PEMParser(new StringReader(authority.own().certificate())).readObject();

        assertThat(NameConstraints.getInstance(
                                own.getExtension(Extension.nameConstraints).getParsedValue())
                        .getPermittedSubtrees())
                .extracting(subtree -> subtree.getBase().getName().toString())
                .containsExactly("desk.example", "alder", "desk.test", "localhost");
    }
}
