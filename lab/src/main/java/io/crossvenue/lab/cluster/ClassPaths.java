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
    private static final List<String> LAB_PACKAGES = List.of("virtual", "venue", "lab", "cli", "testkit");
    private static final int LAUNCHER_FOLDERS = 2;

    private ClassPaths() {}

    public static String of(String role) {
        List<Path> all = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .toList();
        // The launcher has the product's jars in one folder and the lab's in another, which keeps the command short.
        boolean folders = all.size() > LAUNCHER_FOLDERS
                && all.stream().map(Path::getParent).distinct().count() <= LAUNCHER_FOLDERS;
        return all.stream()
                .filter(entry -> !role.equals("router") || !holdsLab(entry))
                .map(entry -> (folders ? entry.resolveSibling("*") : entry).toString())
                .distinct()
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
