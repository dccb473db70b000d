package io.crossvenue.server;

import java.util.List;

/** Subcommands from jars that a router does not need. {@link Crossvenue} finds them with {@link java.util.ServiceLoader}. */
public interface ExtraCommands {

    /** Classes that picocli can run. */
    List<Class<?>> commands();
}
