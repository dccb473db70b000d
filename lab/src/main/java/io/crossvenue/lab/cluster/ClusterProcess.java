package io.crossvenue.lab.cluster;

import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, through its kills and restarts. Any thread may use it. */
public final class ClusterProcess {

    private static final int LOG_LINES_SHOWN = 15;

    private final String name;
    private final List<String> command;
    private final Path log;
    private final boolean piped;
    private @Nullable Process process;
    private Duration earlierCpu = Duration.ZERO;
    private boolean killed;
    private boolean paused;
    private boolean retired;

    /** A process has ended because another program had one of its ports. */
    static final class PortTakenException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        PortTakenException(String message) {
            super(message);
        }
    }

    /** Its output goes to the log, unless it is {@code piped} for us to read. */
    ClusterProcess(String name, List<String> command, Path log, boolean piped) {
        this.piped = piped;
        this.name = name;
        this.command = command;
        this.log = log;
    }

    /** Does nothing if it is running. */
    public synchronized void start() {
        if (retired || isAlive()) {
            return;
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(Objects.requireNonNull(log.getParent()).toFile())
                .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment()
                .put(
                        Lifetime.PARENT_VARIABLE,
                        Long.toString(ProcessHandle.current().pid()));
        builder.redirectOutput(piped ? ProcessBuilder.Redirect.PIPE : builder.redirectError());
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + name + ": " + e.getMessage(), e);
        }
        killed = false;
        paused = false;
    }

    /** SIGKILL. Returns once it is gone. */
    public synchronized void kill() {
        sendKill();
        process().onExit().join();
    }

    /** Without waiting, so that several can die in the same instant. */
    synchronized void sendKill() {
        earlierCpu = cpu();
        killed = true;
        process().destroyForcibly();
    }

    /** SIGTERM, without waiting. */
    synchronized void sendStop() {
        earlierCpu = cpu();
        killed = true;
        process().destroy();
    }

    /** Starts it again, once the process that was told to end has done so. One that outlasts the time is killed. */
    void restart(Duration patience) {
        if (wasToldToEnd()) {
            awaitEnd(List.of(process()), patience);
        }
        start();
    }

    private synchronized boolean wasToldToEnd() {
        return killed;
    }

    /** SIGSTOP or SIGCONT. */
    public synchronized void pause(boolean on) {
        if (isAlive()) {
            try {
                new ProcessBuilder("sh", "-c", "kill -s " + (on ? "STOP " : "CONT ") + pid())
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            paused = on;
        }
    }

    public synchronized boolean isAlive() {
        return process != null && process.isAlive();
    }

    public synchronized long pid() {
        return process().pid();
    }

    synchronized boolean canAnswer() {
        return isAlive() && !paused && !killed;
    }

    synchronized Process process() {
        return Objects.requireNonNull(process);
    }

    /** Over all its lives. */
    synchronized Duration cpu() {
        return isAlive() && !killed
                ? earlierCpu.plus(process().info().totalCpuDuration().orElse(Duration.ZERO))
                : earlierCpu;
    }

    String name() {
        return name;
    }

    List<String> command() {
        return command;
    }

    /** Throws, with the end of its log, if it has ended and we did not end it. */
    synchronized void checkNotCrashed() {
        if (process != null && !process.isAlive() && !killed && !retired) {
            throw crash();
        }
    }

    synchronized IllegalStateException crash() {
        try {
            List<String> lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
            String story = name + " exited with code "
                    + process().onExit().join().exitValue() + ". The end of " + log + ":\n" + String.join("\n", tail);
            return story.contains("Address already in use")
                    ? new PortTakenException(story)
                    : new IllegalStateException(story);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ends them for good: SIGTERM to all at once, and SIGKILL to those that outlast the time. */
    static void retire(List<ClusterProcess> members, Duration patience) {
        List<Process> ending = new ArrayList<>();
        for (ClusterProcess member : members) {
            synchronized (member) {
                member.retired = true;
                if (member.process != null) {
                    ending.add(member.process);
                    if (member.paused) {
                        member.process.destroyForcibly();
                    }
                    member.process.destroy();
                }
            }
        }
        awaitEnd(ending, patience);
    }

    private static void awaitEnd(List<Process> ending, Duration patience) {
        ending.stream()
                .map(process -> process.onExit().completeOnTimeout(process, patience.toMillis(), TimeUnit.MILLISECONDS))
                .toList()
                .forEach(ended -> ended.join().destroyForcibly().onExit().join());
    }
}
