package io.crossvenue.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The class path of a process that the lab starts: this process's own, less the lab itself for a router. */
public final class ClassPaths {
    private static final List<String> LAB_PACKAGES = List.of("virtual", "venue", "lab", "labcli", "testkit");

    private ClassPaths() {}

    public static String of(String role) {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .filter(entry -> !role.equals("router") || !holdsLab(entry))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static boolean holdsLab(Path entry) {
        try (URLClassLoader contents =
                new URLClassLoader(new URL[] {entry.toUri().toURL()}, null)) {
            return LAB_PACKAGES.stream().anyMatch(name -> contents.findResource("io/crossvenue/" + name + "/") != null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
