package io.crossvenue.outside.client;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command line of {@code trade}. */
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class ClientOptions {
    @Option(names = "--url", required = true, split = ",", description = "Every router's HTTP address.")
    List<URI> urls;

    @Option(
            names = "--fix",
            split = ",",
            description = "Every router's FIX host:port. Without it, nothing goes over FIX.")
    List<String> fixAddresses = new ArrayList<>();

    @Option(
            names = "--operator-key-file",
            required = true,
            description = "The client makes its own traders with this key.")
    Path operatorKeyFile;

    @Option(names = "--ca", description = "The cluster's ca.pem, for TLS.")
    @Nullable
    Path authority;

    @Option(names = "--record", required = true, description = "The file to write. It must not exist.")
    Path record;

    @Option(
            names = "--contracts",
            split = ",",
            defaultValue = "C0,C1,C2,C3,C4,C5,C6,C7",
            description = "Default: C0 to C7.")
    List<String> contracts;

    @Option(names = "--seconds", description = "How long to send orders. Default: 60.")
    int seconds = 60;

    @Option(names = "--stop-file", description = "Stop sending orders sooner, once this file exists.")
    @Nullable
    Path stopFile;

    @Option(names = "--per-sec", description = "Orders a second. Default: 30.")
    int perSec = 30;

    @Option(names = "--traders", description = "Default: 12.")
    int traders = 12;
}
