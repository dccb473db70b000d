package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Tls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsTest {
    private static final String PASSWORD = "password";

    @TempDir
    static Path folder;

    private static Tls ours;
    private static Tls misnamed;

    private final RealHost host = new RealHost();
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();

    @BeforeAll
    static void makeCertificates() throws Exception {
        ours = selfSigned("ours", "ip:127.0.0.1");
        misnamed = selfSigned("misnamed", "dns:other.invalid");
    }

    private static Tls selfSigned(String name, String subject) throws Exception {
        Path store = folder.resolve(name + ".p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", store.toString()));
        command.addAll(List.of(
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                name,
                "-dname",
                "CN=" + name,
                "-ext",
                "san=" + subject,
                "-storepass",
                PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
        Path certificate =
                pem(name + ".crt", "CERTIFICATE", keys.getCertificate(name).getEncoded());
        Path key = pem(
                name + ".key",
                "PRIVATE KEY",
                keys.getKey(name, PASSWORD.toCharArray()).getEncoded());
        return new Tls(certificate, certificate, key, true);
    }

    private static Path pem(String file, String label, byte[] bytes) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(bytes);
        return Files.writeString(
                folder.resolve(file), "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
    }

    private void connect(Tls serverTls, Tls clientTls) {
        Address address = host.network(serverTls)
                .listen(host.newLoop("server"), new Address("127.0.0.1", 0), () -> server)
                .address();
        host.network(clientTls).connect(host.newLoop("client"), address, client);
    }

    @AfterEach
    void close() {
        host.close();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void trustedEndsTalkEvenAfterAMove() throws Exception {
        RecordingHandler moved = new RecordingHandler();
        byte[] payload = new byte[300_000];
        new SplittableRandom(1).nextBytes(payload);
        server.opened.thenAccept(connection -> connection.moveTo(host.newLoop("other"), moved));
        client.opened.thenAccept(connection -> connection.send(ByteBuffer.wrap(payload)));

        connect(ours, ours);

        while (moved.bytes.size() < payload.length) {
            Thread.sleep(5);
        }
        assertThat(moved.bytes.toByteArray()).isEqualTo(payload);
    }

    @Test
    void aTrustedCertificateForAnotherHostIsRefused() throws Exception {
        connect(misnamed, misnamed);

        assertThat(client.closed.get()).contains("TLS handshake failed", "127.0.0.1");
        assertThat(client.opened).isNotDone();
    }

    @Test
    void aMutualServerTurnsAwayAClientThatItsAuthorityDidNotSign() throws Exception {
        connect(ours, new Tls(ours.authority(), misnamed.certificate(), misnamed.key(), false));

        client.closed.get();
        assertThat(server.opened).isNotDone();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored")
    void whatAnEndWithoutTlsSentIsNotRepeatedInTheReason() throws Exception {
        server.opened.thenAccept(connection -> connection.send(StandardCharsets.UTF_8.encode("554=a secret key")));

        connect(null, ours);

        assertThat(client.closed.get()).isEqualTo("TLS handshake failed: the other end is not using TLS");
    }

    @Test
    void aMissingFileIsNamedAtOnce() {
        assertThatThrownBy(() -> host.network(new Tls(folder.resolve("absent.crt"), null, null, false)))
                .hasMessageContaining("absent.crt");
    }

    @Test
    void aKeyThatIsNotItsCertificatesIsRefusedAtTheStart() {
        assertThatThrownBy(() -> host.network(new Tls(ours.authority(), ours.certificate(), misnamed.key(), false)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(misnamed.key() + " is not the key of");
    }
}
