package io.crossvenue.lab.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.lab.cluster.JsonCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The command line, from the start of its process to the end. */
record CommandDoor(Path launcher, String url, String key) implements Door {
    private static final Pattern ORDER_ID = Pattern.compile("\"orderId\":\"([^\"]+)\"");

    @Override
    public String name() {
        return "command";
    }

    @Override
    public String submit(String clientOrderId) {
        String answer = run("buy", CONTRACT, "20", LIMIT, "--tif", "gtc", "--id", clientOrderId, "--json");
        Matcher id = ORDER_ID.matcher(answer);
        if (!id.find()) {
            throw new IllegalStateException("buy printed no order: " + answer);
        }
        return id.group(1);
    }

    @Override
    public void amend(String clientOrderId, String orderId) {
        run("amend", orderId, "--size", "10", "--no-wait");
    }

    @Override
    public void cancel(String clientOrderId, String orderId) {
        run("cancel", orderId, "--no-wait");
    }

    @Override
    public Map<String, Runnable> reads() {
        return Map.of(
                "list", () -> run("list"),
                "book", () -> run("book", CONTRACT),
                "quote", () -> run("quote", "buy", CONTRACT, "20", "0.99"));
    }

    private String run(String... arguments) {
        List<String> command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(Map.of("CROSSVENUE_URL", url, "CROSSVENUE_KEY", key));
        try {
            Process process = builder.start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (JsonCalls.await(process.onExit()).exitValue() != 0) {
                throw new IllegalStateException(arguments[0] + " failed: " + output);
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
