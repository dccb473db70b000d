package io.crossvenue.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that calls a running cluster, and prints the answer as tables or as the API's own JSON. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class ApiCommand implements Callable<Integer> {
    @Option(names = "--json", description = "Print JSON, for programs.")
    protected boolean json;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions target;

    private int exitCode;

    protected abstract void run(ApiClient api) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        run(target.connect(needsOperator()));
        out().flush();
        return exitCode;
    }

    /** Decides which of cluster.json's keys is the default. */
    protected boolean needsOperator() {
        return spec.qualifiedName().contains(" admin ");
    }

    /** The name that the command was registered under, for a class that serves two. */
    protected final String name() {
        return spec.name();
    }

    protected final PrintWriter out() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    protected final JsonNode clusterFile() throws IOException {
        return target.described();
    }

    protected final void failAfterwards() {
        exitCode = 1;
    }

    protected final void show(JsonNode answer, BiConsumer<Printer, JsonNode> forPeople) {
        if (json) {
            out().println(answer);
        } else {
            forPeople.accept(new Printer(out()), answer);
        }
    }

    protected final void printFile(Path file) throws IOException {
        try (var rows = Files.newBufferedReader(file)) {
            rows.transferTo(out());
        }
        if (out().checkError()) {
            throw new IOException("the export could not be written to standard output");
        }
    }

    protected static ObjectNode body() {
        return ApiClient.JSON.createObjectNode();
    }
}
