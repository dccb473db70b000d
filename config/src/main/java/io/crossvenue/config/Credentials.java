package io.crossvenue.config;

import io.crossvenue.platform.Tls;
import java.nio.file.Path;

/** A folder of certificates and their keys. It is apart from the data folder, so that it outlives a lost disk. */
public record Credentials(Path folder) {
    static final String AUTHORITY = "ca";

    /** The cluster's own certificate authority, which clients trust. */
    public Path authority() {
        return certificate(AUTHORITY);
    }

    public Tls router(int id, boolean mutual) {
        return new Tls(authority(), certificate(routerName(id)), key(routerName(id)), mutual);
    }

    /** For a simulated venue to serve with. It lets in only this cluster's routers. */
    public Tls venue(String name) {
        return new Tls(authority(), certificate(venueName(name)), key(venueName(name)), true);
    }

    static String routerName(int id) {
        return "router-" + id;
    }

    static String venueName(String name) {
        return "venue-" + name;
    }

    Path certificate(String holder) {
        return folder.resolve(holder + ".pem");
    }

    Path key(String holder) {
        return folder.resolve(holder + ".key");
    }
}
