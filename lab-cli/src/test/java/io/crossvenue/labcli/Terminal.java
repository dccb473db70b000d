package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.server.Crossvenue;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs the command in this process, against a test cluster. */
public record Terminal(TestCluster cluster) {
    public record Run(int exit, String out, String err) {}

    /** Words are split at spaces. */
    public static Run execute(String line, String... more) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Crossvenue.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.concat(Stream.of(line.split(" ")), Stream.of(more))
                        .toArray(String[]::new));
        return new Run(exit, out.toString(), err.toString());
    }

    public Run run(String line) {
        return execute(line, "--cluster", cluster.file().toString());
    }

    public String ok(String line) {
        Run run = run(line);
        assertThat(run.exit()).as("%s: %s", line, run).isZero();
        return run.out();
    }

    public JsonNode json(String line) throws IOException {
        return ApiClient.JSON.readTree(ok(line + " --json"));
    }

    public String refused(String line) {
        Run run = run(line);
        assertThat(run.exit()).as("%s: %s", line, run).isNotZero();
        return run.err();
    }

    /** Repeats a command until its output shows the text, whatever the spacing. The test's timeout ends the wait. */
    public void await(String line, String text) throws InterruptedException {
        String shown = ok(line);
        try {
            while (!shown.replaceAll(" +", " ").contains(text)) {
                Thread.sleep(50);
                shown = ok(line);
            }
        } catch (InterruptedException | AssertionError e) {
            e.addSuppressed(new AssertionError("'" + text + "' never came. The last output was:\n" + shown));
            throw e;
        }
    }

    /** Returns its index among its order's children, which is at least {@code from}. On a slow machine, children before it may miss their deadlines. */
    public int awaitRestingChild(String id, int from) throws IOException, InterruptedException {
        while (true) {
            JsonNode children = json("admin explain " + id).at("/order/children");
            int last = children.size() - 1;
            if (last >= from && children.get(last).path("state").asText().equals("working")) {
                return last;
            }
            Thread.sleep(50);
        }
    }
}
