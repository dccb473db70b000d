package io.crossvenue.config;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.Refusal;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Finds a venue's adapter by its name, among the router's own and those in a jar that the configuration names. */
final class Adapters {
    private Adapters() {}

    static VenueAdapter load(String name, @Nullable Path jar) {
        Refusal.require(jar == null || Files.isReadable(jar), "jar " + jar + " is missing or unreadable");
        List<VenueAdapter> all;
        try {
            ClassLoader own = VenueAdapter.class.getClassLoader();
            ClassLoader loader = jar == null
                    ? own
                    : new URLClassLoader(new URL[] {jar.toUri().toURL()}, own);
            all = ServiceLoader.load(VenueAdapter.class, loader).stream()
                    .map(ServiceLoader.Provider::get)
                    .toList();
        } catch (MalformedURLException | ServiceConfigurationError | LinkageError e) {
            throw new Refusal(Refusal.Kind.INVALID, "jar " + jar + " cannot be loaded: " + e);
        }
        return all.stream()
                .filter(adapter -> adapter.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new Refusal(
                        Refusal.Kind.INVALID,
                        "adapter must be one of "
                                + all.stream().map(VenueAdapter::name).toList() + ", not '" + name
                                + "'; another one needs its jar"));
    }
}
