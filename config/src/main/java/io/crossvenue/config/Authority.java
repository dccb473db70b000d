package io.crossvenue.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's private certificate authority. Keys are P-256. */
final class Authority {
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    /** Apple's systems refuse a server's certificate that lasts any longer. */
    private static final Duration ISSUED_LIFE = Duration.ofDays(824);
    /** For machines whose clocks are behind. */
    private static final Duration BACKDATED = Duration.ofDays(1);

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    /** Empty if it may vouch for any. */
    private final List<String> domains;

    /** A certificate and its key. */
    record Pem(String certificate, String key) {}

    private Authority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
        domains = domainsOf(certificate);
    }

    /** Browsers will trust it, so it may vouch only for names in the domains of these hosts, and for no other site. */
    static Authority create(String identity, Stream<String> hosts) throws IOException, GeneralSecurityException {
        GeneralSubtree[] domains = Stream.concat(hosts, Stream.of("localhost"))
                .filter(host -> !IPAddress.isValid(bare(host)))
                .map(host -> host.split("\\.").length > 2 ? host.substring(host.indexOf('.') + 1) : host)
                .distinct()
                .map(domain -> new GeneralSubtree(new GeneralName(GeneralName.dNSName, domain)))
                .toArray(GeneralSubtree[]::new);
        KeyPair keys = newKeys();
        X500Name name = nameOf(identity);
        X509v3CertificateBuilder draft = draft(name, name, keys, OWN_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.nameConstraints, true, new NameConstraints(domains, null))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new Authority(signed(draft, keys.getPrivate()), keys.getPrivate());
    }

    static Authority read(Credentials from) throws IOException {
        return new Authority(
                parse(from.authority(), X509CertificateHolder.class),
                new JcaPEMKeyConverter().getPrivateKey(parse(from.key(Credentials.AUTHORITY), PrivateKeyInfo.class)));
    }

    void requireInDomains(Stream<String> hosts) {
        List<String> outside =
                hosts.filter(host -> !vouchesFor(host)).distinct().toList();
        if (!outside.isEmpty()) {
            throw new IllegalStateException(
                    "nothing was renewed: the cluster's authority can vouch only for IP addresses and for names in "
                            + domains + ", and not for " + outside
                            + ". Use such a name, or give the router a 'certificate' of your own");
        }
    }

    private boolean vouchesFor(String host) {
        return IPAddress.isValid(bare(host))
                || domains.isEmpty()
                || domains.stream().anyMatch(domain -> ("." + host.toLowerCase(Locale.ROOT)).endsWith("." + domain));
    }

    private static List<String> domainsOf(X509CertificateHolder certificate) {
        Extension constraints = certificate.getExtension(Extension.nameConstraints);
        if (constraints == null) {
            return List.of();
        }
        return Stream.of(NameConstraints.getInstance(constraints.getParsedValue())
                        .getPermittedSubtrees())
                .map(subtree -> subtree.getBase().getName().toString().toLowerCase(Locale.ROOT))
                .toList();
    }

    Pem own() throws IOException {
        return pem(certificate, key);
    }

    /** Only a router's certificate can be a client's, so a venue's cannot open a link to a router. */
    Pem issue(String holder, List<String> hosts, boolean router) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        // Clients would refuse the whole of a certificate that names a host outside the authority's domains.
        GeneralName[] names = hosts.stream()
                .filter(this::vouchesFor)
                .map(Authority::bare)
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = router
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder draft = draft(certificate.getSubject(), named(holder), keys, ISSUED_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        return pem(signed(draft, key), keys.getPrivate());
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys, Duration life)
            throws IOException, GeneralSecurityException {
        Instant from = Instant.now().minus(BACKDATED);
        BigInteger serial = new BigInteger(127, new SecureRandom()).add(BigInteger.ONE);
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(from), Date.from(from.plus(life)), subject, keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder signed(X509v3CertificateBuilder draft, PrivateKey by)
            throws GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(by));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static String bare(String host) {
        return host.replaceAll("[\\[\\]]", "");
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    /** Whether the file is the certificate of this cluster's authority. */
    static boolean isOf(Path certificate, String identity) throws IOException {
        return parse(certificate, X509CertificateHolder.class).getSubject().equals(nameOf(identity));
    }

    private static X500Name nameOf(String identity) {
        return named("Crossvenue cluster " + identity);
    }

    private static X500Name named(String name) {
        return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
    }

    private static Pem pem(X509CertificateHolder certificate, PrivateKey key) throws IOException {
        return new Pem(text(certificate), text(new JcaPKCS8Generator(key, null)));
    }

    private static String text(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static <T> T parse(Path file, Class<T> type) throws IOException {
        try (Reader reader = Files.newBufferedReader(file);
                PEMParser parser = new PEMParser(reader)) {
            Object found = parser.readObject();
            if (!type.isInstance(found)) {
                throw new IOException(file + " is not as init wrote it");
            }
            return type.cast(found);
        }
    }
}
