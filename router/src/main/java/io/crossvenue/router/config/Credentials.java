package io.crossvenue.router.config;

import io.crossvenue.platform.Tls;
import java.nio.file.Path;

/** The folder of certificates, their keys and the first operator's key hash. It outlives any data folder. */
public record Credentials(Path folder) {
    /** The name of the operator that {@code init} makes. */
    public static final String OPERATOR = "operator";

    /** The cluster's own certificate authority, which clients trust. */
    public Path authority() {
        return certificate("ca");
    }

    public Path operatorKeyHash() {
        return folder.resolve("operator.sha256");
    }

    public Tls router(int id, boolean mutual) {
        return new Tls(authority(), certificate("router-" + id), key("router-" + id), mutual);
    }

    /** For a simulated venue to serve with. It lets in only this cluster's routers. */
    public Tls venue(String name) {
        return new Tls(authority(), certificate("venue-" + name), key("venue-" + name), true);
    }

    Path certificate(String holder) {
        return folder.resolve(holder + ".pem");
    }

    Path key(String holder) {
        return folder.resolve(holder + ".key");
    }
}
