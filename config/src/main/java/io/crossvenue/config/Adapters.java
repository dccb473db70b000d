package io.crossvenue.config;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/** Finds a venue's adapter by its name, in the jar that the configuration names or else among the router's own. */
final class Adapters {
    private static final ClassLoader OWN = VenueAdapter.class.getClassLoader();

    /** Each jar has one loader, because a native library can belong to only one. */
    private final Map<Path, ClassLoader> loaders = new HashMap<>();

    /** Returns a new instance. */
    synchronized VenueAdapter load(String name, @Nullable Path jar) {
        ClassLoader loader = jar == null ? OWN : loaders.computeIfAbsent(jar, Adapters::open);
        JarContext context = new JarContext(loader);
        List<VenueAdapter> all;
        try {
            all = context.inside(() -> ServiceLoader.load(VenueAdapter.class, loader).stream()
                    .filter(provider -> loader.equals(provider.type().getClassLoader()))
                    .map(ServiceLoader.Provider::get)
                    .map(adapter -> jar == null ? adapter : context.around(adapter))
                    .toList());
        } catch (ServiceConfigurationError | LinkageError e) {
            throw unloadable(jar, e);
        }
        Refusal.require(
                !all.isEmpty(),
                "jar " + jar + " names no adapter of its own in META-INF/services/" + VenueAdapter.class.getName());
        VenueAdapter found = all.stream()
                .filter(adapter -> adapter.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new Refusal(
                        Refusal.Kind.INVALID,
                        "adapter must be one of "
                                + all.stream().map(VenueAdapter::name).toList() + ", not '" + name + "'"
                                + (jar == null ? "; another one needs its jar" : "")));
        requireHundredths(found, jar);
        return found;
    }

    /** An adapter for a release up to 0.4.0 counts whole contracts, so it would trade 100 times what it is asked to. */
    private static void requireHundredths(VenueAdapter adapter, @Nullable Path jar) {
        long step;
        try {
            step = adapter.sizeStepHundredths();
        } catch (AbstractMethodError e) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "jar " + jar + " was built for Crossvenue 0.4.0 or earlier, which counted whole contracts."
                            + " Sizes are now in hundredths: convert the adapter as the changelog says, and build it again");
        }
        Refusal.require(
                step > 0 && Sizes.ONE % step == 0,
                "the sizeStepHundredths of adapter '" + adapter.name() + "' must divide 100");
    }

    private static ClassLoader open(Path jar) {
        Refusal.require(Files.isReadable(jar), "jar " + jar + " is missing or unreadable");
        try {
            // A class loader would take a damaged jar for an empty one.
            new JarFile(jar.toFile()).close();
            return new URLClassLoader(new URL[] {jar.toUri().toURL()}, OWN);
        } catch (IOException e) {
            throw unloadable(jar, e);
        }
    }

    private static Refusal unloadable(@Nullable Path jar, Throwable failure) {
        String cause = failure.getCause() == null ? "" : " (" + failure.getCause() + ")";
        return new Refusal(Refusal.Kind.INVALID, "jar " + jar + " cannot be loaded: " + failure + cause);
    }
}
