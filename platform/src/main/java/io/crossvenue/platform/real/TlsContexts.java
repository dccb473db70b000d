package io.crossvenue.platform.real;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Tls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.interfaces.EdECKey;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS settings, read at once so that a bad file is found at the start. */
final class TlsContexts {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    /** Netty passes a key through a store in memory. The default kind would stretch an empty password each time. */
    private static final String KEY_STORE = "JKS";

    private final SslContext client;
    private final @Nullable SslContext server;

    TlsContexts(Tls tls, TlsProvider provider) {
        Path certificate = tls.certificate();
        Path key = tls.key();
        if ((certificate == null) != (key == null)) {
            throw new IllegalArgumentException("TLS needs a certificate and its key together");
        }
        try {
            SslContextBuilder asClient = SslContextBuilder.forClient()
                    .sslProvider(provider.netty)
                    .keyStoreType(KEY_STORE)
                    .protocols(PROTOCOLS)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .trustManager(tls.authority().toFile());
            if (certificate == null || key == null) {
                server = null;
            } else {
                CertifiedKey own = CertifiedKey.read(certificate, key);
                if (tls.mutual() && provider == TlsProvider.BORINGSSL && own.key() instanceof EdECKey) {
                    throw new IllegalArgumentException(key + " is an EdDSA key, which BoringSSL does not accept from"
                            + " the other end of a link. Use an ECDSA or RSA key");
                }
                asClient.keyManager(own.key(), own.chain());
                server = SslContextBuilder.forServer(own.key(), own.chain())
                        .sslProvider(provider.netty)
                        .keyStoreType(KEY_STORE)
                        .protocols(PROTOCOLS)
                        .trustManager(tls.authority().toFile())
                        .clientAuth(tls.mutual() ? ClientAuth.REQUIRE : ClientAuth.NONE)
                        .build();
            }
            client = asClient.build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot set up TLS from " + tls + ": " + e.getMessage(), e);
        }
    }

    /** Checks that the server's certificate names the host that was asked for. */
    SslHandler newClient(Address address) {
        return client.newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port());
    }

    HandshakeQueue newPort() {
        if (server == null) {
            throw new IllegalArgumentException("listening with TLS needs a certificate and its key");
        }
        return new HandshakeQueue(server);
    }
}
