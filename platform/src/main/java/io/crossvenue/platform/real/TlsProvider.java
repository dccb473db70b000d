package io.crossvenue.platform.real;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who does the arithmetic of TLS. Every context names one, since Netty would choose by what is on the class path. */
public enum TlsProvider {
    JDK(SslProvider.JDK),
    /** A handshake costs well under half of the JDK's, and needs no compiler to get there. */
    BORINGSSL(SslProvider.OPENSSL);

    private static final Logger LOG = LoggerFactory.getLogger(TlsProvider.class);
    private static final String UNPACK_IN = "io.netty.native.workdir";

    final SslProvider netty;

    TlsProvider(SslProvider netty) {
        this.netty = netty;
    }

    /**
     * BoringSSL, if this machine can run it. Call it before any loop is made: Netty decides only once where it unpacks
     * its libraries, epoll's included.
     *
     * @param spare where to unpack them if the temporary folder is mounted {@code noexec}
     */
    public static TlsProvider fastest(Path spare) {
        if (!temporaryFolderAllowsPrograms() && allowsPrograms(spare)) {
            System.getProperties().putIfAbsent(UNPACK_IN, spare.toAbsolutePath().toString());
        }
        if (OpenSsl.isAvailable()) {
            return BORINGSSL;
        }
        LOG.warn(
                "BoringSSL cannot be loaded, so traders' TLS handshakes will be slow after a failover: {}",
                String.valueOf(OpenSsl.unavailabilityCause()));
        return JDK;
    }

    /** Loads BoringSSL ahead of {@link #fastest}, unless that must choose another folder for it. Any thread may call it. */
    public static void preload() {
        if (temporaryFolderAllowsPrograms()) {
            OpenSsl.isAvailable();
        }
    }

    private static boolean temporaryFolderAllowsPrograms() {
        return allowsPrograms(Path.of(System.getProperty("java.io.tmpdir")));
    }

    private static boolean allowsPrograms(Path folder) {
        try {
            Path trial = Files.createTempFile(folder, "crossvenue", ".trial");
            boolean allowed = trial.toFile().setExecutable(true) && Files.isExecutable(trial);
            Files.delete(trial);
            return allowed;
        } catch (IOException unusable) {
            return false;
        }
    }
}
