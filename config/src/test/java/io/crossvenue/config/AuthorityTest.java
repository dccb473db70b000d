package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.StringReader;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AuthorityTest {
    @Test
    void itMayVouchOnlyForTheClustersOwnDomains() throws Exception {
        assertThat(domainsFor("r0.desk.example", "r1.desk.example", "alder", "desk.test", "192.0.2.1", "[::1]"))
                .containsExactly("desk.example", "alder", "desk.test", "localhost");
    }

    @Test
    @ExpectedToFail(
            value = "a host's domain is its name without the first label",
            withExceptions = MultipleFailuresError.class)
    void aPublicSuffixIsNoneOfThem() throws Exception {
        List<String> domains = domainsFor("desk.co.uk");

        assertSoftly(softly -> softly.assertThat(domains).doesNotContain("co.uk"));
    }

    private static List<String> domainsFor(String... hosts) throws Exception {
        Authority authority = Authority.create("TEST", Stream.of(hosts));
        X509CertificateHolder own = (X509CertificateHolder)
                new PEMParser(new StringReader(authority.own().certificate())).readObject();
        return Stream.of(NameConstraints.getInstance(
                                own.getExtension(Extension.nameConstraints).getParsedValue())
                        .getPermittedSubtrees())
                .map(subtree -> subtree.getBase().getName().toString())
                .toList();
    }
}
